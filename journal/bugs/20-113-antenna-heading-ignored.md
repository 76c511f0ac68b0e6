# An antenna heading with more words was ignored

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** Under "Antenna height in meters", a 2 m mast was planned as the default of 10 m.
- **Cause.** A heading had to match exactly, and other columns are ignored.
- **Fix.** More wordings match. A height under any other heading that names an antenna or mast is refused, since it could be above sea level.
  The tester of this fix, a model, found that it refused two such columns beside a known one, and took a column "Ant." for the height. Both are corrected.
- **Cost.** None.
- **Test.** `tests/provisioning/test_sites.py`.
