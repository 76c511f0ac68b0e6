# An export lacks the node's own SOS and points of interest

- **Found by** the tester of clients and connectors, a model, on real processes. 0.5.0 has it too.
- **Symptom.** A coordinator's export had its own marker, but not its own SOS or point of interest. Its peer's export had all three.
- **Cause.** An export reads positions from the inbox, as the reference's first sentence says. Its table said "each SOS".
- **Fix.** The table now says "received". The export is unchanged.
- **Test.** None, since no code changed.
