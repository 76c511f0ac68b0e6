# A call-out filled its author's uplink

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** With 2 of 20 coordinators running, a call-out to 600 uploaded 1 MB, and reached the peer after minutes at 64 kbit/s.
- **Cause.** The entries were offered to every coordinator of the roster.
- **Fix.** Only peers that have been heard get an offer.
- **Test.** `test_long_submission_is_not_uploaded_for_coordinators_that_are_off` in `tests/incident/test_leases.py`.
- **Cost.** Another peer needs one more round trip.
