# A text that starts with a minus sign was refused

- **Found by** testers, both models.
- **Symptom.** `sos send '-10C, hypothermic'` exited 2. A caller's own `OSError` inside `open_event_stream` became `ResponseLostError`.
- **Cause.** Click took the text for options. The stream's block ran inside the request's error handler.
- **Fix.** The sending commands take a word that starts with a minus sign and a digit for text. The request runs in a generator.
- **Test.** `tests/daemon/api/test_request_limits.py`.
- **Cost.** None.
