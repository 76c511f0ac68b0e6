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
