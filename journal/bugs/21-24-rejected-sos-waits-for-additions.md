# 21.24: a rejected SOS waits for every addition before the new command key

**Found by** the tester of keys, a model, on real processes.

**Symptom.** 30 handhelds were added, and then four commands revoked four coordinators. An SOS 15 s after the publication took 671 s in one run, and over 480 s in two. All three running nodes were original members and stayed on.
With one command for all four, it took 0.6 s.

**Cause.** The rejection makes the handheld's requests urgent (21.47), but a command key is a roster update, and a node applies those only in their order.

**Open.** This is another trigger of [21.46](21-46-sos-waits-for-earlier-additions.md), where faster pacing was tried and not kept. No further fix was tried: a command key that overtakes additions changes the protocol and the stored format.

**Test.** `test_sos_after_additions_and_separate_revocations` in `tests/node/updates/test_outdated_handheld.py`, simulated, is an expected failure. Its control has three revocations.
