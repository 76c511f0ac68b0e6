# TAK never got a closure

- **Found by** the tester of clients and connectors, a model.
- **Symptom.** A closed SOS stayed on the TAK map.
- **Cause.** The feed accepted only inbox rows, and a closure is in the outbox.
- **Fix.** The feed uses the SOS service's lists, which also cover own and revoked senders' alerts.
- **Test.** `test_tak_gets_the_end_of_an_sos` in `tests/incident/test_sos_ends.py`.
- **Cost.** None.
