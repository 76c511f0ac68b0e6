# The baseline

The baseline is commit `9cc69d4611d0883f75d22f8690d6a5d0aa6988ec`: the whole product with contention
(CSMA, per-hop acknowledgements, backoff and back-pressure) as its only channel access. Later versions are
measured against it. All runs have the default district and the full backbone load with its bursts.

## Simulated, 1,000 messages an hour

| Seed | On time | Messages | Median time to proof | Violations | Run time, one core of a busy machine |
| --- | --- | --- | --- | --- | --- |
| 1 | 99.9% | 1,016 | 4.1 s | 0 | 109 s |
| 2 | 99.9% | 1,026 | 4.0 s | 0 | 87 s |
| 3 | 100% | 1,018 | 4.1 s | 0 | 99 s |

Peak state was 63,719 of 65,536 bytes.

## Real processes

`ridgemesh scenario --seed 1 --load 1000 --duration 660 --drain 130`, 183 measured messages:

| | On time | Time to proof: p50, p99 | Violations |
| --- | --- | --- | --- |
| `sim` | 99.5% | 3.9 s, 50 s | 0 |
| `cluster`, 661 processes of at most 12.8 MB proportional set size | 100% | 3.9 s, 41 s | 0 |

## Capacity

`ridgemesh capacity --seeds 21,22,23,24,25 --start-load 1500 --resolution 0.11`, simulated: 1,500, 54, 904,
1,837 and 1,500 messages an hour. The median is **1,500** and the worst is 54. On seed 22 the power-on had not
settled when the measurement began; [later changes](radio-routing.md) fixed that.

Two fault tests fail at that commit: failover from a paused gateway within 120 s, and the airtime of junk for a
handheld that is off. The next commits fixed both.

## Back-pressure

An earlier candidate, `2f315c0`, also passed seeds 1 and 3, but had 74, 93 and 87% on time on seeds 11, 12 and
13, and missed 99% on two of them at 50 messages an hour. Its control traffic sustained itself wherever many
handhelds joined behind one weak link. Relays then began to advertise a congestion level, to which handhelds
defer; a frame got one next hop only; and a forced change of parent was held for 10 minutes. On time at
1,000/h, over 10 measured minutes:

| Queued bytes for each level | Backoff growth | Seed 2 | 11 | 12 | 13 |
| --- | --- | --- | --- | --- | --- |
| 300 | 1.5 | 95% | 83% | 100% | 78% |
| 300 | 2 | 99.5% | 83% | 100% | 94% |
| 170 (chosen) | 2 | 100% | 88% | 100% | 96% |
