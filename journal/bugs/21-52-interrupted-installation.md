# 21.52: after an interrupted `district install`, the error suggested clearing the only complete copy

**Found by.** It was an open lead. The fixer of storage, a model, killed the real command at each of the seven deletions of the original's files.

**Symptom.** The copy was complete each time, but the original was partly deleted. The old code refuses a repetition with "it exists and is not an empty directory".
An operator who cleared the destination would have installed the incomplete original.

**Cause.** The command did not recognize its own copy.

**Fix.** If the destination has the same identity key, the error says so. It advises deleting the original only if every file of that is identical in the destination. Nothing is deleted automatically.

**Test.** `test_repetition_of_an_interrupted_installation_names_the_copy_to_keep` in `tests/provisioning/test_installation.py`.

[21.53](21-53-installation-and-links.md) has three later corrections.
