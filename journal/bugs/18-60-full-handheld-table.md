# A full table of handhelds blocked an SOS

**Found by:** the tester of the gateway leads, a model, from the code

**Symptom:** In a simulation with all 604 local entries in use, a further handheld's emergency was refused, and no order reached it.

**Cause:** As in `9-9-failed-flash.md`: every packet required an entry for its sender, and the reserve for emergencies has four.

**Fix:** An emergency or a proof for a member leaves without an entry, and the radio's route admits members' packets for that handheld.

**Test:** `test_gateway_with_a_full_table_of_handhelds_carries_an_emergency_and_an_order`. Simulated only.

**Cost:** None. That handheld's routine messages are still refused until a row is free, as promised for a full table.
