# A restarted gateway joined a neighbor on its own hub

- **Found by** the tester of the gateway fixes, a model, in 2 of 2 runs on real processes. It was a regression of the fix of bug 18.122.
- **Symptom.** A gateway restarted just after the last coordinator had stopped. It relayed through its neighbor for over 3 minutes, which delayed texts under load.
- **Cause.** It skipped the hold-down for a neighbor whose claim of a coordinator can be 132 s old.
- **Fix.** It does not skip it for a tree whose root it has heard on its own uplink, because that tree reaches no other coordinator. The root's heartbeat shows that within 10 s.
- **Cost.** None.
- **Test.** `test_gateway_that_restarts_after_the_last_coordinator_stops_joins_no_tree_on_its_hub`. The finder's script passes on real processes, and so does that of bug 18.122.
