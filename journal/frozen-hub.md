# Messages that a gateway forwards to a frozen hub

**Problem.** A gateway keeps about five unanswered envelopes, and leaves a frozen federated hub after about 7 s. With `backbone_load/run.py` at 33 messages a second, the others waited for their senders' retry, so the p99 was 53 s against a target of 10 s.

**Tried, in 42b6b88f, and removed.** The gateway noted in a bit mask whose envelopes it had evicted since the hub's last byte. At the next hub, it told those handhelds to resend.

On real processes with the benchmark's instant radio, alternately, with `--coordinators 3 --hubs 3 --phase command:33:45 --drain 60 --event 15:stop:hub0`:

| Seed | p99 without | p99 with the notice |
| --- | --- | --- |
| 7301 | 53.0 s | 9.1 s, and 53 s for the slowest |
| 7302 | 53.0 s | 58.6 s |
| 7303 | 53.0 s | 57.6 s |

No message was lost. The two worse runs were not traced. The resends form a burst, which probably evicts itself while the coordinators are still moving.

It was also simulated with the real radio at 1 kbit/s, on seeds 7311-7316. Twelve short or nine long texts went to one gateway during the freeze, with and without the hub's keepalives.
The notice changed the time of the last proof in 2 of those 24 runs, by 7 and 8 s. Without it, those times were 18 to 198 s.

**Decision.** The limit stays. The benchmark gives each gateway 2.75 messages a second, which is over three times what its radio can carry in cells. At the district's 12,000 an hour, the p99 is [at most 8.3 s](command-cost.md#targets).

| Not built | Reason |
| --- | --- |
| Refusing packets on the radio while the hub is silent | Silence is known only after 2 s, in which the benchmark has already overflowed the copies. |
| Copies on flash | A new stored region, for a load that no radio offers. |
