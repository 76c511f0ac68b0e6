# Field model and benchmark

## Problem

Capacity had been measured only on links that never vary, and the failover benchmark asked the nodes which gateway
they used. It could therefore not compare two radio designs on the same messages.

## Choices

- **Shadowing is a hash of the seed, the pair and the period.** Drawing it from the medium's random stream would give each
  design, and each reference run, other fades, because the order of draws depends on the traffic. A generator for each
  pair would hold 2.5 KB and have to outlive `set_links`. Neither was built.
- **A slow modem occupies the channel for its extra time** (`extra_preamble_s`), as a long TXDELAY does. A silent delay
  before the frame is not modeled.
- **A router's handhelds come from the scenario's links.** Handhelds without another path are left out: they fail in both
  runs and would shrink the difference. The first five minutes have their own figure, because the other 25 would hide a
  slow failover.
- **Plain TNCs stand in for contention alone**, since that needs no switch inside the nodes. They also lack signal
  reports, so this reference may be weaker than contention with reports.

## Check of the scenarios

The cases must show the faults of the scheduled radio of 8c54041. Simulated, seeds 1 and 2:

| Case | Result |
| --- | --- |
| `one-way-link` | 34% and 39% on time |
| `slow-modem-cell` | 7% and 13% on time, against 84% and 99% on plain TNCs |
| `crowded-cell` | 43 and 42 of 120 proven in 25 minutes; 87 and 100 without fading |
| `position-backlog` | The text took 929 and 870 s, behind 109 and 106 positions. |

That radio collapses in a district with fading, so these ran with `--static --duration 600`, on seed 1 alone. The samples
show that each scenario provokes its fault, and are too small for more.

| Case | Messages/h | Result |
| --- | --- | --- |
| `gateway-death`, `relay-death` | 1,000 | 15 of 30 and 6 of 9 on time; all in the reference runs |
| `driven` | 1,000 | 19 of 44 on time |
| `callout`, `callout-plain` | 500, 1,000 | 29 of 34 and 58 of 72 on time; all in the reference runs |
| `boot-loop` | 1,000 | 1.6 times the control airtime; 3.9 times at the relay's neighbors |
| `uplink-loss` | 500 | 30 of 91 proven in 300 s with two uplinks, and 15 of 81 with none |
| `slow-modem` | 500 | 50 of 81 on time; 79 on plain TNCs |
