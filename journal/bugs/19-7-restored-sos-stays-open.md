# A restored handheld shows an ended SOS as open (open)

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A handheld is restored from a backup made during its SOS. It shows that SOS as open and repeats it, while `command` has it as cancelled and ignores it.
- **Cause.** A repetition gets no answer, and the end was lost with the disk.
- **Tried and undone.** A coordinator that received an SOS over 5 minutes after its cancellation or proven closure sent the sender a closure. On real processes, the handheld showed it as closed after 364 s.
  A later tester, a model, showed that an ordinary late retry then logged a closure by a coordinator who had made none. Only a person may end an SOS at its sender, so the change was removed.
  A sound fix needs a new kind of notice that tells the sender how its SOS ended, and lets its user decide.
- **Test.** `tests/incident/test_restored_sos.py`, an expected failure.
