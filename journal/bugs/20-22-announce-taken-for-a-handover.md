# 20.22: the checker took an announce for the handover of a reply

**Found by** the developer of [19.20](19-20-contact-s-retries-stop-members.md), a model, in the simulator.

**How it showed.** At a duty cycle of 1%, seed 6004 reported a lost path response, which a trace showed to be still in the queue.

**Cause.** A handheld looked up its own announce, and the checker knows a path response by its public key. When the gateway published that announce, the checker found the key in it, took that for a handover, and allowed 120 s instead of 600 s.
The same mistake could excuse a real drop as `backbone_down`, if that handheld had just restarted.

**Fix.** Only a packet of the member channel hands a reply on. A reply that waits for 600 s is still reported.

**Cost.** None in the product.

**Test.** `test_announce_hands_over_no_path_response_with_its_key` and `test_announce_excuses_no_dropped_path_response_with_its_key` in `tests/testbed/checker/test_replies.py` fail without the fix, one for each direction.
Seed 6004 of `test_gateways_admit_only_the_replies_that_a_duty_cycle_of_one_percent_can_transmit` passes unchanged.

The mistake had also hidden a planted drop. The fault of `test_p5_gateway_that_loses_contacts` dropped the response to a new lookup, in the two cases that expect no report.
That fault now spares announces, so each report that the other cases expect must be for the peer's message.
