# Restarts and failover in a whole district

All figures are simulated, one run per seed, on seeds used for tuning unless stated otherwise.

## Problem

Failover had been measured only in districts of a few nodes. With `benchmarks/failover.py` at `22837c2`, the handhelds of
a dead gateway had a median time to proof of 320-420 s for 10 minutes at 4,000/h, and 216 s in the next 5. With
`--faults` at 4,000/h, a restart of 5 s left a tree late for minutes.

## Causes, from frame logs

| Cause | Change |
| --- | --- |
| A restarted gateway stayed in its own timebase. A gateway that heard no relay lagged by one timestamp period, 0.64 s, for good. | Schedule messages carry the mesh time. |
| Its first beacon told the children that the schedule, or the uplink, had ended. | Any slot frame resumes the schedule, and beacons wait for the catch-up. |
| A solicited beacon waited for the channel, and gave a late time. | Under the schedule it skips carrier sense. |
| A relay sent a new parent over 1,000 bytes of surveys, in long frames and ahead of messages. | It sends paths, at 2 bytes for each handheld, and surveys on demand. |
| Idle handhelds attached by contention after each restart and each change of cost. | They spread over 8 minutes, and seldom change a working parent. |
| A relay needed five unanswered cycles and 180 s of silence, and noticed nothing without traffic. | It polls a silent parent, and leaves after 70 s. Overheard traffic triggers a probe. |
| Nodes moved to a dead neighbor, or below their dead parent. | Silent, failed and orphaned candidates cost more. |
| The first proof after a failover had no hub path, and the copy that repairs this expired after 30 s. In a region it was never sent. | It lasts as long as the sender's timeout, and follows a path response too. |

On 14 seeds with `--faults` at 4,000/h, the mean on-time share was 88.6% before, 90.8% with the first five changes in
their first form, and 91.4-92.2% in the last three versions. The changes were not measured apart.

On the unused seeds 331-345, the on-time share of messages from the affected handhelds rose from 59 to 73% at 1,000/h, and
from 29 to 35% at 4,000/h. For messages to them it rose from 58 to 79%, and from 39 to 45%.

## Wrong guesses

- Soliciting a parent after one unanswered cycle cost 4 points without faults: the answers broke slots.
- Penalizing only the nodes below a lost parent, and not the parent, kept moved handhelds away for over 900 s in 6 of 1,000
  fault schedules.
- Taking the timebase from the backbone first made things worse: the gateway then sent a beacon before it had an uplink.
- Attaching only through request slots made no clear difference in four comparisons.
- Protecting an unsurveyed relay from every relay that its tree hears raised seed 302 from 90.5 to 98.8%, but gave 94.6
  against 95.2% on the 14 tuning districts. It was not kept. Such a relay's survey can take 8 minutes over a weak link.

Not built: gateways announcing a dead peer by radio, and coordinators answering through the gateway that wrote to them,
which would need a second admission path.

## The bottleneck

The steps are serial: the relay's detection takes 40-100 s, a handheld's own 35-60 s, and the request for a new announce
another round trip. The remaining paths are then often three to five hops long, over links of 2-6 dB, which engages the
schedule even at 1,000/h.
