# CalTopo never got the newest fix from a coordinator with a slow clock

- **Found by** the tester of the tools, a model, on real processes with a mock server. It came with the fix of `21-80-caltopo-older-fix-after-takeover.md`.
- **Symptom.** A handheld reported to the standby coordinator and then to `command`. The forwarding coordinator's clock was 2 minutes slow. CalTopo stayed at the first fix, and no status had an error.
- **Cause.** Each coordinator limits a fix's time to its own time of arrival, so the peer's announcement and the newer fix were dated by two clocks.
- **Fix.** The CalTopo feed announces and compares the order key that the sender gave the fix. The datagram's format is the same, and no release announces fixes for CalTopo. The tester's script passes.
- **Cost.** One query for each changed position. By the code, a sender that loses its database and sets its clock back starts with lower keys, so its fixes are skipped until an earlier announcement expires.
- **Test.** `test_shared_fix_is_forwarded_after_an_older_private_one_at_a_peer` in `tests/daemon/feeds/test_feed_failures.py`.
