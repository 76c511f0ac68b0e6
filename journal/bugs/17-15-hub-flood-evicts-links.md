# One hub client's flood evicted every other client's links

**Found by.** The tester of clients and connectors, a model, on real processes with a stock client.

**Symptom.** A flood of link requests to the flooder's own address stopped an outsider's direct replies.

**Cause.** The hub's tables of links and reverse entries evicted their oldest entry, whoever owned it.

**Fix.** A full table evicts the older half of the entries of the connections that have the most.

**Test.** `tests/gateway/paths/test_outsider_paths.py`: `test_one_clients_flood_evicts_no_other_link_or_reverse_entry`, simulated. Each fails at
f8f1a7b.

**Cost.** A scan of the full table for each eighth of its capacity.
