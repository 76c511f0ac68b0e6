# An estimated position counted as a fix

**Found by** a model that compared the parser with gpsd's source.

**Symptom.** A dead-reckoned or simulated position was reported as fresh, also in an SOS. Two receivers were mixed, another datum shifted the position, and the time of a first 2D fix confirmed the clock.

**Cause.** The parser read only `mode`, and not `status`, `datum` or `device`.

**Fix.** A fix is a position that one receiver measured, in WGS84. Statuses 5 (dead reckoning), 7 (surveyed or manual) and 8 (simulated) are none, so the last measured fix stays, with its true age.
Status 6 combines satellites with dead reckoning, and counts. The status shows why a position was ignored. The node follows one receiver until only others have had a fix for 10 s.

The time is trusted after three consecutive 3D epochs. Epochs are counted and not reports, because gpsd can report one epoch twice, first as 2D.

**Test.** `tests/daemon/devices/test_gpsd.py`.

**Cost.** The first report follows the first fix, so it no longer confirms the clock; the second one does.
