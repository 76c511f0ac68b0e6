# An altitude of 2,450 was read as 2

- **Found by** a tester, a model.
- **Symptom.** `--location '46.55832, 7.83521, 2,450'` sent an altitude of 2 m and an accuracy of 450 m. `2 450` did the same, and `2.450` gave 2 m.
- **Cause.** The comma and the space separate both fields and thousands.
- **Fix.** One or two digits, one separator and three digits are refused as an altitude, with a message that gives both unambiguous spellings.
  Of 143 variants of a roster, a list of sites and a `config.toml`, with other separators, encodings and number formats, none was misread: each gave the expected result or a clear error.
- **Test.** `test_altitude_with_a_thousands_separator_is_refused` in `tests/incident/test_coordinates_minutes.py`.
- **Cost.** An altitude of 2 m with an accuracy of 450 m must be written as `2.0,450` or `2, 450`.
