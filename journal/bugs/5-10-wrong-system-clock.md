# A wrong system clock gave wrong times to fixes, markers and answers

**Found by.** The testers of the clients, of delivery and of the console, all models, on real processes and in Chromium.

**Symptom.** A live GPS fix counted as old, an SOS backdated a correct track, `export --since` omitted markers, and a call-out's arrival
time was hours off.

**Cause.** Each compared times from two clocks: the receiver's with the system's, a report's with an SOS's, or the sender's with the
recipient's.

**Fix.** A GPS fix's age comes from the uptime. A report with a plausible time is not shifted by its distance from an SOS. A marker, an
answer and an SOS in the TAK feed count from their reception if the sender's time is in the future, or is over 20 minutes behind although
the message was prompt. A smaller lag cannot be told from the transit.

**Test.** `tests/incident/test_wrong_clock_records.py`, `test_sos_from_a_fast_clock_does_not_backdate_the_gps_track` in
`tests/messaging/test_own_position.py`, and `test_fix_for_an_sos_is_comparable_with_the_system_clock` in `tests/daemon/devices/test_gpsd.py`.
Each failed before its fix.

**Cost.** None.
