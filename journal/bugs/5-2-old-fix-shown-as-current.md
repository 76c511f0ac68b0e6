# An SOS presented an old position as a fix of this second

**Found by.** The testers of the clients and of the console, both models, on real processes and in Chromium.

**Symptom.** After a week without power and a clock reset, or a suspension of 25 hours, an SOS had `fix_age_s` near 0, and a marker took the
old position.

**Cause.** `find_own_position` used the steady clock's lower bound as the age. The GPS tracker measured with `time.monotonic`, which stops
in a suspension.

**Fix.** The tracker measures the age by `CLOCK_BOOTTIME` alone. A stored fix from before the boot has an unknown age, sent as the largest
value, unless the wall clock shows time without power. That also covers hosts that resume at their shutdown time.

The tester of these fixes, a model, found that an SOS with an unknown age then backdated the reports that it overtook. Such a fix no longer
limits its predecessors, and takes the time of the newest of them.

**Test.** `tests/messaging/test_own_position.py`: `test_fix_from_before_a_power_cycle_is_never_current`, and
`test_fix_for_an_sos_is_comparable_with_the_system_clock` in `tests/daemon/devices/test_gpsd.py`. Each fails at f8f1a7b.

**Cost.** After a reboot of under two minutes, the age is unknown even with a correct clock, until the next fix.

The tester of these fixes, a model, also found that a GPS report that had waited in a paused node's socket counted as current. Reports that
arrive out of step with their own times are now dated from the previous one. The test is `test_fix_that_waited_in_the_socket_keeps_its_age`.
