# Tree routing

## Loop avoidance

Cost alone counts to infinity when the last uplink fails, and sequence numbers from the root need either
frequent beacons or a disk. Beacons therefore list the ancestors. On seeds 1-5 of the default district the
minimum-ETX path of 85-99% of handhelds has at most two hops, so the list costs 0-4 bytes.

## Who repairs downward routes

A relay that changes parent could report its whole table at 2 bytes a handheld. That table includes
handhelds that have since left, whose routes it would take over until they next transmit. Timestamps would
order the reports at 1,216 more bytes per relay, but not across gateways with different timebases. Instead
the relay changes its route epoch and each handheld attaches again by itself: a 14-byte frame each, and
always true.

## Where packets between handhelds turn

The plan was the first common relay. A relay in the middle of a tree learns neither of moves nor of failed
deliveries, so an obsolete route there would swallow packets for ever. Removing routes on failure is worse:
congestion would make idle handhelds unreachable. Packets turn at the recipient's own parent, while
deliveries succeed, or at the root.
