# TAK misses a newer fix from a coordinator with a slow clock (open)

- **Found by** a model that looked for the mistake of `21-87-caltopo-skips-newest-fix.md` elsewhere. It was shown in the simulator only.
- **Symptom.** After a private fix at a peer, a coordinator whose clock is 2 minutes slow omits that member's newer shared fix.
- **Cause.** The same comparison of two clocks' times. Here the omission ends with the announcement, after 150 s.
- **Not fixed.** Release 0.5.0 sends and expects a time in this datagram. It would take an order key for a time in the far future and omit every fix of that member. A fix needs a second announcement beside the first.
- **Test.** The expected failure of `test_shared_fix_is_forwarded_after_an_older_private_one_at_a_peer` in `tests/daemon/feeds/test_feed_failures.py`.
