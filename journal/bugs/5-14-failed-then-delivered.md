# A failed order became delivered

- **Found by** the independent check of the previous release, by a model.
- **Symptom.** A shared order stayed pending after its expiry, or was failed and later delivered.
- **Cause.** A coordinator decided before it had its peers' outcomes: with a stale roster, another clock, a slow uplink, or after a pause.
- **Fix.** Each of these now waits, and a change of outcome has an event. A coordinator without an uplink cannot both report the expiry in time and know of a peer's delivery, so that case stays. So does the wait while catching up, which prevents the wrong failure.
- **Test.** `test_absent_author_does_not_fail_an_order_that_a_peer_has_delivered` in `tests/incident/test_views_after_faults.py`.
- **Cost.** After a pause, proofs and expiries wait for the peers as after a start.

## Cases without a partition

A model swept pauses and restarts around the expiry in the simulator, and read the code for further races. Four cases gave `failed` and then `delivered`:

| Case | Fix |
| --- | --- |
| The author returned just before the expiry, and the previous sender got the proof. | The outbox puts an expired order on standby if a peer may have sent it, and fails it once that peer's outcome is due. |
| A paused author read a buffered proof after the expiry, which counted as late. | Such a proof is held until the outcome is known. |
| A pause was too short to be detected, and a timer ran before the socket was read. | The shared outbox's poll of 1 s now detects a pause, and not only the announcement of about 30 s. |
| The author was revoked while a delivery was being announced. | A revocation ends the lifetime, so the same wait applies. Sending still stops at once. |

The tests are in `tests/incident/test_shared_outbox_outcomes.py`. The second case showed on real processes with 0.3.0, and not with the fix. Afterward, 720 simulated runs of the sweep had no change of outcome, against 2 of 360 before.

- **Cost.** While a peer is online, an order that has changed hands fails 2 to 4 s later, or by a round trip more on a slow uplink. A restart in that time loses a held late proof.
- **No fix exists** for a coordinator that cannot reach the one with the proof. It sees the same in a run with a delivery and in one without, so it must either stay pending or risk the wrong failure. The wait while catching up is the other side of that choice.
- **Follow-up.** The tester of this change, a model, found that a returning author failed an order before a peer on a slow uplink could answer. While no peer has answered, such an order now stays pending for 32 s after each registration (`test_returning_author_waits_for_a_peer_that_has_become_slow`).

## The late report of a failure

The waits above report a failure later than 0.2.0 did, so a model went through each of them.

| Wait | Result |
| --- | --- |
| Up to 42 s after a registration, from a stored round trip | Now 32 s, which is the longest first reply on a supported uplink |
| 10 minutes after the expiry, with an unverifiable proof | Now counted from the proof's arrival, so most such orders fail at their expiry |
| Up to 100 s, in testers' records | In the three longest cases the node was off at the expiry. It reported the failure 25 to 34 s after its start, twice with its hub down for part of that time. |
| 2 to 4 s for an order that may have changed hands | Stays. Without it, the cases in the first table return. |
| The 32 s, for an order that no peer has confirmed | Stays. A peer can have the order while its confirmation is lost. |

A coordinator that has just connected sees the same whether its peers are off or slow, so it cannot both report in time and avoid the wrong failure. `test_coordinator_that_has_just_connected_reports_an_expiry_in_time` tests the 32 s, and has an expected failure for a report at once.
