# An export lacks the node's own SOS and points of interest (open)

- **Found by** the tester of clients and connectors, a model, on real processes. 0.5.0 has it too.
- **Symptom.** A coordinator's export had its own marker, but not its own SOS or point of interest. Its peer's export had all three.
- **Cause.** An export reads positions from the inbox, as the reference's first sentence says. Its table said "each SOS".
- **Fix.** None was tried. The query would have to read the outbox of every release's schema. Narrowing the table to "received" was undone, since a weaker statement is no fix.
- **Test.** `test_export_has_a_coordinators_own_sos` in `tests/incident/test_sos_ends.py`, an expected failure.
