# Three faults of the command line

- **Found by** an earlier tester, a model.
- **Symptom.** `send --timeout 4` took 32 s on a paused node. With `state/` on its own file system, `api.port` was never written. `status --explain` refused a 64-digit packet hash.
- **Cause.** Each poll had the client's timeout of 30 s. The port file was renamed across file systems. Only 32 digits were parsed.
- **Fix.** A poll ends at the wait's deadline. After `EXDEV`, the idle file is kept beside `api.port`. A packet hash is truncated as in a proof's address. The submission itself keeps its 30 s, because ending it early leaves the outcome unknown.
- **Test.** `tests/daemon/api/test_request_limits.py`. The second file system is emulated.
- **Cost.** None.
