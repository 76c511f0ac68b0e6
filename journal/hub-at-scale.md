# The hub and the member channel in a region

Three faults appeared only with a public backbone or a region. Each figure is from one run of the product's own classes in one process, not from real processes.

## A full path table

**Problem.** At 300 new announces a second, the table of 200,000 paths is full after 11 minutes. It evicted the path that was installed first, which is a member's. Tunnels had the opposite fault: a full table refused every new path.

The invariant is that one client cannot displace another's entries. The hub already kept it for links and reverse entries, so paths, tunnels and a federation's copies now use the same function.

| Option | Result |
| --- | --- |
| Evict the least recently used | Not built. An idle handheld must stay reachable for hours, and its path is as unused as the flood's. |
| Never evict a used path | Rejected. A flood that sends one packet to each of its own paths then fills the table for good. |
| Fair between tunnels | Built first, and wrong: one connection can open a tunnel for each path, and a gateway is then the largest owner. |
| **Fair between connections, unused paths first; use protects at most half of the table** | After 500,000 paths from one client, 600 of 600 idle paths of another remained, against 0 of 600. |

The cost is a scan of 0.5 s for each 100,000 evicted paths, against 0.3 s for the slowest insertion before. A federated hub does not know its peer's connections, so there the owner is still the tunnel.

## Announces on a slow uplink

**Problem.** A hub sends every announce to every client. That is 10 GB a day at each gateway, which drops all of them. On 64 kbit/s, the median time to proof was 8 s with the built-in hub.

| Option | Result |
| --- | --- |
| A setting on the hub or the node | Rejected: nobody wants the other value. |
| No rebroadcasts to ridgemesh nodes | Rejected: a path request for an address that announces later would need to be repeated, and a session uses its own announce's echo as a probe. |
| **Only the addresses that the connection has announced or requested** | No message changes. The filter's rule moves one hop upstream. |

This helps only if the district's hub is the built-in one, so that hub can now connect to a public hub. Three details mattered:

- Ingress control must not apply to that connection. The public hub always exceeds it, and its path responses would be held with the rest.
- Members' announces go up at one a second, because together they would trip the public hub's limit.
- A forwarded path request keeps its tag. With a new tag, two hubs that name each other would pass one request around for ever.

That queue is not fair between clients, which a review found and which is still open.

The benchmarks still send their 300 announces a second to every gateway, because their load bypasses the hub.

## Replay windows

**Problem.** A gateway had 33 windows, and a region has 319 other senders. A sender without a window costs a challenge and a round trip.

| Option | Result |
| --- | --- |
| 320 windows in the arena | Rejected: 5.2 KB more, which the whitelist of 2,000 addresses does not leave. |
| Smaller windows | Not built: the session id and the counter alone have 8 of the 18 bytes. |
| **300 more in unused rows of the remote table** | With 250 senders in random order, 0 of 2,000 packets were challenged, against 1,725. |

The first 33 stay in the arena, so a full whitelist costs a district nothing. A key is in only one of the two caches, because an outdated copy of a window would admit replays.
