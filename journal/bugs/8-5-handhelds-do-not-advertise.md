# Changes did not spread from handhelds

- **Found by** the tester of operations, a model.
- **Symptom.** A revocation that was published out of range stayed on that handheld. Without a relay, a handheld dropped a new teammate's SOS.
- **Cause.** A handheld advertised only for a few minutes after `publish`. A newly provisioned device also granted no key.
- **Fix.** A handheld advertises after a start, after an SOS broadcast, and while it hears no relay's advertisement. One without a relay requests at once. A new device grants its key with an unknown age.
- **Test.** `test_first_change_spreads_from_a_handheld_that_was_out_of_range` and `test_handheld_without_a_relay_shows_the_sos_of_a_member_whose_addition_it_missed`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** Once the roster has changed, a handheld without a relay sends a frame of 18 to 24 bytes every 150 to 300 s.
