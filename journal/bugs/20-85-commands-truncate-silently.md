# `conversations` omitted older messages silently

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** `conversations CALL_SIGN` stopped at 100 messages, with no note and no way to list the others. `conversations`, `group list` and `group received` did the same, the last two at 20.
- **Cause.** They printed the API's first page.
- **Fix.** They read further pages, and have the `--limit`, `--all` and note of `inbox`.
- **Cost.** The two `group` commands list 100 messages by default instead of 20.
- **Test.** `test_conversations_and_group_messages_are_not_truncated_silently` in `tests/cli/test_listing.py`.
