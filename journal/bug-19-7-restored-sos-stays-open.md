# A restored handheld showed an ended SOS as open

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A handheld was restored from a backup made during its SOS. It showed that SOS as open and repeated it, while `command` had it as cancelled and ignored it.
- **Cause.** A repetition gets no answer, and the end was lost with the disk.
- **Fix.** A coordinator that receives an SOS over 5 minutes after its cancellation or proven closure sends the sender a closure. A closure that has failed does not count, because that SOS must open again.
  On real processes, a handheld that was restored at once after its cancellation showed the SOS as closed 364 s later.
- **Test.** `tests/incident/test_restored_sos.py`, simulated.
- **Cost.** One closure from each coordinator that receives the repetition, with its event in the timeline.
- **Open.** An SOS that named only handhelds stays open at its restored sender, because they cannot end it. The case `sent_only_to_handhelds` is the expected failure.
