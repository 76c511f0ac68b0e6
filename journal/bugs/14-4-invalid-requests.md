# Invalid requests got status 200

- **Found by** the tester of the clients, a model.
- **Symptom.** Unknown parameters and ids were accepted, a chunked body was ignored, and `/conversations` had an empty page in the middle.
- **Cause.** Only handlers that use a query or body checked it. The server does not decode chunks. The node's own conversation was removed after LIMIT.
- **Fix.** The server refuses input that a route does not use, and a chunked body with 411. Dismissing an unknown id gives 404. The query excludes the own conversation.
- **Test.** `tests/daemon/api/test_request_limits.py` and `tests/messaging/store/test_conversations.py`.
- **Cost.** A client that sent unused parameters now gets 400.
