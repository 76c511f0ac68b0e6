# A neighbor that had acknowledged an SOS missed its end

- **Found by** the tester of the clients' record, a model, on real processes, once.
- **Symptom.** A closed SOS stayed `acknowledged` at one handheld. The checker blamed a lost disk, but neither handheld had lost one.
- **Cause.** That handheld had the SOS only from a nearby broadcast, and its acknowledgement arrived before the closure. The sender sent the end only to those with an outbox entry, and both handhelds moved, so the broadcasts of the end were probably out of range.
- **Fix.** The sender also sends the end to each handheld that has acknowledged the SOS.
- **Test.** `test_neighbor_that_misses_every_broadcast_of_the_end_learns_of_it` in `tests/incident/test_sos_ends.py`. The fix was only simulated.
- **Cost.** One routine message for each such handheld.
- **Still open** (the case `silent_neighbor`). Nobody knows of a neighbor that never acknowledged and has left the sender's range. Only a broadcast of every end to the whole district would reach it. Once it acknowledges, the sender answers with the end.
