# A lone coordinator with an unstable uplink proved nothing

- **Found by** a model, in the simulator, when it checked the fix of bug 6.3.
- **Symptom.** With its uplink reset every 5 or 16 s, a lone coordinator gave no proof in 15 minutes. 0.4.0 did the same on a slow uplink that was reset every 12 s.
- **Cause.** The wait for an unheard peer ended after 64 s, but the next registration started another, and the gap could be empty. The older wait of seven registration times had no limit.
- **Fix.** Registrations that follow each other within 64 s form a series. After its first 64 s, they start neither wait.
- **Test.** `test_lone_coordinator_whose_uplink_is_reset_at_intervals_proves_a_message` in `tests/incident/test_second_copy.py`.
- **Cost.** This leaves a remainder of bug 6.3. During such a series, a slow peer that has not been heard counts as absent (`test_coordinator_with_an_unstable_uplink_waits_for_a_slow_peer_that_it_has_not_heard`). It looks the same as one that is off, so the only alternative is to delay every proof of a lone coordinator for as long as the uplink is unstable.
