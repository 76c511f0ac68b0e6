# A revocation made the end of an SOS unreadable

- **Found by** a model, from the code, and reproduced in the simulator.
- **Symptom.** An SOS was cancelled while one gateway was off, and then any coordinator was revoked. When the gateway returned, a lone new coordinator showed the SOS as open.
- **Cause.** An SOS is accepted under earlier command keys, and its end only under the newest. Nothing stored the end again under the new key.
- **Fix.** When a gateway returns an end under an earlier key, a coordinator whose own log has that end stores it again. The copy's content is still not trusted.
- **Test.** `test_ended_sos_stays_ended_after_a_coordinator_is_revoked` in `tests/incident/test_sos_ends.py`.
- **Cost.** One write of flash for each end and key.
- **Still open** (the case `only_witness`). If no coordinator that has the end runs after the revocation, the SOS is shown as open. A copy has no signature of the sender, so a revoked coordinator can forge an equal one, and accepting it could silence a live SOS. A false alarm is the safer error: the sender answers an acknowledgement with the end.
  A sender that is on now also [sends its cancellation again](19-112-revoked-coordinator-keeps-messages.md) by itself. In `only_witness` it is off.
