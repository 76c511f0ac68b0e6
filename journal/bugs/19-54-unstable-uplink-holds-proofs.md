# A lone coordinator with an unstable uplink proved nothing

- **Found by** a model, in the simulator, when it checked the fix of bug 6.3.
- **Symptom.** With its uplink reset every 5 or 16 s, a lone coordinator gave no proof in 15 minutes. 0.4.0 did the same on a slow uplink that was reset every 12 s.
- **Cause.** The wait for an unheard peer ended after 64 s, but the next registration started another, and the gap could be empty. The older wait of seven registration times had no limit.
- **First fix.** In 0.5.0, registrations within 64 s of each other formed a series, and started no wait after its first 64 s. A slow peer that had not been heard then counted as absent, so an entry was confirmed after 3 s with one copy.
- **Fix.** The timeout belongs to each entry instead of the series. Every registration starts the wait, and an entry leaves it 64 s after it first had an uplink, unless a peer has been heard. Its proof is then sent even during a join, which would have discarded it as obsolete.
- **Test.** The tests with `unstable_uplink` or `reset_at_intervals` in `tests/incident/streams/test_second_copies.py`, simulated.
- **Cost.** If the roster has several coordinators, only one runs, and its uplink reconnects more often than every 32 s, each proof and response waits 64 s. A proof that then meets an outage waits once more (bug 20.81). Messages and an SOS are shown meanwhile, and orders and acknowledgements are sent.
