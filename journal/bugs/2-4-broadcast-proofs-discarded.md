# A handheld discarded the proofs of its broadcast

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** Members behind another gateway showed the message and proved it, but stayed pending until their unicast repair.

**Cause.** The gateway removed the source of each proof. A bare BLS signature names no message, and the sender tried only eight of its
pending copies.

**Fix.** A gateway keeps the source of a bare BLS signature, which selects the copy.

**Test.** `tests/messaging/delivery/test_broadcast_proofs.py`, simulated. It fails at f8f1a7b.

**Cost.** A handheld's proof for a handheld behind another gateway carries its 2-byte source on the way down.
