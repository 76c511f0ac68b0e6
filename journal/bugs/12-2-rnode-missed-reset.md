# An RNode stayed off after a lost reset report

**Found by** the tester of outsiders and modems, a model, on real processes with a simulated RNode.

**Symptom.** A board restarted, and one bit of its RESET frame was flipped. Its radio stayed off, while the status said connected.

**Cause.** The driver never polled. It also ignored a report of another frequency or modulation after its set-up.

**Fix.** The driver asks for the radio's state every 5 s, in the loop that the MeshCore driver already had. It configures the board again if the radio is off, if a reported setting differs, or if no answer comes.
A board may be silent while it sends its queue, so that timeout allows for 32 frames.

**Test.** `test_rnode_that_lost_its_settings_is_configured_again` in `tests/daemon/devices/test_serial_modems.py`. The first case passes on real processes, at a gateway and at a handheld.

**Cost.** Eight bytes on the serial line every 5 s, and no airtime.

**Limits.** The query's value comes from `rns` 0.9.3, and no board has answered it. A board that was saved in TNC mode restarts with its radio on, so the query does not reveal its saved settings.
