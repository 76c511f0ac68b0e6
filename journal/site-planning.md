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

## The method as built

`--link-budget-db` is the transmit power plus both antenna gains, minus the receiver's sensitivity. Its default of 146 stands for 14 dBm and -132 dBm.
A link's margin is that budget minus the free-space loss, `--handheld-loss-db` at each handheld, and the diffraction loss of one equivalent knife edge on an earth of 4/3 radius, plus about 10 dB on an
obstructed path. The scenario has every link above 0 dB. Areas without elevations obstruct no link.

| Part of the page | Definition |
| --- | --- |
| Coverage | The cells, on a grid of 30,000, where a handheld has a route to a gateway with 6 dB on every link |
| Weak links | The links below 12 dB on each relay's cheapest route |
| Best next relay sites | The highest point of each of 144 blocks, with a 10 m antenna and 8 dB to a connected site. The best connects the most radios, and then the most area. |
| Best next gateway sites | The relays that connect the most handhelds, and then best balance the hops among the gateways |
