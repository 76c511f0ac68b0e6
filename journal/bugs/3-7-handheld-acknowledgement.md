# A teammate's acknowledgement slowed an SOS

- **Found by** the tester of command, a model.
- **Symptom.** A new coordinator had no SOS after 330 s.
- **Cause.** Any named recipient's acknowledgement counted for all.
- **Fix.** If `command` or a coordinator is a recipient, only a coordinator's counts. A burst now also suspends only the repetitions of an SOS that has gateway copies.
- **Test.** `test_handhelds_acknowledgement_does_not_slow_the_repetitions_to_a_coordinator` in `tests/incident/test_sos_ends.py`.
- **Cost.** A packet every 140 s instead of every 900 s, until a coordinator answers.
