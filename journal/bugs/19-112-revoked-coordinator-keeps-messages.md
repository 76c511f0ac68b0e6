# 19.112: a revoked coordinator's messages never reached its peers

The handover below was deleted with the digest log. [The gateways' stores](../command-log.md) now keep these messages.

**Found by** the tester of the last recorded history, a model, on real processes: 26 messages in two runs were proven by one coordinator and missing at the others.

**How it showed.** A coordinator proved a message for `command` while it was alone or partitioned, and was revoked before a peer had fetched that entry. The sender showed `delivered`, and only the revoked device had the message.

**Cause.** Coordinators exchange no log entries with a revoked one, and a sender stopped once it held a proof.

**Fix.** A handheld that learns of the revocation queries each message that this coordinator has proven, newest first, and sends again those that `command` lacks (`incident/handover.py`).
It uses the existing query, status and proof, so coordinators of 0.5.0 answer it. The record and its salt are rebuilt from the outbox row, so the id is the same and every coordinator shows the message once.
The row, its status and its proof do not change, and the expiry does not apply, because the message was delivered in time. The progress is in `counters`, so the schema is unchanged.
The end of an SOS is sent before the SOS, unless the revoked coordinator closed it: a thief could have done that, so a person must acknowledge it first.
A later revocation starts the check again, because the coordinator that answered may have had the only copy.

| Rejected | Why |
| --- | --- |
| Fetch the revoked device's log | It can forge any entry, and a lost device is off. |
| Make the messages pending again | `delivered` is final, and they could then fail. |
| Check the whole history | Months of positions from 600 handhelds would load the radio for weeks. The check stops once `command` has three consecutive messages that were proven over 10 minutes or more. A peer that was in contact for that long has fetched the earlier log. |
| Stop at the first message that `command` has | A peer that is online for seconds gets the new messages from the gateway, and may not have fetched the old ones. |
| A query for many ids | It needs a new record at both ends. |

**Cost.** A message that `command` has costs a query and a proof. One that it lacks costs three round trips, because the first proof is a BLS share that is not matched.
The pace was simulated on the default district with three coordinators, seed 9001, one run each, with `benchmarks/handover_after_revocation.py`. Every handheld had texts that only the revoked coordinator had proven.

| Mean delay before each message | Live messages an hour | Of those, on time | Texts recovered in the first hour |
| --- | --- | --- | --- |
| No texts to recover | 2,500 | 99.9% | 0 |
| 15 s, held only by the congestion level (first version) | 2,500 | 73.4% | 1,769 |
| The same | 500 | 85.2%, and P5 was broken | 2,044 |
| 6 s for each handheld | 2,500 | 99.5% | 290 |
| 8 s for each handheld, or 1 s on a quiet channel | 500 | 99.0% | 436 |
| **8 s for each handheld, or 2 s on a quiet channel** | 2,500 | 99.7% | 199 |
| The same | 500 | 100% | 444 |

The congestion level rises too late to protect live traffic, so the delay follows the size of the roster.

**Open.** If the sender never returns, no member has the message (`sender_that_stays_off`). The check also ends too early if a peer received a sender's messages for over 10 minutes,
proved none, and never fetched the earlier log (`peer_that_never_caught_up`). A message that is [over 72 hours old](20-4-handover-shows-old-history.md) is not sent (`late_revocation`). All three are strict expected failures in `tests/incident/test_handover.py`.

**Test.** `tests/incident/test_handover.py`, and `revoked_before_the_handover` in `tests/incident/streams/test_second_copies.py`.
On real processes, two handhelds had six texts proven by a coordinator that was then killed and revoked. Its successor ran 0.5.0. It had all six 156 s after the publication, and none after 422 s with handhelds of 0.5.0.
In another run, a fragmented text, a short one, a position and a point reached two successors under their ids within 182 s, although one sender was killed meanwhile.
