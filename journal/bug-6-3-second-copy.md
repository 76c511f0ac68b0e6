# A confirmed message was on one disk only

- **Found by** the independent check of the previous release, by a model.
- **Symptom.** A delivered message to `command`, or an accepted order, was lost with one coordinator's disk while peers were online.
- **Cause.** Neither the proof nor the response waited for the log's replication.
- **Fix.** Both wait until a peer has committed the entry, also for duplicates and queries. A peer that stops answering or cannot save ceases to count. A lone coordinator has one disk: waiting for a second would refuse every message, an SOS too, so it does not wait. The first version did not bound the response, which then outlasted the clients' timeouts on a saturated uplink.
- **Test.** `test_message_to_command_is_on_two_disks_when_it_is_delivered` in `tests/incident/test_second_copy.py`.
- **Cost.** Simulated, 90 texts on three seeds: the median time to a proof rose from 2.1 to 2.3 s with a hub latency of 0.08 s, and from 3.2 to 4.4 s with 0.35 s. Two datagrams for each coordinator and message. A response waits up to 12 s.
- **Follow-up.** The tester of this change, a model, found that one stalled reply stood as the round-trip time, so a proof waited 34 s once that peer had stopped. A sudden long sample is now measured again (`test_one_stalled_reply_does_not_delay_proofs_after_its_peer_has_stopped`).
- **Follow-up.** The tester of this change, a model, found that on a slow uplink a joining coordinator stopped waiting before its peer could answer. It now waits for five times its registration time, up to 45 s, and so do a lone coordinator's first proofs (`test_order_during_a_slow_join_waits_for_the_online_peer`). **Still open:** a response waits only 12 s, and at a round trip of 1.2 s a first registration took longer on real processes. An error instead would misreport an order that is then sent.
