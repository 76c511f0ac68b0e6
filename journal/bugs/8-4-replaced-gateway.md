# A coordinator never met the replaced gateway

- **Found by** the tester of operations, a model.
- **Symptom.** A coordinator that was off during the replacement kept its old roster, and got no SOS.
- **Cause.** Its roster had neither the address nor the key of any running node.
- **Fix.** An added member sends introductions with its public key. They lead only to signed updates.
- **Test.** `test_coordinator_catches_up_from_a_gateway_that_its_roster_lacks`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** An added gateway or coordinator sends each peer one more backbone packet a minute.
