# Capacity on 15 unseen districts

**Problem.** The first reports on cells had three to ten seeds each, and suggested that most districts carry 12,000 messages an hour. The README briefly said so. These 15 seeds, which nobody had run, show that it was wrong.

All runs are simulated, with `--field`, the radio model's modem, the full backbone load and 1,800 measured seconds. None broke a promise. Commits d6b62f8c and b1bab1a ran alternately, five seeds at a time.
The runs on one frequency send to named coordinators, because 0.6.0 cannot generate `--command`. Those on eight use `--command --plan-cells --warmup 1500`, and two coordinators unless they have the stream log, which has 20.

| Percent on time | One, 4,000/h, d6b62f8c | One, 4,000/h | Eight, 10,000/h | Eight, 12,000/h | The same, stream log | Eight, 14,000/h |
| --- | --- | --- | --- | --- | --- | --- |
| 5001 | 99.23 | 96.21 | 96.37 | 89.16 | 90.23 | 87.31 |
| 5002 | 98.67 | 98.72 | 99.59 | 99.35 | 99.15 | 95.33 |
| 5003 | 99.85 | 99.75 | 99.43 | 98.92 | 95.78 | 96.16 |
| 5004 | 82.04 | 79.38 | 97.08 | 81.67 | 76.85 | 77.75 |
| 5005 | 99.34 | 99.70 | 99.58 | 99.57 | 99.57 | 98.81 |
| 5006 | 86.92 | 91.76 | 99.08 | 95.21 | 92.09 | 75.99 |
| 5007 | 99.03 | 99.12 | 98.55 | 95.15 | 95.91 | 91.56 |
| 5008 | 90.56 | 88.02 | 83.42 | 77.14 | 82.98 | 68.67 |
| 5009 | 99.34 | 99.53 | 99.18 | 98.74 | 98.78 | 89.38 |
| 5010 | 98.76 | 99.60 | 99.45 | 95.56 | 99.35 | 97.32 |
| 5011 | 99.33 | 99.28 | 99.31 | 98.57 | 99.14 | 96.46 |
| 5012 | 96.83 | 93.81 | 97.18 | 82.83 | 82.19 | 79.02 |
| 5013 | 99.45 | 99.26 | 99.59 | 95.70 | 98.54 | 72.00 |
| 5014 | 99.21 | 98.96 | 99.63 | 99.24 | 99.58 | 92.27 |
| 5015 | 95.90 | 90.92 | 99.25 | 93.62 | 99.67 | 86.10 |
| At 99% | 8 | 7 | 10 | 3 | 6 | 0 |
| Median | 99.03 | 98.96 | 99.25 | 95.56 | 98.54 | 89.38 |

- **Cells carry about 10,000/h in the median district.** Lower loads were not run, so the worst district's capacity is unknown.
- **Hard terrain stays hard.** The four worst at 10,000/h (5001, 5004, 5008 and 5012) also miss on one frequency, so a few links or branches probably limit both. That was not traced.
- **The start of cells may count.** Traffic began at 750 s, cells need about 250 s, and the measurement began at 1,500 s. The earlier runs had a given plan, or 150 s more to drain that backlog. These runs do not separate the two causes.
- **One run near the limit says little.** Two runs of a district at 12,000/h differ by up to 6 points, in either direction.
- **One frequency may have become slightly worse.** The paired difference is -0.7 points, with a standard error of 0.6. Five districts lost 2.5 to 5 points, and one gained 5. Sequence numbers and admission control were not measured apart.

Seeds 5001-5015 are no longer unseen once anything is tuned on them. The next step is the breakdown of 5004 and 5008, with a given and with a learned plan.

## With the standby plan and the new scheduler

Seeds 5021-5035, once each at a34e964e, with 20 coordinators, the full backbone load, 1,200 s of warm-up and 1,800 measured seconds. Custody was off. The runs on one frequency send to named coordinators.

| Percent on time | One, 4,000/h, d6b62f8c | One, 4,000/h | Eight, 10,000/h | Eight, 12,000/h | Eight, 14,000/h |
| --- | --- | --- | --- | --- | --- |
| 5021 | 99.81 | 99.81 | 99.79 | 99.66 | 99.45 |
| 5022 | 98.61 | 98.87 | 99.62 | 99.43 | 99.02 |
| 5023 | 99.85 | 99.34 | 99.71 | 99.74 | 99.57 |
| 5024 | 99.70 | 99.59 | 99.74 | 99.13 | 98.61 |
| 5025 | 99.60 | 99.65 | 99.52 | 98.99 | 97.86 |
| 5026 | 93.68 | 97.23 | 98.64 | 98.93 | 98.22 |
| 5027 | 98.79 | 99.80 | 99.63 | 99.62 | 97.40 |
| 5028 | 99.69 | 99.59 | 96.52 | 90.50 | 90.63 |
| 5029 | 99.42 | 99.47 | 99.69 | 99.74 | 99.59 |
| 5030 | 80.27 | 84.35 | 99.37 | 97.54 | 90.37 |
| 5031 | 99.44 | 99.39 | 99.51 | 99.48 | 94.42 |
| 5032 | 98.27 | 98.31 | 99.24 | 99.37 | 98.11 |
| 5033 | 99.45 | 99.25 | 99.67 | 99.84 | 99.59 |
| 5034 | 99.65 | 99.90 | 99.80 | 99.77 | 99.64 |
| 5035 | 99.17 | 99.51 | 99.84 | 99.25 | 99.90 |
| At 99% | 10 | 11 | 13 | 11 | 7 |
| Median | 99.44 | 99.47 | 99.63 | 99.43 | 98.61 |

Seeds 5025, 5026, 5028 and 5030 had 99.77, 99.75, 99.74 and 99.70% at 7,000/h, and 99.81, 99.56, 98.50 and 99.74% at 8,500/h. Seed 5026 broke P5 at 12,000/h: gateway09 dropped a reply for handheld426 at 2,297 s. A rerun repeated that, and it was not traced.

- **These districts are easier than 5001-5015.** Release 0.6.0 passes in ten of them against eight, and a shorter run of the same design passed in only six of 5001-5015 at 12,000/h. Two sets of 15 thus disagree on whether the median reaches it.
- **The gain comes from the start of cells.** [Paired runs](cell-scheduler.md) show none from the new scheduler, and possibly a loss.
- Seed 5028 is healthy on one frequency and the worst on eight, which suggests a bad plan. That was not traced.

One region was simulated at e00e70a8: seed 3777, 400 relays, 6,000 handhelds, 20 coordinators and a light backbone load, at 100,000/h for five measured minutes. It had 93.7% on time and no violation, and took 36 CPU minutes.

## Seeds 5037 to 5051, before and after deadlines in cells

Each simulated case ran once at 1be90428 and at 0186c7c0, side by side, with `--field --command --warmup 1200 --duration 900 --drain 130`, 20 coordinators and the full backbone load. The seeds tuned nothing.
**The 900 measured seconds are half of what a capacity needs.** The commits differ in contention, the planner and [the scheduler](cell-deadlines.md). Figures are the percent on time.

| Seed | One frequency, 4,000/h: before | After | Eight, 12,000/h: before | After | Eight, 14,000/h: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 5037 | 99.40 | 99.90 | 99.79 | 99.86 | 99.94 | 99.85 |
| 5038 | 99.89 | 99.89 | 99.57 | 99.57 | 99.09 | 97.98 |
| 5039 | 99.70 | 99.49 | 99.93 | 99.77 | 99.57 | 99.02 |
| 5040 | 86.11 | 81.19 | 87.54 | 92.00 | 82.87 | 85.05 |
| 5041 | 94.00 | 97.87 | 95.16 | 97.81 | 94.90 | 94.78 |
| 5042 | 97.96 | 97.45 | 76.20 | 92.95 | 73.60 | 75.49 |
| 5043 | 100.00 | 99.80 | 99.70 | 99.70 | 99.71 | 99.71 |
| 5044 | 99.60 | 99.30 | 99.38 | 98.98 | 99.00 | 99.54 |
| 5045 | 87.04 | 91.64 | 97.89 | 98.10 | 93.62 | 92.16 |
| 5046 | 90.31 | 92.19 | 99.83 | 99.69 | 99.50 | 99.53 |
| 5047 | 99.90 | 99.79 | 99.80 | 99.67 | 99.60 | 99.58 |
| 5048 | 95.45 | 90.57 | 98.30 | 99.37 | 98.24 | 98.33 |
| 5049 | 97.78 | 98.48 | 99.90 | 99.90 | 99.83 | 99.74 |
| 5050 | 99.80 | 99.70 | 99.79 | 99.31 | 99.82 | 99.32 |
| 5051 | 99.90 | 100.00 | 99.34 | 99.77 | 98.32 | 98.69 |
| **At 99%** | **8** | **8** | **10** | **10** | **9** | **8** |
| Median | 99.40 | 99.30 | 99.57 | 99.57 | 99.09 | 99.02 |
| Mean | 96.46 | 96.48 | 96.81 | 98.43 | 95.84 | 95.92 |
| Median time to proof, s | 5 | 6 | 22 | 23 | 25 | 26 |
| Emergencies over 60 s; 120 s | 0; 0 of 110 | 0; 0 of 110 | 11; 0 of 341 | 6; 1 of 341 | 11; 2 of 391 | 16; 2 of 391 |
| Violations | 0 | 0 | 0 | 0 | 1 (P5, 5051) | 0 |

**No more districts pass than before.** At 12,000/h the failing districts lose fewer messages, and emergencies are quicker. At 14,000/h nothing improved, and more emergencies took over 60 s.
The gain on the tuning seeds at 15,000/h thus did not carry over to these districts, whose failures were not traced.

Commit e8b68f97 then ran the same seeds once each for the whole 1,800 s at 10,000/h, with no violation:

| Seed | 5037 | 5038 | 5039 | 5040 | 5041 | 5042 | 5043 | 5044 | 5045 | 5046 | 5047 | 5048 | 5049 | 5050 | 5051 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Percent on time | 99.89 | 99.72 | 99.86 | 97.76 | 99.20 | 98.81 | 99.76 | 99.38 | 99.24 | 99.59 | 99.76 | 99.68 | 99.82 | 99.65 | 99.84 |

Seeds 5040 and 5042 had 99.59% and 99.53% at 8,500/h, and 99.20% and 99.34% at 7,000/h. At 12,000/h, seed 5026 no longer broke P5 and had 98.06%, and the tuning seed 5028 had 98.95%.
