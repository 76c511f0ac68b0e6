# After a merge, the wrong handheld showed a pending order

**Found by.** The tester of operations, a model, on real processes.

**Symptom.** After `district merge` gave the recipient another short address, the member with the old one showed the order, and the
recipient got nothing.

**Cause.** The short address that `MemberTransfer` had cached also selected the key of a message from `command`.

**Fix.** Each attempt resolves the recipient's address in the current roster.

**Test.** `tests/messaging/delivery/test_roster_changes.py::test_order_follows_its_recipient_to_another_short_address`, which fails at
f8f1a7b.

**Cost.** None beyond that of `1-1-takeover-for-unknown-member.md`.
