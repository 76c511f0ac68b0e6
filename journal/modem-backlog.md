# Replies that a gateway admits but cannot transmit

**Method.** One simulated run for each figure, with `--field`, 30 measured minutes, a light backbone load and a stand-in for the BLS
arithmetic. The seeds were chosen because they fail. They are chaotic, and other radio changes landed between the tables.

## Causes

| P5 report | Cause | Change |
| --- | --- | --- |
| `rnode`, seed 3012; `plain` after an overload, seeds 3004 and 3007 | Collided frames block the modem but never reach the host, which kept writing. A TNC drops the ninth frame. | Under congestion, the wait doubles with each frame that no acknowledgement has confirmed. |
| `rnode`, seed 3012, after that | Neighbors kept the gateway from transmitting a packet for 146 s. | RNodes have a lower target for the share of retries. |
| `meshcore`, 10% duty cycle, seed 3005 | Each merge reset a waiting proof's age, and retries ranked with it. | A merge keeps the age. Overdue packets go first. A backlog of over 160 s at the duty cycle defers coordinators. |
| `rnode`, `--faults`, seed 3005 | The frame was in the modem when the gateway lost its power. The checker looked for a crash only until the packet left the node's queue. | The checker applies its existing bound on the modem's delay there too. |

## Options on an RNode

Late messages at 2,000/h, with P5 reports in parentheses:

| Design | 838 | 3001 | 3012 |
| --- | --- | --- | --- |
| Before | 24.5% | 6.3% | 47.0% (39) |
| The model gives READY, which the firmware does not | 24.9% | | 33.8% |
| Flow control by acknowledgements; all rows below have it | 21.2% | 8.7% | 34.1% (6) |
| Longer acknowledgement timers | 22.9% | 13.0% | 36.5% (10) |
| Those, and no resent proof for a duplicate that crossed it | 21.6% | 7.4% | 16.8% |
| Those, three frames for each channel access, and shorter silences | 30.1% (2) | 30.4% (15) | 35.2% (2) |
| Longer timers, frames of 220 bytes and half the gaps | 30.0% (2) | | 40.4% (13) |
| A retry share of 0.33, not 0.44 | 20.2% | 6.0% | 22.8% |
| That, and gaps that grow with the level | 19.7% | 7.0% | 20.2% |
| Those, and no early answer above level 3 | 22.0% | 13.0% | 22.7% |

My guess was that the missing READY caused the collapse, and that bursts would relieve a starved gateway. Both were wrong: the channel is
full, and whatever makes a relay more aggressive starves its neighbors. The rule for crossed proofs changed nothing alone on eight small
districts. At 2,500/h on the seeds 838, 842, 843 and 3012, a share of 0.24 was as late as 0.33 (median 27.5% against 27.9%), and routers wrote
31 frames instead of 118 to a modem that held four or more. It was adopted.

## A cell that acknowledges nothing

A proof's last hop has no acknowledgement, so the first version stalled a gateway whose handhelds only send. Of a burst of 120 texts from 40
handhelds, 43 were proven on `rnode` and 83 on `plain`, against all without flow control. A limit of 4 s after frames that request no
acknowledgement gave 117 and 120, but overflowed a TNC in a cell of 150. That limit now doubles with each unconfirmed frame that requests
one, and all are proven. With 8 or 10 s in place of 4, the cell of 150 overflowed again: the mechanism makes an overflow rarer, not impossible.

## Not solved

- Seed 842 on `rnode` at 2,500/h has 8 reports. The four examined replies were still queued in a gateway that had transmitted no packet for
  120 s, and whose modem was empty. The cause is not isolated.
- Under a 1% duty cycle at 1,000/h on `meshcore` (seed 864), 96% of the messages were late, with 25 reports. The examined replies had waited 600 s.
