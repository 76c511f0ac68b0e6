# The scheduler of saturated cells

**Problem.** With a given plan, the late messages of a district at 12,000 to 14,000 an hour are nearly all at a few saturated relays, or behind a weak link.
All figures here are simulated, with `--field --command`, eight frequencies, a given plan, two coordinators and almost no backbone load.

`benchmarks/cell_trees.py` simulates the busiest tree of eight hard districts alone, which costs 35 CPU seconds instead of 230.
