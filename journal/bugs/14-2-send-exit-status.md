# `send` exited 1 for a delivered message

- **Found by** the tester of the clients, a model.
- **Symptom.** Ctrl-C or a full standard output gave the status that means failed.
- **Cause.** Click and the interpreter exit with 1 in both cases.
- **Fix.** Ctrl-C gives 130, a closed pipe 141, and another I/O error 2. `send` keeps its message's status even if it cannot print.
- **Test.** `tests/daemon/api/test_request_limits.py`.
- **Cost.** Scripts see the new statuses.
- **Later.** The tester of this fix, a model, found that a full standard error still changed the status. Both streams are now handled.

The tester of the later fixes, a model, found that an error exited with 1 if a standard stream was closed, because the fix flushed it (`tests/cli/test_standard_output.py`).
