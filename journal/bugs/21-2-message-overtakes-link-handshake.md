# 21.2: a direct message overtook its link's handshake, and a stock client ignored it

**Found by** the developer of the network, a model, in 1 of 96 repeated runs of the test of [21.1](21-1-checker-demands-stranger-link-control.md), on real processes.

**How it showed.** A handheld's direct text to a stock client was still pending after 120 s. As an emergency, such a text was still pending then in 4 of 4 runs.

**Cause.** A stock client ignores what a link carries before the initiator's round-trip packet. If that packet's frame was lost, the message could pass it during the backoff, and then waited for the outbox's timeout.
An emergency passed it by its priority, on each new link. The simulated outsider accepts either order, so no test showed this.

**Fix.** A handheld or relay sends a link's message or identification, or its first fragment, only once the next hop has that link's round-trip packet. On a link that an emergency requested, the round-trip packet is an emergency too.
Without the second part, the pause of routine packets held it back, and an emergency behind one relay took 51 s instead of 39 s.

**Cost.** These are simulated direct texts to a ridgemesh outsider, 30 seeds a row, with the first version of the fix, which held the last fragment ([21.3](21-3-emergency-waits-for-another-link.md)). Other traffic is not affected.

| Relays, loss, priority | Wrong order before | After | Median time to arrival before | After |
| --- | --- | --- | --- | --- |
| 1, none, routine | 0 | 0 | 21.9 s | 21.9 s |
| 1, 20%, routine | 1 | 0 | 50.0 s | 51.9 s |
| 2, 20%, routine | 3 | 0 | 70.4 s | 74.9 s |
| 0, none, emergency | 30 | 0 | 25.5 s | 26.9 s |
| 1, none, emergency | 30 | 0 | 34.4 s | 38.5 s |
| 2, 20%, emergency | 29 | 0 | 62.9 s | 75.0 s |

A relay of an earlier release can still reorder the two packets, and so can a change of route between them. The outbox's retry then repairs it.

**Test.** `tests/messaging/lxmf/test_link_order.py`, simulated. Four of its five cases fail without the fix. On real processes, the stock client proved the emergency in 4 of 4 runs afterward.
With 10% loss on each radio link, the CI test failed in 5 of 24 runs before 21.1 and this fix, three and two from these causes. It failed in 1 of 24 afterward, when two links in a row were too slow for its 120 s.
