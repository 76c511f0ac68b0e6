# 21.60: the hub test could interrupt a failback, and then wait too briefly for the next

**Found by** the developer of delivery, a model, by recording how near each wait of the real-time tests comes to its timeout.

**How it showed.** On an overloaded machine, a wait of `test_messages_survive_hub_restart_failover_and_failback`, in a copy that also paused a node, took 106 of its 120 s. The usual is under 60 s. No run failed.

**Cause.** A node that stalls for 5 s during its boot starts on its second hub. The test took `hub_index` 0 for a finished failback, although the status shows it from the start of the attempt,
and killed the first hub before that had confirmed the gateway. The gateway then rightly doubled its interval, and the next failback can take 90 to 125 s.

**Fix.** The test also requires the state `ready`, which is stricter. Its timeouts are unchanged.

**Test.** With both nodes made to start on the second hub, the longest wait in eight runs on real processes was 114 s before the change, and 58 s after it.
