# 20.23: an admitted reply can wait over 10 minutes at a duty cycle of 1% (open)

**Found by** the developer of [19.20](19-20-contact-s-retries-stop-members.md), a model, by reading. The simulator repeats it.

**How it shows.** Sixteen proofs of outsiders reach a gateway together. It admits and transmits all, but not within 600 s.

**Cause.** Their signatures alone take 8.2 s at 1 kbit/s, and 1% of 600 s is 6 s. P5 requires the gateway to admit each, and it cannot choose when an outsider answers.

**Why it stays.** Refusing a proof would lose it. Forwarding fewer messages would move the same wait to the handhelds' outboxes, and one silent outsider would hold up the others.
A larger burst of the limiter would pass this case, since the limit is 36 s in any hour, but would lower the sustained rate by as much, and a longer series of proofs would still wait. No bound holds for every load.

**Test.** `test_simultaneous_proofs_at_a_duty_cycle_of_one_percent_are_all_transmitted` in `tests/radio/test_duty_cycle.py`, simulated. The case of 600 s is a strict expected failure, and that of 2,400 s passes.
