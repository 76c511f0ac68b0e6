# Recovery from faults under contention

The contention radio was tuned on districts without faults, with end-to-end timeouts of 180 s. Its first run against the
recovery tests failed 20 of 99; 6 of those only called a deleted method. The fault schedules, which allow 900 s, nearly all
passed. So the routes did recover, but most repairs waited for a timer.

Every figure is simulated. The link layer and the constants changed between the rows, so a difference of a few messages is noise.

## Faults and changes

| Fault | Diagnosis from the trace | Change |
| --- | --- | --- |
| A message took 188 s after its gateway crashed. | The relay sent a queued report, which named the old parent, through the new one. The new parent erased its route, and transmitted the proof to a handheld two hops away. | A relay discards its own queued reports when its parent changes. |
| Messages took over 120 s after a move, or near a gateway in a boot loop. | A relay had acknowledged them and then lost its path. The handheld repeated them after 80 s, and a duplicate filter further up dropped the copy. | A handheld starts an attempt with a new id when its relay's path version or uplink changes, and with each update. |
| A message between two handhelds of a cell took 202 s after one had left. | Four last-hop attempts of 22 s preceded the page, and the sender's repetition was a duplicate. | Timeouts follow the channel's use: up to 8% they are 8 s on a hop, and 40 s plus 12 s a hop from end to end. From 20% they are unchanged. |
| A round trip of 26 hops took over 120 s on an idle mesh. | Each of several collisions cost a timeout of 16 s. | The short hop timeout also applies between relays. |
| A handheld needed 148 s to rejoin a wiped gateway at 20% loss. | It made two solicitations, and their backoff grew although it heard the gateway. | Five solicitations, and a heard beacon limits the backoff. That limit changed the runs over 120 s from 3 to 2 of 200, which is within noise. |
| A restarted relay had no parent after 90 s. | Its neighbors' allowance for answers had been used up at startup, for beacons that were due anyway. | An answer is charged by how far it advances the beacon. |

The first two changes and the five solicitations took the failures from 14 to 1 of 98, and the short timeouts to 0. They were not measured separately.

## Moves

`benchmarks/field.py roaming` sends a text 5 s after each move. The old relay needed about 90 s to report the loss, and the handheld
noticed a move only when its relay was lost, after four beacon intervals.

| Change | On time, default modem | Plain TNC |
| --- | --- | --- |
| None | 45 of 72 | |
| A relay that appears at 8 dB, with 25 s of silence from the own one, causes an update. | 110 of 120 | |
| Short timeouts, and longer beacon intervals (other seeds) | 44 of 48 | 27 of 48 |
| The check runs at the new relay's frames. Without signal reports, three frames count as a clear link. | 46 of 48 | 43 of 48 |
| Each further frame counts as a failure of the silent relay, which had often stayed the cheapest. | 46 of 48 | 42 of 48 |

The last change did not improve the total. The remaining late texts on a plain TNC
follow an update that collided several times, and whose backoff doubles from 12 s to protect a district's startup. That modem
is therefore marginal: the three seeds of the test had 35 of 36. The default modem had 77 of 84 on seven new seeds at the end. In the `driven` case, 98.3% of 343 texts were on time.

A threshold of 25 s alone made stationary handhelds send updates on a quiet channel, where beacons are 32 s apart. There it is one interval.

## "No gateway" among 12 relays that all hear each other

Their beacons are 117 s apart, so four misses took 470 s.

- A handheld now adds up the silence of all its relays, which covers leaving their range.
- A root's interval depends on the number of roots in range, and not on that of relays. One root sends every 32 s.
- That did not suffice after a crash, because the relays tried ever longer paths through each other, up to depth 9.

| Change | Time until "No gateway", 12 seeds |
| --- | --- |
| Paths that a relay on them contradicts are skipped. | The test still failed: relays returned to the overdue root, and loops formed again. |
| Paths through an overdue neighbor are held down. | 134-234 s, median 160 s |
| Another relay's loss of the uplink confirms that an overdue root has failed. | 62-180 s, median 93 s |
| A relay sends a report to a parent that has become overdue, so that failed attempts add to the silence. | 82-160 s, median 108 s |

## Wrong guesses

- **Sending a turned packet on to the root** after three failures did not pass its test, because the root had the same outdated route
  and sent it back. It was removed.
- **Short end-to-end timeouts on a detour.** In the `uplink-loss` case the sender's cell is quiet, while the backlog is on a link between two valleys. Repetitions
  only added to it. With the long timeout there, and no repetition of messages between handhelds, the texts later than 300 s fell from
  23 to 16 in four districts at 250 an hour.

## Cost without faults

Five field districts at 4,000 messages an hour, before and after the repetitions, the move detection and the short timeouts at handhelds and on the last hop:

| | On time (%) | Airtime, total (s) | Control airtime, total (s) |
| --- | --- | --- | --- |
| Before | 99.6, 79.0, 98.1, 95.5, 99.5 | 19,393 | 3,377 |
| After | 99.5, 84.2, 98.9, 90.2, 99.8 | 19,331 | 3,343 |

The two overloaded districts differ by more than any effect of the changes.

## Open

- The `uplink-loss` case at 250 an hour misses 95% between adjacent valleys. Seeds 1 and 2 had 91% with two uplinks and 94% with none before the change for detours,
  and 80% and 91% at the end, when seed 2 fell from 87% to 62% with two uplinks. The cause of that fall was not found, so the gain above is not established.
- The `boot-loop` case misses its limit on control airtime: 1.31 and 1.49 times the reference, against 1.1. Handhelds kept registering with the looping
  relay, so the cost of r restarts went from r² / 4 to r³ / 4. In one run, that took the late messages of its cell from 4 to 2 of 19, and saved no updates.
- After the loss of most uplinks, the remaining gateways request announces along the long detours from about 900 s on. Those made 400 to 900 of
  the transmitted packets in each 300 s, more than all messages and proofs.
- At 1,000 messages an hour, most beacons carry a page, because each page floods the adjacent trees in three copies. Such beacons
  are more frequent. Pages that expire after two minutes were not tried.
