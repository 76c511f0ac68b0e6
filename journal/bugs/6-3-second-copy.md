# A confirmed message was on one disk only

- **Found by** the independent check of the previous release, by a model.
- **Symptom.** A delivered message to `command`, or an accepted order, was lost with one coordinator's disk while peers were online.
- **Cause.** Neither the proof nor the response waited for the log's replication.
- **Fix.** Both wait until a peer has committed the entry, also for duplicates and queries. A peer that stops answering or cannot save ceases to count. A lone coordinator has one disk: waiting for a second would refuse every message, an SOS too, so it does not wait. The first version did not bound the response, which then outlasted the clients' timeouts on a saturated uplink.
- **Test.** `test_message_to_command_is_on_two_disks_when_it_is_delivered` in `tests/incident/streams/test_second_copies.py`.
- **Cost.** Simulated, 90 texts on three seeds: the median time to a proof rose from 2.1 to 2.3 s with a hub latency of 0.08 s, and from 3.2 to 4.4 s with 0.35 s. Two datagrams for each coordinator and message.
- **Follow-up.** The tester of this change, a model, found that one stalled reply stood as the round-trip time, so a proof waited 34 s once that peer had stopped. A sudden long sample is now measured again (`test_one_stalled_reply_does_not_delay_proofs_after_its_peer_has_stopped`).
- **Follow-up.** The tester of this change, a model, found that on a slow uplink a joining coordinator stopped waiting before its peer could answer. It now waits for five times its registration time, up to 45 s, and so do a lone coordinator's first proofs (`test_order_during_a_slow_join_waits_for_the_online_peer`).
- **Follow-up: the response's timeout.** A response waited only 12 s, and then confirmed the order. An error would misreport an order that is then sent, and a client would take status 202 for success. The response now waits as long as a proof does, and `100 Continue` keeps the connection open. The console restarts its timeout while the status counts a waiting entry. On real processes with an uplink delay of 2 s, 0.3.0 answered after 12 s with no second copy, and the fix after 23 s with one (`test_order_during_a_slow_join_has_a_second_copy_when_the_request_returns`).
- **The same mistake elsewhere.** A first reply takes six round trips to the hub, so five registration times were too few at simulated latencies of 1.7 s; it is now seven. A peer's round trip counted as 0 until it was measured. A long entry was confirmed after eight requests while the peer's fetch was behind, and is now sent in fragments (`test_long_order_has_a_second_copy_at_a_peer_whose_fetch_makes_no_progress`).
- **Cost of those.** After a start, a request can wait 45 s for the registration and 45 s for a peer. A lone coordinator's first proofs wait 40% longer. 0.3.0 ignores the fragments, and shows them as its log's `last_error`.
- **Limit.** A coordinator that has no connection to a hub, or has not yet heard a peer that has just connected, is alone and does not wait.
- **Follow-up.** The tester of this change, a model, found that a restarted coordinator with a fast uplink took a slow peer for absent. 0.4.0 stored the slowest round trip. That left a peer that the disk had never measured, and one that was off during one join, after which the value was forgotten.
- **Fix of that remainder.** No measurement can tell an absent peer from one that has started or become slow since. After each registration, the wait therefore lasts until every peer has been heard, or for the 32 s that a first reply takes on the slowest supported uplink. Any peer's copy still ends it at once. Registrations in quick succession extend an entry's wait to at most 64 s, so that an unstable uplink cannot hold the proofs for ever (bug 19.54). Bugs 20.80 and 20.81 cover the end of an outage. The tests have `restarted_coordinator_waits` in their names.
- **Rejected.** Gateways could report which coordinators they have heard, but they hear one only once a minute, and may be off too.
- **Cost of that.** If the roster has several coordinators and only one runs, its proofs and responses wait until 32 s after each connection, instead of about 3 s. It shows and sends the messages meanwhile.
