# 21.62: the demo gave up on a message before the time that it stated

**Found by** the developer of delivery, a model, by repeating `test_kept_demo_accepts_commands_until_interrupted` on an overloaded machine.

**How it showed.** One run ended with "bravo -> alpha: no proof in 110 s". A simulation of the demo's district and messages needs over 110 s for 1 of 2,270 seeds, and over 90 s for about 1%. The demo draws a new seed each time.

**Cause.** The 110 s counted from the start of the district, and the last message is sent after 25 s or more. The links lose 1% of the frames, and a proof that is lost on its last hop waits about 60 s for the sender's retry.
A second loss, or a stall of the machine, then ended a working district with an error that overstated the wait.

**Fix.** Each message has the 110 s that the error states, from its submission. Of 5,620 further simulated seeds, 4 exceeded the old deadline and none the new one.

**Cost.** A demo that cannot deliver its last message says so about 25 s later.

**Test.** `test_demo_stops_waiting_for_a_proof_after_the_time_that_it_states` in `tests/cluster/test_demo.py` fails without the fix.
