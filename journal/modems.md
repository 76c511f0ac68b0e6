# Modems that users can buy

No hardware was run. The firmware's rules were read from its source, and the testbed's models and the drivers both follow
that reading, so a misreading would pass every test.

## Who states the timing

Users used to type `preamble_s`, and the node computed airtime as a straight line. An RNode provisioned with the default
0.16 s used 12.8% of the hour under a 10% limit, and 16.3% at SF12.

| Option | Drawback |
| --- | --- |
| Better example values in the manual | Wrong for every other spreading factor, and a line cannot follow LoRa's 5-byte steps or a split frame. |
| Ask the modem (MeshCore has an airtime query) | The node needs the airtime before the modem is plugged in, and an RNode has no such query. |
| The driver computes the LoRa formula from the URL's options | Chosen. The simulator calls the same function, so a simulated node knows exactly what a provisioned one does. |

A KISS TNC's default latency fell from 0.2-0.3 s to 15-25 ms. The old figure belongs to the testbed's own modem, and
the mesh clock takes it as a lower bound.

## READY on an RNode

Polling looked like a way to learn when a frame has left. It is not: the answer says that the queue has room, and the
queue holds 200 frames. A node therefore gets the firmware's wait as a function of its own recent airtime, and estimates.
One 100-byte frame is over 7% of 15 s, so the next frame waits 1.7-2.9 s instead of 0.2-1.5 s.

The model restarts the two idle slots after each busy period and keeps the random count, as 802.11 does. The other reading,
in which both pause, would give shorter waits.

## The RNode's airtime report as READY

The firmware reports its own airtime each second and after each burst, and that value rises only through a transmission. A rise is thus a safe signal of a frame's end.
The model missed 2% of the ends, where as much airtime aged out of the 15 s window. The table has the on-time share of single simulated runs on one frequency, with `--field` and 20 measured minutes.

| Seed and load | The estimate (kept) | The rise as READY | The rise ends the wait, but frames stay unconfirmed |
| --- | --- | --- | --- |
| 1103, 2,000/h | 76.1% | 73.1% | |
| 1104, 2,000/h | 98.1% | 99.2% | 94.0% |
| 1105, 2,000/h | 91.3% | 96.6% | 96.1% |
| 1106, 2,000/h | 97.7% | 98.6% | 98.5% |
| 1107, 2,000/h | 82.7% | 74.8% | 88.0% |
| 1101, 6,000/h | 48.5% | 39.7% | 46.8% |
| 1102, 6,000/h | 48.7% | 35.2%, and 5 violations | 40.7% |

Two first runs with a perfect READY had gained 5 and 8 points, so the change looked certain. But READY also empties the list of unconfirmed frames, on which the deferral around a congested
gateway rests. The commit "Take the end of an RNode's burst from its airtime reports" has the second column, and is reverted. The third won on three of six runs and lost under overload.
The report now serves only the duty cycle. A congestion control for RNodes that does not rest on unconfirmed frames could make READY worthwhile.

## The duty cycle's default

`provision` wrote `duty_cycle_percent = 100` into every configuration, so a default for an absent setting would have
reached no existing node, and no node whose URL was edited later. Configuration format 2 leaves the line commented out
unless it says something. In format 1, a value of 100 counts as absent between 869.4 and 869.65 MHz. Elsewhere in the band
it stays valid, because a relay that refuses to start after an upgrade is on a mountain.

## A MeshCore modem that restarts

It sends no notice and has no settings afterward. The driver reads the settings back every 5 s, with the battery voltage.
It counts unanswered polls and not seconds, so that a paused host does not take its own pause for a dead modem.

## What hurt contention on each modem

These are single runs of an unfinished contention protocol on seeds 11 and 13, with `--field` at 2,000 messages/h, 15 measured
minutes and a light backbone load. The guess was that a missing READY and the firmware's wait cost an RNode most. The runs
show one collapsed area instead, which began with start-up control packets before any message was sent. A handheld's backoff
followed only the level that its relay advertised, and that relay never found 17 idle slots in which to advertise it.

| Variant | `rnode` | `plain` | `meshcore` |
| --- | --- | --- | --- |
| Unchanged | 71%, 73% | 86%, 74% | 94%, 99% |
| The model gives READY | 71%, 71% | | |
| The model's wait does not grow with airtime | 76%, 73% | | |
| Longer acknowledgement timers | 74%, 73% | | |
| A handheld's backoff also doubles with its own failed attempts | 76%, 77% | 99.4%, 99.8% | 99.8%, 99.8% |
| The same, and relays leave no gap and keep no silence | 78%, 79% | | |

What remains on an RNode is hidden relays on a branch: a frame is committed seconds before it leaves, so no silence can place it.
At 1,000 messages/h, the doubling backoff gave 98% and 97%.

## The unplugging test and a shared hub

The `rnode` and `plain` cases of the unplugging test once failed after an earlier case had used the same hub and keys, which suggested that wiped nodes cannot
return to a hub with old paths. However, each case's coordinator kept running until the module ended, so up to four processes held one key. Each
coordinator now stops with its test, and the cases share one hub again: 8 of 8 runs passed. The failure did not recur in one run with the clones either, so they are only the likely cause.

## What the drivers rely on

| | `meshcore` | `rnode` |
| --- | --- | --- |
| Oldest firmware | 1.19.0 (protocol version 2) | 1.52 |
| Longest frame | 255 bytes | 508 bytes, in two packets above 254 |
| Channel access | The node sets the persistence, and a transmit delay of 0. | The firmware waits 0.2 to 5.9 s at the setting above, longer the more it has sent. |
| End of a frame | reported | estimated by the node |
| What the set-up can verify | The modulation, by the airtime that the board computes. Frequency and power are only echoed. | Nothing: all settings are only echoed. The node switches the radio off first, so that a board in TNC mode applies them. |
| Another bandwidth in a stored configuration | The modem is not used. | It is rounded up, as in the firmware. |
| After a restart of the board | The node reads the settings before each frame and every 5 s, and restores them. | The node configures the board again if its radio is off, which it asks every 5 s, or after a report of a reset, an error or another setting. |
| Reconnection | After 15 s without an answer. After 3 failed transmissions in a row, the node also reboots the board. | After about 150 s without an answer |
| In `status`, under `daemon` | `modem_battery_voltage_v`, read each minute; `modem_failed_frame_count`; `modem_output_overflow_count`, for output that the board dropped | `modem_battery_percent`; `modem_airtime_percent` of the last hour |

A MeshCore board with an SX127x receives nothing until its next AGC reset, which the set-up schedules for 4 s later.
An RNode that was saved in TNC mode restarts with its radio on and its saved settings, which the node notices only by the reset report. Save it in normal mode.

An RNode can hold frames for over the 60 s that the duty cycle's limit assumes, so the node also gives the limit to its firmware. A reconnection can clear the firmware's history, so the node lowers that limit by the lost airtime, which ages out over an hour.

The models omit MeshCore's AGC reset, every 32 s on an idle modem, and the 4 s after its set-up in which an SX127x receives nothing.

## An RNode's channel report as the end of a frame

On ESP32 and nRF52 boards, the firmware sends report `25` after each burst, which might replace the estimate of a frame's end. It was not tried.
No board was available to show when else that report comes, and a false end would let the node overfill the modem's queue. The driver reads only its airtime.
