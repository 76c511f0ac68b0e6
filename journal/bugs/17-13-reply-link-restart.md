# A restart during a flood ended the reply link

**Found by.** The tester of clients and connectors, a model, on real processes with a stock client.

**Symptom.** After a restart of the gateway or the handheld, a contact's direct replies failed.

**Cause.** The handheld replaced the link only every 330 s, and kept its contacts and its evidence of the flood in memory.

**Fix.** A route change replaces the links at once. At its start, the handheld reads its contacts from the outbox, and the time of the last
flood from a counter.

That alone failed on real processes. The first reply waited about 40 s behind the flood's backlog, which `17-12-reply-burst.md` had doubled, and
the link was gone afterward, probably closed by the client's timeout. A link's fragments now overtake the flood, and the handheld replaces a
link that its peer closes.

**Test.** `tests/messaging/lxmf/test_link_lifetimes.py`: `test_reply_link_is_replaced_within_a_minute_of_a_restart`, simulated. Each fails
at f8f1a7b.

**Cost.** During a flood, a handshake for each contact at each route change.
