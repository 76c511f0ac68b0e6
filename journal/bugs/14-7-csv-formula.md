# A text became a formula after a semicolon

- **Found by** the tester of the messaging leads, a model.
- **Symptom.** Split at semicolons, the timeline had cells that start with `=`.
- **Cause.** Only a text's first character was guarded.
- **Fix.** An apostrophe also precedes a formula after a semicolon, tab or line break.
- **Test.** `test_no_delimiter_makes_a_formula_of_a_text` in `tests/incident/test_views_after_faults.py`.
- **Cost.** Such texts gain an apostrophe in the CSV.
