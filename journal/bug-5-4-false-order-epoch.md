# A countermanded order was listed as the newest

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** With one coordinator's clock an hour fast, a handheld listed "Enter the gully" after the newer "Do NOT enter the gully", and
showed a resend twice.

**Cause.** The recipient guessed that a sender had lost its database whenever a message labelled prompt was 30 minutes below the newest key,
and started a new epoch with it. The label can be stale when it is computed, or become so in transit.

**Fix.** A recipient starts no epoch for a member any more. It reports its newest key and that key's age. The sender raises its own pending
keys only if it does not have that key, and wrote them after the key arrived. Resends are recognized in any epoch. A pair that an earlier
release has already reversed stays so, because a false epoch cannot be told from a true one.

Two options were rejected on paper. Refreshing the label leaves every attempt that is already in transit. A database id in the first
messages costs bytes at each first contact, has no meaning for the several authors of `command`, and makes the order depend on the order in
which a log is merged.

The tester of history, a model, found that the first version kept a countermand below an earlier order if the two coordinators' logs had merged
before its delivery. Only a key from the same author now counts as known.

The tester of these fixes, a model, reversed a countermand with a skew of 5 minutes. Any distance between two authors now starts the exchange.
The tester of storage, a model, found that delayed messages failed beside release 0.2.0. The unrequested headers now have forms that it
ignores, and its answer to an order status gets the proof.

The last tester of recorded histories, a model, found that a resend by another coordinator overtook its countermand if the author's clock was
2 minutes fast, because its age mixed two clocks. Such a resend now keeps its key (`tests/messaging/test_resend_order.py`).

**Test.** `tests/messaging/test_order_recovery.py`: `test_countermand_from_a_fast_clock_stays_newest_and_a_resend_is_shown_once`, simulated.
It fails at f8f1a7b.

**Cost.** A protocol change: a new record, envelope header field and log entry. A text that arrives over 30 minutes behind its sender's
newest is shown at once, but its proof takes one more round trip, with a status of 39 bytes. The first version paid that for every late
resend, which `test_resend_keeps_its_date_and_is_shown_once` caught. A sender that holds the proof of a later message now confirms its
keys in advance, in 2 bytes.

**Still open.** The last tester of recorded histories also reversed two orders by correcting the recipient's slow clock in a reboot, which counted as the key's age.
Time without power now counts only while the key lies in the recipient's future. So a countermand from a slower clock stays below its order if its author lacked that
order and the recipient was off for longer than the clocks differ. The recipient cannot tell the two cases apart. `tests/messaging/test_resend_order.py` has both.
Likewise, an order whose author's clock stopped without power overtook its countermand. A message of unknown age now keeps its key, even if it is the countermand.
