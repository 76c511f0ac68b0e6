# A revocation had not reached 20 nodes after the load had ended

**Found by** the tester of the clients' record, a model, in one run of its history check on real processes.

**Attempt.** The fixer of the console, a model, repeated the check at ebaf76d with four seeds: 32 processes, 1 kbit/s, 540 s of load and faults, eight additions, a revocation, and 330 s without load. The check's note recurred each time, for 15 to 23 nodes.

**Cause.** The check counts a revocation as arrived once a node has its roster number. The sixteen updates for the additions precede it, and cross a loaded relay slowly, which is a known issue. The new key, which comes with the revocation, [overtakes them](19-60-handheld-hides-key-from-relay.md).

| Seed and modem | Members with the key after 11 minutes | Seconds to each relay |
| --- | --- | --- |
| 3, RNode | 29 of 31 | 41, 356, 581 |
| 4, plain TNC | 31 of 31 | 20, 50, 365 |
| 6, KISS over TCP | 31 of 31 | 28, 29, 59 |
| 10, plain TNC | 31 of 31 | 24, 24, 235 |

With seed 3, the gateway of the relay that took 356 s was wiped, cut off and restored until 317 s. The slowest relay was congested, and the two handhelds without the key were in its cell.
With seed 4, the slowest relay had no fault of its own, and was little congested. [Bug 19.64](19-64-lost-early-requests.md) is the likely cause of its 365 s.

**Fix.** That of bug 19.64, after these runs. The guide's "about 5 minutes" for relays was exceeded in two runs, with overload and faults.
