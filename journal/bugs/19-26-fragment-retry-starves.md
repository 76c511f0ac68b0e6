# An outsider's admitted replies were lost in a backlog

**Found by.** The fixer of delivery, a model, in the real-process runs for [19.25](19-25-stock-retries-crowd-out-replies.md), where admitted replies were never shown.

**Symptom.** While a gateway or relay had a backlog of over a minute, one lost frame lost a whole reply of several fragments.

**Cause.** Old packets that were never transmitted go before all retries. The retry of the lost fragment therefore waited for the whole backlog, whose fragments evicted the others from the handheld's 1 KB for reassembly.

**Fix.** The retry of an outsider's fragment keeps its turn by age. A retry on a failed route still goes last. Members' packets are unchanged, because their senders repeat what is missing.

With a stock client's replies of 240 bytes and 15% loss on each link, six simulated seeds showed 59 of 60 instead of 40 behind two relays at one a minute, and 70 of 84 instead of 50 behind one relay at one in 45 s.

**Test.** `test_admitted_long_replies_survive_lost_fragments_in_a_backlog` in `tests/promises/test_outsider_retries.py`, simulated. Two of its three seeds fail without the fix.

**Cost.** Later packets of the backlog wait for those retries.
