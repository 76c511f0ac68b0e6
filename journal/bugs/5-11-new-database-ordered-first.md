# Delayed messages of a sender with a new database were listed first

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** A handheld with a new database and a slow clock wrote while out of range. Its texts were listed before its old ones, and the
map kept its old position.

**Cause.** Only a message that was under 10 minutes old started an epoch.

**Fix.** That of `5-4-false-order-epoch.md`, which does not depend on the age of the attempt.

**Test.** `tests/messaging/delivery/test_order_recovery.py`: `test_backlog_of_a_sender_with_a_new_database_and_a_slow_clock_is_newest`, with a real
wait, loss and restarts, simulated. It fails at f8f1a7b.

**Cost.** See `5-4-false-order-epoch.md`. The newest position of a backlog has 2 more bytes.
