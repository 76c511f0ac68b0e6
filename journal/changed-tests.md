# Review of the tests that changed after f8f1a7b

A model that wrote none of these changes read each one that removes or alters a line of a test, a rig, the testbed or a benchmark.
The reviewer's own changes are in `bug-16-3-loosened-tests.md` and `bug-16-4-checker-excuses.md`.

## Not as strict

| Test | Change | Verdict |
| --- | --- | --- |
| `promises/test_stability.py`, bursts of emergencies | Three cases that passed became strict expected failures, including both of `sos-12` on 31 seeds. Two that failed now pass. | The bug is open (`bug-12-8-emergency-bursts.md`). The author's 60 further seeds neither show nor exclude a regression of a few seconds. |

## Limits that follow the cost of a fix

The old tests were right for the old product. The new ones bind the new value as tightly.

| Test | Change |
| --- | --- |
| `backbone/test_announce_pacing.py` | Two waits grow with the slot interval, from 1.34 to 1.8 s. A new test tries 100 phases of two hubs. |
| `gateway/test_outsider_replies.py` | A flood's first burst admits exactly 15 packets instead of 7, and a full queue has 4,600 bytes instead of 3,100. Later bursts and the guaranteed share are unchanged. |
| The same, a stranger's retries | The packets have 272 bytes instead of 96, because short packets of equal size now pass. |
| `gateway/test_capacity.py` | The flash holds exactly 1,937 announces instead of 2,535. |

## The old test was wrong, and the new one is as strict

| Test | What the old one required |
| --- | --- |
| `daemon/test_tracker.py`, three tests | That an undated fix is discarded, a private report goes to `command`, and a live fix is old if the clock is fast |
| `gateway/test_whitelist.py`, failed flash | That a member's message is refused. The new test, for outsiders, fails if the flash works. |
| `incident/test_field_work.py` | `delivered` for a member whose list lacks a teammate |
| `incident/test_alert_backup.py`, two tests | That the whitelist overwrites SOS copies. The new tests add a power loss. |
| `node/test_backup.py` | That a restore loses a newer position |
| `console/test_incident.py` | That a team is overdue just after its report arrived. `test_silent_team_is_counted_and_listed_first` now checks the badge and the order. |
| `backbone/test_hub_restart.py` | That no node gets a request for an unknown path |
| `promises/test_field_conditions.py`, a stopped gateway | A route that it did not force. The old form failed on 2 of 60 seeds, both while waiting for that route. The new one passed on all 60, with the same limits. |

## No assertion is weaker

| Files | Change |
| --- | --- |
| `provisioning/test_duplicates.py` | An expected failure now has to pass. |
| `node/test_backbone_endpoint.py`, `console/test_composing.py` | The test answers a new lookup, or also waits for the Send button. |
| `daemon/test_serial_modems.py` and the RNode stand-ins | The stand-ins answer the state query. One test postpones it to keep its exact list of commands. |
| `messaging/lxmf/test_changing_peers.py` | An emergency has 5 s instead of 20 s. The stamp generator is a stub, and the test checks the cost that it gets. |
| `daemon/test_announce_backlog.py` | The receive window now follows the throughput, so the test supplies one. Its bounds are unchanged. |
| `gateway/test_paths.py`, `incident/test_replication.py`, `messaging/store/test_deferred_check.py`, `radio/test_link_layer.py` | They follow an internal interface. |
| `upgrade/test_release_directories.py`, `messaging/test_order_recovery.py`, `incident/test_shared_views.py` | They have more cases. |
| `support/gateway_rig.py`, `support/hubs.py`, `support/inboxes.py`, `testbed/sim/authority.py` | They have new parameters or follow an internal interface. |

## Changes after 5c3f3af

A model that wrote none of these changes read the diff of the tests, the testbed and the documents.

| Test | Verdict |
| --- | --- |
| `messaging/delivery/test_absent_recipients.py` | Not as strict: an expected failure without a gateway became a test with one. The old case still fails, also in the simulator, so the reviewer restored it as `group_message_without_an_uplink`. |
| `daemon/test_feed_failures.py`, TAK | Not as strict: the case of 1,500 s passed, and is now part of an expected failure. A feed without input raises an ended SOS after 1 minute instead of 29. That is the cost of repeating live events every minute again. |
| The checker's `backbone_down` | Not as strict, by reading and not by a run. An unanswered probe is sound evidence, but `monitor_hub` also excused a gateway that had failed over and only probed the frozen hub. It now counts only a connection with a tunnel; that correction has a test, but no second review. |
| `incident/test_second_copy.py` | A removed test required the bug, a success without a second copy. The new one bounds the response at 60 s with the peer off. |
| `daemon/test_feed_failures.py`, CalTopo | The server's stand-in now has a `Date` header. The old assertion remains, with three more cases. |
| `daemon/test_uplink.py`, `backbone/test_stock_cluster.py`, `messaging/test_order_recovery.py` | Stricter |
| `daemon/test_api_access.py`, three waits in `console/`, `messaging/store/test_row_damage.py`, `testbed/test_planted_faults.py` | As strict. They reserve a port, wait for the placeholder, or follow an internal interface. |

Every other test that lost its expected failure keeps its assertion. The ten new expected failures are strict, and with `--runxfail` each fails on the bug's assertion.

These statements in the documents became weaker:

| Weaker than | Statement |
| --- | --- |
| f8f1a7b and 5c3f3af | A membership request returns once the update is applied, even if it is not stored. |
| Both | A revoked author's order fails within seconds instead of at once. An expired one can stay pending for 42 s after a start, or 10 minutes with an unverifiable proof. |
| Both, in wording only | SOS repetitions and outsiders' first proofs now state the exceptions that other pages already had. |
| 5c3f3af | A gateway with failed flash refuses emergencies to outsiders. A response has no limit of 12 s. Roster chunks get 40% of a duty cycle instead of half. |
