# The radio dropped a new path request as a duplicate

**Found by.** The fixer of delivery, a model, when the finder's script for [19.20](19-20-contact-s-retries-stop-members.md) still left texts `awaiting_key` after that fix.

**Symptom.** On an idle channel, the fourth or fifth text to a stock client within 200 s took 48 s instead of 9 s, in the simulator. A backlog of texts waited that long again and again.

**Cause.** Each such text [needs a current announce](11-1-stale-stamp-cost.md). All requests for one address have the same bytes, and so have the responses. The radio tells identical packets apart by four attempt ids,
and its duplicate filters remember each for 200 s. A relay or gateway acknowledged the fifth request and dropped it.

**Fix.** The filters remember path requests and responses for 22 s, and their senders avoid an id for 44 s. A handheld asks at most about every 10 s, so an id is always free. A nonce would have changed both payloads.

**Test.** `tests/messaging/lxmf/test_repeated_lookups.py`, simulated. Both cases fail at eb9421f.

**Cost.** A request or response whose acknowledgement is lost for over 22 s can cross the next hop twice.
