# A paused gateway lost an outsider's reply that a peer had handed on

**Symptom.** One of 819 [dense fault schedules](../evicted-copies.md#fault-schedules-on-new-seeds), seed 34173, broke promise 5.

**Cause.** The path's owner offered the reply five times to a gateway that was paused for 200 s, and then evicted its copy. All five offers waited in that gateway's socket.
It challenged them as older than 30 s, and a sender answers only for 10 s. A member's message has its outbox, but an outsider may send a reply only once.

**Fix.** The hub's path delivers an outsider's packet at any age, so handing it on must add no age limit. It now needs only an unseen counter in a known session, which admits it once. Seed 34173 passes, and the checker is unchanged.

| Rejected | Reason |
| --- | --- |
| No age limit for any message after a pause | Old observations would take handhelds back, and old members' messages would duplicate their retries. |
| Keeping the copy longer | It was evicted, and no size is enough for every pause. |

**Still lost.** A gateway that has no replay window for the sender's session, as after a restart, cannot tell such a packet from a replay.

**Test.** `tests/gateway/test_pause.py`.
