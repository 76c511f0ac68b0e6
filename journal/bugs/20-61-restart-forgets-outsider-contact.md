# A restarted handheld forgot that it awaited an outsider's reply

- **Found by** the tester of outsiders, a model, in 5 of 10 runs on real processes.
- **Symptom.** A handheld restarted in another cell as that cell's uplinks failed. After they had returned, its former gateway still served it, and a reply that was sent once was lost.
- **Cause.** The handheld's first update was lost with the uplink. The new gateway's listing does not replace a route that seems to work. A handheld with a contact therefore repeats its update when its relay regains an uplink, but the time of that contact was only in memory.
- **Fix.** At its start, a handheld takes that time from the proofs in its outbox. A message without a proof is sent again, which sets the time anyway.
- **Cost.** One query at the start. If the clock stopped while the handheld was off, an older contact counts for up to 30 minutes more.
- **Test.** `test_reply_finds_a_handheld_that_restarted_in_another_cell_as_the_uplinks_failed`. The wrong gateway had the handheld in 24 of 60 simulated runs before, and in none afterward. With the finder's script on real processes, the reply arrived in 5 of 5 runs.
