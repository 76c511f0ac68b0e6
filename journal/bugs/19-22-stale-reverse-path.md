# After a gateway's pause, a contact's direct replies never arrived

**Found by.** The tester of the core, a model, on real processes with a stock client.

**Symptom.** A handheld failed over from a paused gateway and later returned. From then on, no direct reply arrived, and each opportunistic one was shown but failed at the client.

**Cause.** A hub accepts a proof only from the connection that received the packet. The gateway that takes that role told its peers once, without an acknowledgement. The paused gateway rejected that
message as too old, and kept sending the handheld's proofs on its own connection. Any other loss of the message had the same effect.

**Fix.** The gateway repeats the message with each outsider's packet that it admits, so a loss affects one attempt. Clearing the flag on a delivery from the new owner would not have reached a third gateway.

**Test.** `tests/gateway/paths/test_reverse_paths.py`, simulated. Both cases fail at eb9421f. The finder's script passes on real processes, with 3 of 3 replies delivered.

**Cost.** One short backbone packet to each other gateway for each admitted single packet or link request. The limits on outsiders' airtime bound their rate.
