# A MeshCore board got a destructive power, and frames after a restart

**Found by** a model that compared the drivers with the firmwares' source. No hardware was used.

**Symptom.** The manual's `power_dbm=14` is the chip's power, and can destroy a board's amplifier. After a restart behind a USB bridge, frames left on the built-in 869.618 MHz for up to 5 s.

**Cause.** The driver took an echo for a confirmation, and a confirmation for lasting.

**Fix of the power.** No query shows whether a board has an amplifier.

| Option | Drawback |
| --- | --- |
| Only a lower example | A command that users have already saved stays dangerous. |
| The driver limits every configuration to 8 dBm | An upgrade would cut the links of a working district by up to 14 dB. |
| Provisioning refuses more than 8 dBm | A documented command would stop working. |
| Provisioning adds `power_max_dbm=8` unless the user states a limit, and says so | Chosen. A power that is typed into `config.toml` by hand is not limited. |

**Fix of the restart.** The driver reads the settings before each frame, and writes it only after an answer within 0.5 s. Sending the settings before each frame would save the round trip,
but leaves an SX127x in standby, without carrier sense. The SX126x driver has the same guard. An RNode restarts with its radio off, unless it was saved in TNC mode; that case stays open.

**Of the same kind.**

| Fault | Fix |
| --- | --- |
| A rejected modulation is echoed as accepted. | Provisioning refuses a bandwidth that no chip has. The set-up compares the board's computed airtime, which follows the accepted settings. |
| An SX1276 rejects 18, 19, 21 and 22 dBm. | The driver sets 17 first. |
| A stalled radio was only counted. | Three failures in a row reboot the board. |
| An SX127x stayed deaf for up to 32 s after the set-up. | The set-up schedules an AGC reset in 4 s. |
| Error 7 also reports dropped output. | It counts as a failed frame only if two frames were pending. |
| The battery query blocks some boards for 10 ms. | It is sent each minute instead of every 5 s. It can still delay a frame that ends just then. |
| An RNode's airtime was overstated by 20% at SF11, its slot was unlimited, and its bandwidth is rounded up. | The timing follows the firmware. At SF10 and 125 kHz nothing changes. |
| A reconnection cleared an RNode's duty cycle history. | The driver lowers the firmware's limit by the lost airtime, and assumes that it ages out evenly. |

**Tests.** `tests/daemon/devices/test_serial_modems.py`, `tests/node/test_modem_limits.py` and `tests/testbed/sim/test_modems.py`.

**Cost.** One serial round trip before each MeshCore frame, of 19 bytes, which the radio model does not include.
