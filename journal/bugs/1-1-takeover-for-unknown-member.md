# A coordinator crashed on an order to a member that its roster lacked

**Found by.** The testers of command, history, operations and delivery, all models, on real processes.

**Symptom.** A coordinator that was off while members were added exited with `struct.error`, at its start or when it took over an order.

**Cause.** `MemberTransfer.__init__` looked the short address up once. If the log arrived before the roster, it stayed 0.

**Fix.** `MemberTransfer.destination` reads the current roster at each use. The message waits with `no_route` until the roster has both its
recipient and its author.

**Test.** `tests/messaging/delivery/test_roster_changes.py::test_order_waits_until_the_roster_has_its_recipient`, which fails at f8f1a7b.

**Cost.** A few roster look-ups for each attempt; not measured.
