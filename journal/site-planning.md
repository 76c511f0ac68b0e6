# Site planning and the next uplink

## Problem

Users had to type every link margin into JSON, and `capacity` took only generated districts.

## Propagation

The generator's model has three fixed margins at 1 km, for the three pairs of mast heights, so it cannot use a real antenna height, frequency or
transmit power. `plan` uses free-space loss and the Bullington construction instead. It has no loop over obstacles, so NumPy evaluates
1.2 million paths for the coverage of 40 sites; the whole command takes 17 s. A terrain model such as Longley-Rice would need a compiled
dependency, and without measurements we could not show that it is better. The formulas were written from memory of the literature and are tested
only against the closed forms for free space and one knife edge.

Planned districts therefore differ from generated ones: two summits in sight of each other have a link over 30 km, where the generator has none beyond 12 km.

The first page marked 17 of 40 sites as single points of failure, because any randomly placed handheld counted. Only listed radios and 5% of the
covered area count now.

## The next uplink

A capacity search for each of 28 relays would take 28 times as long. `capacity` ranks the relays by the balance of hop counts, and simulates
the first three. Each starts one resolution step above the best so far, so a loser costs one run. The maximum of three noisy searches is biased
upward, and a relay outside the first three is never tried; `--uplink-candidates` widens the search.
