# CalTopo got an older fix after a takeover

- **Found by** a model, as a lead from reading the code, and then shown on real processes with a mock server.
- **Symptom.** A handheld reported to `command`, and then privately to the coordinator that forwarded the log. That coordinator died. The other one sent the first fix again, and CalTopo, whose reports carry no time, got the latitudes 46.5, 46.6 and 46.5.
- **Cause.** Only the TAK feed told its peers of a private fix that it had forwarded (`14-3-feed-faults.md`).
- **Fix.** The CalTopo feed does so too, and a peer skips its older fix for good, because the announcement expires after 150 s and a fix is fresh for 180 s. The same run then gives 46.5 and 46.6.
- **Cost.** One datagram to each peer for each private fix. For 150 s after it, a coordinator whose clock is slower than that peer's can skip a newer fix of that member, as for TAK. `21-87-caltopo-skips-newest-fix.md` removes that cost.
- **Limit.** A coordinator that was off or cut off at the time of that datagram can still send its older fix, while that is under 180 s old (`21-89-standby-forgets-private-fix.md`).
- **Test.** `test_caltopo_gets_no_older_fix_after_a_takeover` in `tests/daemon/feeds/test_feed_failures.py`.
