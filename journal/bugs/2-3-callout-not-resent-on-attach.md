# A handheld that attached after a call-out got it up to 15 minutes later

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** An ordinary text was resent when its recipient attached, but a call-out was not.

**Cause.** `Outbox.restart_attempts` returned early for a recipient with no active flow. Deferred copies and queued repairs have none.

**Fix.** An attachment releases both kinds, as first attempts.

**Test.** `tests/messaging/delivery/test_absent_recipients.py`: both cases of `test_callout_is_resent_when_its_recipient_attaches`. They are
simulated, and fail at f8f1a7b.

**Cost.** A member that has the broadcast, and attaches before its proof is due, gets one needless unicast copy. A gateway's restart does
that for its whole tree.
