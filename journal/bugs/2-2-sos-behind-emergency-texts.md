# An SOS waited behind emergency texts to absent members

**Found by.** The testers of command and of delivery, both models, on real processes.

**Symptom.** After emergency texts to eight members that were off, an SOS left the handheld 97 s late, behind a routine text.

**Cause.** Unanswered flows kept all eight slots of the emergency window. An SOS also shared the flow, with its three slots and its backoff,
of emergency texts to the same recipient.

**Fix.** An SOS has its own flow and window. Its first attempt, and every attempt to `command`, needs no slot. Other emergencies get the
overflow attempts of `2-1-absent-members-block-orders.md`.

**Test.** `tests/messaging/delivery/test_absent_recipients.py`: `test_absent_recipients_delay_no_sos_and_block_no_reachable_member` and
`test_sos_does_not_wait_for_unanswered_emergency_texts_to_its_own_recipient`. They are simulated, and fail at f8f1a7b.

**Cost.** An SOS to more than eight named recipients sends all first attempts at once.
