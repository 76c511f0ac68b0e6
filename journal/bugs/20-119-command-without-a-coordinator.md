# Without a coordinator, `command` was called an unknown call sign

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After the only coordinator was revoked, `send command` suggested a typing error.
- **Cause.** The name fell through to the general error.
- **Fix.** The error names the cause.
- **Cost.** None.
- **Test.** `test_name_command_is_explained_without_a_coordinator` in `tests/messaging/delivery/test_command.py`.
