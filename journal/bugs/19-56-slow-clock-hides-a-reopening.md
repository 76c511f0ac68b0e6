# A coordinator with a slow clock kept a reopened SOS closed

- **Found by** the tester of the fix of bug 19.52, a model, on real processes. 0.4.0 and 0.5.0 have it.
- **Symptom.** An SOS reopened at one coordinator, and stayed `closed` at a peer whose clock was slow by more than the time since the closure's expiry.
- **Cause.** `SosService._list_lapsed_answers` compared the time at which this node heard the sender with the closure's expiry by its author's clock.
- **Fix.** That comparison stays, and any one of four further signs also reopens the SOS. None can close one.
  - This node heard the sender after it marked the closure as failed, by its steady clock.
  - A peer logged a contact from after the expiry, and this node merged it no earlier than that failure.
  - The sender's newest message is from after the expiry, by its own clock and by the reception time on which the coordinators agree.
  - The log has a reopening that was written after the closure.
- **Tried and dropped.** The steady time of the closure's row needs no new state, but omits the time without power. A coordinator that was off overnight then dated the expiry before its last contact, and reopened a destroyed radio's SOS (`test_contact_before_a_night_without_power_reopens_no_sos`).
- **Cost.** One counter for each failed acknowledgement or closure. One that failed before the upgrade has none, so only the last two signs apply to it.
- **Test.** `reopening_at_a_slow_clock` and `test_repetition_reopens_an_sos_at_any_clock` in `tests/incident/test_sos_ends.py`. On real processes, a peer that was 2 hours slow kept `closed` with 0.5.0 and showed `open` with the fix, also if it started after the contact.
