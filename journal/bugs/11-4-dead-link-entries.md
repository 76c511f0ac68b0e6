# Dead links made a gateway refuse a contact's reply

**Found by.** The tester of outsiders, a model, on real processes.

**Symptom.** The ninth session of one client could not open a link. Unanswered link requests filled the table for every handheld.

**Cause.** The handheld kept each abandoned link until it was stale, and closed a pending link without telling the gateway.

**Fix.** Closing a pending link releases the gateway's entry. A verified message closes its sender's earlier links. A handheld holds at most
seven accepted links, one fewer than the gateway allows it.

**Test.** `tests/messaging/lxmf/test_link_lifetimes.py`: `test_links_of_an_outsiders_earlier_sessions_are_released` and
`test_unanswered_link_requests_are_released`, simulated. Each fails at f8f1a7b.

**Cost.** One short packet for each link that is given up. Entries from before a handheld's restart still wait for their expiry.
