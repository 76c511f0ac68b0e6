# A gateway refused the 25th direct reply within 12 minutes

**Found by.** The tester of the core, a model, on real processes.

**Symptom.** A stock client answered 25 handhelds of one gateway by direct delivery. The last reply never arrived, although the channel was idle.

**Cause.** A gateway holds 24 accepted links, and a handheld kept each until it was stale, 720 s after its message.

**Fix.** From 16 accepted links on, the gateway asks for two random ones to be closed with each new one. The handheld closes a link that has carried a message and has been idle for 30 s, so its client opens a new one for its next reply.
Evicting the entry would leave that client writing into a dead link. Closing every link early would cost each slow conversation a handshake for each reply.

**Still open.** More than 24 links that are all in use, or whose handhelds have since restarted or been switched off, still refuse the next. That table is part of the 64 KB of P3.
Evicting a link whose handheld has ignored the request was considered again, on paper. A running handheld ignores it too while the link is new or in use, and so does one that is briefly out of range.
The gateway would then drop replies on a live link, which P5 covers, to admit another. Telling those apart needs an answer to every request, which is a new exchange on the radio.

**Test.** `test_finished_links_free_capacity_for_the_next_direct_reply` in `tests/messaging/lxmf/test_link_lifetimes.py`, simulated. It fails without the fix. With the finder's script on real processes, the 25th reply took 14 s. `test_links_of_handhelds_that_are_off_free_capacity_too` is an expected failure.

**Cost.** At a crowded gateway, two packets of 8 bytes for each accepted link, and a new handshake for the next reply on a closed one. Handhelds of earlier releases ignore the request.

**Later.** The test passed by chance: on seeds 1-6 of d6b62f8c, three runs lost two to four replies. The requests waited behind the links' own packets until the table was full.
They now precede those packets, start at 20 links, and are doubled only above 22. On seeds 1-24 no reply is lost.
With the rank of the links' packets, a start at 20 links lost a reply on one of 16 seeds. The test keeps the gateway 93% busy, so a lost frame can still make the last reply miss its 30 s. That happened on 5 of those 24 seeds, and about as often with each variant.
