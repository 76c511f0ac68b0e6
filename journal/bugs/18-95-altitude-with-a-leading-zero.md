# The altitude `02,450` was read as 2 m

- **Found by** the tester of keys, a model.
- **Symptom.** The location had an altitude of 2 m and an accuracy of 450 m.
- **Cause.** The check for a thousands separator required a first digit other than 0.
- **Fix.** It allows leading zeros.
- **Test.** `test_altitude_with_a_thousands_separator_is_refused` in `tests/incident/test_coordinates_minutes.py`.
- **Cost.** None.
