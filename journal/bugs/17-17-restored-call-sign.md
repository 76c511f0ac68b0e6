# A restored tunnel published a withdrawn call sign (open on stock hubs)

**Found by:** the tester of clients and connectors, a model

**Symptom:** After an old gateway returned, the hub served the announce with the call sign again.

**Cause:** A tunnel restores its own, older announce.

**Fix:** The built-in hub serves the newer announce that the restoration displaced. On a stock hub, a gateway would have to fetch the hub's announce for each
handheld and request a new one. Its filter drops those announces, and that was not changed.

Another design was considered and not built: one more hop for announces with a call sign, because a tunnel does not displace a shorter path.
Link packets must have the hop count of the hub's announce, which a gateway would no longer know. It also fails while the newer path is absent.
The expected failure uses only raw connections to a stock hub, so no change to a node can make it pass.

Repairs after the restoration were then tried on a real hub of rns 0.9.3, with raw connections in place of the gateways:

| Packet after the restoration | The hub serves |
| --- | --- |
| The stored announce without the call sign, from either gateway | the call sign, because it has seen that announce |
| A later announce, from the new gateway | no call sign until the next restoration, after which it ignores that announce too |
| A later announce, from the old gateway | no call sign, also after the next restoration |

Each tunnel that once carried the call sign thus needs its own later announce, which only the handheld can sign. Nothing repairs it while the handheld is off, and the hub serves the call sign until the repair arrives.
The only prevention is never to restore such a tunnel, but a wiped gateway cannot know what its tunnel holds, and outsiders' replies after a restart depend on the restoration. No complete fix exists on a stock hub, so the partial one was not built.

**Test:** `tests/backbone/test_restored_announce.py`, an expected failure against rns 0.9.3. The finder's script passes on real processes.

**Cost:** None.
