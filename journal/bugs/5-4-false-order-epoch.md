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

**Test.** `tests/messaging/delivery/test_order_recovery.py`: `test_countermand_from_a_fast_clock_stays_newest_and_a_resend_is_shown_once`, simulated.
It fails at f8f1a7b.

**Cost.** A protocol change: a new record, envelope header field and log entry. A text that arrives over 30 minutes behind its sender's
newest is shown at once, but its proof takes one more round trip, with a status of 39 bytes. The first version paid that for every late
resend, which `test_resend_keeps_its_date_and_is_shown_once` caught. A sender that holds the proof of a later message now confirms its
keys in advance, in 2 bytes.

**After a reboot.** The last tester of recorded histories also reversed two orders by correcting the recipient's slow clock in a reboot, which counted as the key's age.
Release 0.3.0 therefore omitted the time without power, and an author whose clock had stopped kept its keys. Both left a countermand from a slower clock below its order.

Both ends now take that time from the mesh clock ([5.7](5-7-time-without-power.md)). If the timebase has changed, the recipient asks the key's author for its time. That costs one round trip,
or 30 s if the author is away. The first version waited for two of the sender's retries instead, which the tester of messages, a model, found.
The proof of a broadcast waits for its repair in that case. On real processes, with a skew of 90 s, 0.3.0 marked the countermand as late and this version did not.
The tests are `test_countermand_of_the_next_shift_is_newest_after_a_reboot` and `test_countermand_from_a_slower_clock_is_newest_at_a_recipient_that_was_off`, both simulated.

**Still open.** If no timebase survived and the first author is away, two histories give the same readings on every remaining clock: that author was fast and the recipient was off,
or it was right and the recipient's slow clock was corrected. They need opposite orders, so no rule serves both. The last case of the second test is the expected failure.
The passing `test_delayed_order_stays_older_with_the_clock_readings_of_the_expected_failure` is the other history:

| Event | Local time in both | True time in the expected failure | True time in the passing test |
| --- | --- | --- | --- |
| The first author writes | 900 | 0 | 900 |
| The recipient saves that | 2 | 2 | 902 |
| The recipient loses power | 60 | 60 | 960 |
| The second author writes | 660 | 660 | 660 |
| The recipient boots | 1,260 | 1,260 | 1,260 |

Only the first author's clock differs afterward. If that author returns, the recipient has long since given its proof, and does not reorder the two.
Without a timebase, an author whose clock stopped without power also still keeps its keys.
