# The documents contradicted each other

- **Found by** the model that listed the promises.
- **Symptom.** Twenty-one pairs of statements disagreed. The worst told an operator that a thief can read nothing during the hour after a revocation.
- **Cause.** Summaries omitted the exceptions that the reference pages give.
- **Fix.** Each summary was compared with the detailed page, and now names or links its exception. Where a pair described a bug, that bug's entry has the outcome.
- **Test.** None can check the meaning. `tests/test_docs.py` checks the links.
- **Cost.** None.
