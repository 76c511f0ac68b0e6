# A lowered stamp cost was not noticed

- **Found by** the tester of the later fixes, a model, on real processes with a stock client.
- **Symptom.** After the client lowered its cost from 20 to 8, a new emergency stayed at `stamp_cost_exceeded`.
- **Cause.** The excessive cost was trusted for 30 minutes, and by an emergency for a day.
- **Fix.** Each new message to such a peer looks it up once.
- **Test.** `tests/messaging/lxmf/test_lowered_stamp_cost.py`.
- **Cost.** One look-up for each such message.
