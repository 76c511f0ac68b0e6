# A change skipped an online coordinator

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** With 20 coordinators, one of the two on shift lacked a change after 242 s, and dropped a new member's SOS.
- **Cause.** A node pushed to the next four peers of each role, whether or not they were online, and polled one a minute.
- **Fix.** It contacts every peer after a change or a connection, and advertises to all every minute.
- **Test.** `test_change_reaches_a_coordinator_within_seconds_while_most_peers_are_off`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** Once the roster has changed, one backbone packet a minute from each gateway and coordinator to each other.
