# Review of the tests that changed after f8f1a7b

A model that wrote none of these changes read each one that removes or alters a line of a test, a rig, the testbed or a benchmark.
The reviewer's own changes are in `bugs/16-3-loosened-tests.md` and `bugs/16-4-checker-excuses.md`.

## Not as strict

| Test | Change | Verdict |
| --- | --- | --- |
| `promises/test_stability.py`, bursts of emergencies | Three cases that passed became strict expected failures, including both of `sos-12` on 31 seeds. Two that failed now pass. | The bug is open (`bugs/12-8-emergency-bursts.md`). The author's 60 further seeds neither show nor exclude a regression of a few seconds. |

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

## Changes after eb9421f

A model that wrote none of these changes read the diff of the tests, the testbed and the documents. It also ran the replaced tests of the simulator and the rigs on 0.5.0, and their replacements on 0.4.0.
No limit, seed or workload of a benchmark or of CI changed, and no case that passed at eb9421f became an expected failure.

| Test | Verdict |
| --- | --- |
| `gateway/test_wiped_nodes.py` | Not as strict. The rig's stub cannot look up its own announce, so the move to the simulator is right. But the old test required the hub's path after 600 s, and the new one gave an outsider's retries 60 s more. The reviewer restored that assertion, which passes. |
| `incident/test_second_copy.py`, a peer that is off | A limit grew from 10 to 35 s, which is the cost of a fix. A peer that was off can return on a slow uplink, so the old limit required a confirmation without its copy. The new test adds that case, which fails with 0.4.0. |
| `gateway/test_outsider_replies.py`, two tests | As strict. The 4,600 queued bytes are now outsiders' own, because members' bytes no longer limit replies. The counts are unchanged. |
| `messaging/delivery/test_absent_recipients.py` and `incident/test_sos_ends.py`, one expected failure each | As strict. Both moved to the simulator, and still fail in `MemberNetwork`, which drops the broadcasts that the fixes use. They keep their 300 and 1,800 s, and all nine new cases fail with 0.4.0. |
| `console/test_concurrent_use.py`, the timeout of an order | As strict. It counted the timers of a mechanism that is gone. `test_second_copy_wait.py` withholds a node's confirmation for the same 40 s. |
| `console/test_unconfirmed_text.py` | As strict. The exact value now has the line break that was typed. |
| `provisioning/test_unsaved_revocation.py` | As strict. The expected failure keeps its body under a narrower name. |
| The checker's P3 | Stricter: it also counts items. The measurement skips the reader of `announces.bin`, which holds no data, as it skips the flash. |
| `gateway/test_outsider_limits.py`, `gateway/test_outsider_paths.py`, `incident/test_equal_views.py`, `incident/test_shared_views.py`, `node/test_backup_faults.py`, `provisioning/test_large_updates.py`, `radio/test_duty_cycle.py`, `testbed/test_state_checker.py`, `upgrade/` | They keep every old case, and have more. |
| `daemon/test_feeds.py`, `daemon/test_feed_failures.py`, a draft in `console/test_concurrent_use.py`, `provisioning/test_distribution.py`, `radio/test_link_layer.py`, `support/` | No assertion is weaker. They isolate a test's hub, wait for a confirmation, or follow an internal interface. |

Three fixes were undone before the release, because a tester showed that they caused other bugs. Their tests are newer than eb9421f.

| Test | Verdict |
| --- | --- |
| `incident/test_sos_ends.py`, two tests of an automatic closure | Not as strict: three cases gained a call of `close_alert`, and only one kept its old form as an expected failure. The reviewer restored the other two, which fail. All are named `nobody_closes_it_again`. |
| `incident/test_restored_sos.py` | Two passing cases became expected failures, and the bug is open again. The assertion accepted any state but `open`; the reviewer made it require an ended one. |
| `incident/test_timeline.py`, a second archive | It required a refusal, which could keep a coordinator from ever writing the complete record. It now requires the output to say that the positions are missing. |

The checker's `congested` did not change, but the promise became stricter. It still excuses a refusal at 4,500 bytes of all packets, because the status does not list outsiders' bytes.
Only `test_contact_s_replies_use_the_whole_radio_queue` tests that members' bytes do not count.

Three earlier changes had no review:

| Commit | Verdict |
| --- | --- |
| db06dfb, the checker's `backbone_down` | Stricter. Only a connection that has opened a tunnel is excused, and a probe opens none. Its test fails without that condition. |
| a035dd5, a lock in the stock peer | As strict. lxmf 0.6.2 never sets the flag that guards `process_outbound`, so two threads can run it. The lock changes no packet, timeout or assertion. |
| eb9421f, the expected failure `joins_another_tree` | Sound, although it did not name the exception. With 0.4.0 both cases fail on the 120 s for a delivery. They now pass with the same body. |

Every expected failure is strict. With `--runxfail`, each one outside `test_stability.py`, which is unchanged, failed on its bug's assertion in two runs with different hash seeds.
One would have outlasted a fix: the tenth reply of `only_copy_of_a_reply` counted as a flood, also in 0.4.0. With the reviewer's nine replies it passes with 0.4.0 and fails at the seventh, so it shows a regression.
Seed 6004 of `one_percent_can_transmit` gave a long wait as its reason, as in 0.4.0. The reviewer saw that it now reports a reply as lost in a handover. That is [a false report of the checker](bugs/19-20-contact-s-retries-stop-members.md), which the reason now states.

These statements in the documents became weaker:

| Weaker than | Statement |
| --- | --- |
| f8f1a7b and eb9421f | P5: outsiders' replies no longer go ahead of handhelds' messages for 45 s in every 120 s. |
| Both | P5: a contact's reply with the size of an unproven one can be 35 s late, or be lost if it is sent only once. The filter for retries used to exempt contacts. |
| Both | A coordinator that hears no peer withholds responses and proofs for 32 to 64 s after each connection, and its feeds for up to 45 s after a start. |
| Both | An expired order can stay pending for 64 s while the uplink keeps reconnecting. eb9421f said 42 s. |
| Both | A gateway with many links has handhelds close one that has been idle for 30 s. A deferred public call sign can take 6 hours. |
| Both | A gateway shows `no_modem` only while it still hears a node that does not acknowledge. The console ignores a click for 0.8 s after an alert has moved. |
| Both | Under a duty cycle below 10%, a gateway ignores routine path requests while its replies need over 80 s. |
| Both, for behavior that was already so | A replayed tunnel packet diverts a node's packets. A second archive lacks the first one's positions. A silent TAK failure starts the handover only at the next event. The other hub knows a handheld only during its lease. |

The other differences from f8f1a7b are in the previous section. A membership request again returns only once the update is stored.
The reviewer removed the guide's limit of 42 revocations, and corrected five statements that disagreed with the code, another page or a known issue.

Another model reviewed the rig changes of 19.110 and 19.111, and found both as strict. The chained-hub test no longer makes an incidental path request, which its file's other tests still make.

## Changes after b299ed3

A model that wrote none of these changes reviewed each removed or altered line of the tests, the testbed, the benchmarks and `.ci/run`. It found no test that is less strict.

| Commit | Change | Verdict |
| --- | --- | --- |
| 874ffc3, d783e90 | More tests are `slow`, and the stability and cluster tests run beside other steps. | As strict. The three slow steps together collect the same 3,290 tests as a single one. A background step records its failure in the same file, which is read after all steps have ended. |
| 6f41e9f | The checker's `congested` | Stricter: members' packets no longer count toward the 4,500 bytes. A refusal beyond an airtime limit no longer needs a queue that is not empty, but a status lists no other refusal. |
| 6f41e9f | Only the member channel hands a reply on. | Sound. It removes an excuse for a real drop, and a false report, and each has a test. Seed 6004 of `one_percent_can_transmit` passes unchanged. The long wait itself has a new expected failure. |
| f45aaee | The planted fault `drop_packets_for` spares announces. | As strict. With the earlier fault, the corrected checker reports a dropped path response in the two cases that expect no report. The cases that expect a report still get it. |
| 36c27fb | Three hub tests sign a second tunnel packet. | As strict. The same bytes are now a replay, and the assertions are unchanged. |
| 7c601eb | `entry_that_cannot_be_applied` counts 3 entries. | As strict. The count is exact, and includes the new entry for the reception time. |
| 01f90aa | `nobody_closes_it_again` counts one closure, and another test waits for a renamed timer. | As strict. The states are unchanged, and the count now forbids a closure that no person made. |
| 54a213e | The expected failure `altered_while_the_node_runs` moved from an outsider's name to a counter. | Sound. The first case passes as its own test, which requires that the altered row is not returned. |
| 983bf88 | `create_contact` is split in two. | The steps are the same. |
| e794de6 | Two new tests of the handover changed with its rules. | Sound. Messages over 72 hours old are not sent, which has the expected failure `late_revocation`. |
| 00802a8 | `proves_an_sos_in_bounded_time` has a deadline for each case. | Stricter. Each deadline is shorter, and two cases are new. |
| d783e90 | `one_event_in_the_timeline` also runs with slow notices. | Stricter. The earlier case remains. |

Every other expected failure that lost its mark passes with its assertions unchanged. Where a fix is partial, the remainder has its own.
Each new one is strict and names `AssertionError`. With `--runxfail`, each failed on its bug's assertion in two runs with different hash seeds.

The new tests also ran against the source of 0.5.0. Those that pass there are controls, or guard behavior that a fix could break.
The new tests that use real processes, sockets or a browser ran ten times on 32 cores, at a load of 30 to 60, or of 4 to 20 for the upgrade tests. The TLS test failed twice, because the reviewer ran it in one process with browser tests,
whose event loop prevents `asyncio.run`. CI never combines them, and alone it passed ten times. No other test failed.

These statements in the documents became weaker than in b299ed3. None is in the five promises.

| Statement | Before |
| --- | --- |
| On an unstable uplink, an entry waits up to 128 s for an unheard peer, and a proof can wait twice. | Registrations after the first 64 s of a series started no wait. |
| Of two coordinators' changes of a team's members, either can prevail. This is a known issue. | The later one prevailed. |
| A rebooted coordinator holds its earlier messages to handhelds for up to 15 s after it hears a gateway. | It did not wait for the mesh time. |
| `idempotency_key` has at most 256 bytes, `since_s` is whole seconds, and failed flash refuses routine messages to any outsider. | The documents omitted these limits. |

The reviewer corrected six statements that the fixes had outdated, or that disagreed with the code or the next paragraph.

## Changes after d58fccf

A model that wrote none of these changes reviewed each altered line of the tests, the testbed and the demo. Two changes are less strict, and one removes a timing limit that its test did not mean to have.

| Commit | Change | Verdict |
| --- | --- | --- |
| 1262794b | The checker's `stranger_link_control` | Less strict, but sound and narrow. It came in response to a failure of CI, and follows a limit of the gateway that was already documented. See below. |
| ed141a3f | The demo's 110 s count from each submission. | Less strict. The error overstated the wait, so the demo was wrong. But its three real-time tests rely on its exit status, and now allow 110 s for each of three stages instead of for all together. No test enforces the README's "one or two minutes". |
| bc25ef54 | The hub test waits for the state `ready`. | Stricter, with the same timeouts. The old test could kill a hub during a failback, after which the gateway rightly waits longer. |
| fbd5fbd9 | `test_notice_round_trips` has no deadline. | As strict about its result: the examples and the assertion are unchanged. The 200 ms were the library's default, and no promise. |
| 43ef8bee | The CalTopo tests' mock wraps a real `FeedArbiter`. | As strict. No assertion changed. |
| dcfacdf4 | `sos_after_separate_revocations` loses its expected failure. | As strict. Both cases keep the 60 s and the count of three alerts. |
| 262e9a9a | `TeamRig` takes a roster team. | As strict. The default is the earlier one, no team. |

### A stranger's link control packets

The brief promises replies from a destination that was contacted. In the failing exchange, the stock client opened the link and the handheld had written to no outsider.
At f8f1a7b, the gateway's page already limited accepted links, and said that a path request alone is no writing to an outsider. So no promise covers the packet, and the new sentence in `promises.md` weakens none of the five.

Two things are weaker than at f8f1a7b all the same. Its checker took any packet on an accepted link for a reply. And its gateway transmits all six packets of the failing exchange, as a simulation confirmed:
the drop came with [11.6](bugs/11-6-stranger-direct-rate.md). CI's log does not name the packet, so the cause of that one failure is inferred from the reproductions.

The reviewer planted these faults in the simulated exchange:

| Fault | Result |
| --- | --- |
| After a contact, the gateway drops one of five kinds of link packet. | Every drop is reported. |
| It drops a stranger's messages, resource advertisements, round-trip packets or close. | Every drop is reported, except the identification that a correct gateway drops too. |
| It forgets the contact, or keeps three quarters of the burst. | Reported |

The checker counts 2 bytes more for each packet than the gateway. With 25 different gaps between two links, it reported no correct drop.

No small change of the gateway makes the outcome unnecessary. If all three kinds pass, the test of 11.6 fails. If only identifications pass, that test and the failing exchange pass,
but a stranger can then send two further messages instead of three, and the other two kinds are still dropped.

The checker still reports two documented drops as violations. Both are simulated, and neither appeared on real processes.

| Drop | When it is reported |
| --- | --- |
| A stranger's packet beyond the limits for accepted links | With a third link if links last about 20 s, but not if they last the 38 s that the stock client took. Also the fourth further message on the second link, at 20 s apart. |
| A stock contact's retry of an unproven reply | From 320 bytes, or from 256 bytes after three link requests. The 224 bytes of `test_stock_cluster.py` were not dropped. |

### Expected failures and repeated runs

The twelve new expected failures are strict, use no real time and name `AssertionError`. With `--runxfail`, each failed on its bug's assertion in two runs with different hash seeds.
The reviewer ran six of them before their commit: those of the last changes to the feeds, the tracker and forks.

These passed ten times of ten on 32 busy cores: the stock cluster's case that CI failed, the hub test, the demo's tests, the two new console tests, and the tests of the feeds' failures and the tracker.
In ten further runs of the hub test, the longest wait took 68 of its 120 s. These runs preceded dcfacdf4 and 4f04d161.

These statements in `feeds.md` became weaker, for behavior that was already so.
The TAK feed needs a correct clock, and its SOS does not follow a standby coordinator's private fixes. A slow clock can let an old fix through to CalTopo.

After that review, existing tests changed only by optional parameters of three helpers, by moving two more to module level, and by a further parameter of `send_report`. No assertion changed. The model that merged those changes, and wrote none of them, checked that.

## Changes after d6b62f8c

A model read each change that removes or alters a line of an existing test, a rig or the promise checker, up to 1995a066. It wrote only those of the last table, which another model read and found as strict or stricter.

### Weaker or deleted

| Test | Change | Was the old one wrong? |
| --- | --- | --- |
| `promises/test_stability.py`, bursts of emergencies | "The median of 31 seeds is no slower than routine" became two confidence bounds, which allow 10 to 50 s. The run on three seeds is gone. Three expected failures now pass for that reason alone. The deadlines are unchanged. | Yes for `sos-12`, where the true difference is about 0 and the sign was chance. Not shown for `sos-30`, so its check of the median proof was restored after this review. Its slowest proof may now become up to 50 s slower unnoticed. |
| `upgrade/test_downgrade.py` | Deleted, and restored after this review for the previous release alone. | No. The guide still describes the return to an earlier release. A return to releases before 0.6.0 is no longer tested. |
| `messaging/delivery/test_command.py`, `incident/test_upgrade_processes.py` | With a roster from before 0.2.0, a message to `command` is refused or waits until `district upgrade`, where it was delivered. A new SOS must still arrive. | No, the feature was removed. The new tests are strict about what remains, but an SOS that was pending at the upgrade now waits. |
| `daemon/test_feed_failures.py`, `test_feeds.py`, `test_tak_tls.py`, `incident/test_processes.py` | Feeds carry only positions that were sent to `command`. Four tests of private fixes became two, a fifth lost its private case, and four expected failures went with the feature. | No, the feature was removed. The new tests cover both servers, both orders, a wrong clock and a restart. An SOS to `command` now stays at the last shared position. |
| `messaging/test_order_recovery.py`, `gateway/test_stock_retries.py`, `upgrade/test_radio_version.py` | Two tests of peers of earlier releases are deleted, one no longer fixes header bytes, and recorded frames of protocol 2 replace those of protocol 1. | No, but all nodes upgrade together, and stored data is not concerned. |
| `incident/test_resent_team_report.py` | The superseding notice has no versioned record. | No. The assertions are unchanged, but that case now covers only a notice in the earlier form. |

### The checker

| Change | Verdict |
| --- | --- |
| P1 and P2 for `command`, shared messages and SOS | Stricter. The signer must have shown and saved the message, each node may show it once, and an outcome at another node is a violation. |
| P4: a relay that an upward packet or a relay's report names counts as mentioned. | It admits more, but only relays and gateways, and only from frames that this gateway received. That is a mention by the radio side. |
| P4: a gateway's own link report, and the kind `PLAN` | A new kind of packet, held to the members' rule. The report must parse, go upward and name only relays. |
| P4: an announce that a flood replays counts as a backbone packet. | As strict. The gateway did receive it, and the destination and the request must still have been mentioned. |
| P5: the end of a deferral keeps a copy that another gateway has queued. | The old rule was wrong: it forgot a copy that was still on its way. A scripted test has the case. |

### As strict or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `gateway/test_paths.py` | A move within a second of a reply goes to the lower short address. | The old expectation was wrong, since the release already had that rule. One named gateway must still transmit, on the same seeds. |
| `promises/test_privacy.py` | It reads what nodes send to the hub, and not what gateways send and receive. | Stricter: it also sees packets that the hub passes to nobody. |
| `node/test_backbone_endpoint.py` | It waits 60 s instead of 70. | As strict. A retry could fall into the old interval; the exact list of cipher modes is unchanged. |
| `radio/test_forwarding.py` | The packet is sent just after all three routers' beacons. | Only the set-up's timing changed, so that no beacon hits the first attempt. The assertions and the timeout are unchanged. |
| `console/test_link_state.py` | A frame of protocol 2, and the banner's new wording | As strict. |
| `backbone/test_stock_client.py` | It requests the client's path. | As strict about the client. |
| `incident/test_field_work.py`, `test_stale_team_changes.py`, `test_shared_views.py` | Ported to versioned records. Two concurrent changes now merge. | Stricter: they also assert the merged text and members, and the case of an ignored list is kept with two lists. |
| `incident/test_sos_ends.py`, `test_restored_sos.py`, `test_shared_views.py`, `test_stale_team_changes.py`, `gateway/test_reply_handover.py` | Nine expected failures must now pass. | Stricter. |
| `incident/test_services.py`, `radio/test_frame.py`, `support/wire_strategies.py`, `messaging/store/test_table_damage.py` | They follow new formats. `SOS_OPEN` and `PLAN` are new, and have no code of their own to draw. | As strict. |
| `incident/test_log_processes.py`, `backbone/test_reassigned_short_address.py`, `daemon/test_tracker.py`, `testbed/test_field.py`, `test_docs.py`, the rigs | Moved text, changed constructors and more pages. | As strict. |

### Written by the reviewer

| Test | Change |
| --- | --- |
| `daemon/test_serial_modems.py` | A MeshCore error 7 with one frame pending counts as dropped output and not as a failed frame; a new test has the case of two. The test without a battery sensor asks for the battery in each poll, as the driver used to. |
| `support/serial_devices.py` | The MeshCore stand-in answers the airtime query, and stores only the two real settings. |
| `testbed/test_modems.py` | The expected latency depends on the modem. |
| The checker, P5 | Only frames on a gateway's own frequency explain a wait in its modem. With one frequency nothing changes. |

# Tests that changed with the stream log

Their author lists these. Another model read the changes up to d38ca3bc, and found one lost behavior, the forged end of an SOS, which was then restored. The later changes are in [the last section](#second-reading-before-the-release-of-080). Paths are in `tests/incident/` unless they name another directory.

## Deleted with their mechanism

| Test | Mechanism | What covers the behavior |
| --- | --- | --- |
| `test_alert_backup.py`: `cache_keeps_the_newest_copies`, `refreshes_keep_a_copy`; `test_sos_ends.py`: `ends_do_not_evict` | The gateway's cache of SOS copies | `picture_outlives_a_store_that_has_wrapped_around`, and the store's own tests |
| `test_sos_ends.py`: `copy_of_another_entry_than_an_sos` | Unsigned copies, of which only an SOS was accepted | `streams/test_sealing.py`. |
| `test_second_copy.py`: `fragments_with_a_gap`, `duplicate_is_not_proven_before_a_peer` | Commit requests | `streams/test_command_transport.py` |

## Ported

| Test | Change |
| --- | --- |
| `test_second_copy.py`, 15 cases | At the same moment, the second copy may be at a peer or in a gateway's store. Five names follow that. `while_it_waits` now drops the store's answers to keep the wait open. |
| `test_handover.py`, now `test_retention.py` | Seven tests run with the store, and again with a failing store and the sender's retention. `each_kind` allows a proof to be replaced. `restarts_of_the_sender` compares the texts in any order. `costs_few_packets` requires none. `earlier_search` sets the clocks back instead of a row. `overlap_without_a_fetch` gives the peer nothing. `ended_sos` also runs with the store intact. |
| `test_alert_backup.py`, `test_sos_ends.py` | The next shift also gets ended alerts and acknowledgements, so they compare the active alerts. It gets all 45 alerts of one sender and a whole long text. `cannot_read_a_copy` opens the store's records. |
| `test_sos_ends.py`: `open_after_its_closure_has_failed[revocation]`, `night_without_power[True]` | **They required that a revoked coordinator's closure hides the SOS of a silent sender.** The first now requires `open` at once, and the second turns that rule off, to test the contact alone. |
| `test_sos_ends.py`: `end_under_an_earlier_command_key` | It is `end_that_a_revoked_coordinator_has_forged_is_ignored`, with four forgeries, in a store and in a checkpoint. |
| `test_replication.py` | The new message types and send queue. One entry fewer, since no reception entry is written. The fault test drops the datagrams of both types. |
| `test_equal_views.py` | The observer gets every author's version of each entry, as from the streams. That found a bug: a refilled author kept a recipient's time and no expiry. |
| `test_takeover.py`: `long_submission` | It counts at the member channel, and also requires that the online peer gets the entry. |
| `test_single_outcome.py`: `just_connected` | No round trip is stored any longer. |
| `gateway/test_delivery.py`: `each_copy_of_a_message_for_command` | The rig's coordinators no longer compete, so the count of proofs moved to `emergency_gets_one_proof_on_the_radio`, with real coordinators. |
| `gateway/test_outsider_replies.py`: `equal_size_to_a_moved_handheld` | The rig draws its members from the same seed as the stranger, which one more draw made equal to the handheld. The stranger has its own generator. |
| `test_sos_state.py`, `test_returning_feed.py`, `node/test_send_queue.py` | Only their calls changed: a cancellation is signed, `handle_uplink_ready` takes an argument, and the send queue takes the uplink. |

# Other tests that changed in 0.8.0

| Test | Change | Read by another model |
| --- | --- | --- |
| `messaging/test_order.py`: `pages_and_tracks` | Seed 6 failed after the backlog's change. Both clocks had drawn the same error of days, which confirms downtime, so messages expired as documented; cdafe74d fails 9 of 33 other seeds that way. The two errors now differ. | Yes. It no longer draws two correct clocks. |
| `test_restore.py`, `test_retries.py`, `test_composing.py` | They name the former default expiry, or expect the new one. | Yes |
| The checker, P4 and P5 | It traces bundles and certificates, and counts `link_closed`. | Yes, at 167f001f. No existing packet kind gained an excuse. |
| `node/memory.py` | It follows base classes, and omits two new ports like the others. | Yes |
| `test_over_the_air.py`, `test_supervisor.py` | Frequencies must differ only within two hops. The rest follows standby plans and the new reports. | Yes. Acceptable, and weaker in two places: gateways three hops apart may share a frequency, which nothing promises otherwise, and a displaced relay gets 150 s instead of 60 s for its share, because a link is now barred only after two departures. |
| `test_frame.py`, `test_cell_headers.py`, `test_wire.py`, `test_modems.py`, `test_sx126x.py`, `test_degrees_and_minutes.py` | They follow the new formats, the longer latency, and a coordinate form that is now accepted. | Yes, below |
| `RADIO_STATE_BYTES_MIN` | 10,688 instead of 10,960, with the owners' table counted separately | Yes, below |
| `console/test_warnings.py`: `sos_without_an_uplink` | The banner may end with "It is carried by Near.", which is true once the neighbor has a copy. | Yes |
| `certificates/test_handheld.py`: `duty_cycle_disables_custody` | The restriction is gone, so the test now forwards an SOS at 1%. | Yes |

# Certificates as the only mechanism

[certificates-by-default.md](certificates-by-default.md) has the reasons. The tests are in `tests/provisioning/` unless stated. Rows in bold changed their meaning, and another model has read them. It asked for the remaining expected failure and the old links.

| Deleted | Its mechanism |
| --- | --- |
| `test_large_updates.py`: `needs_only_the_chunk_that_it_missed`, `end_a_suspension` | The cache of later chunks; unsigned lists of revocations |
| `test_unsaved_revocation.py`: `reserve_leaves_space`, `failed_write_to_the_reserve`, `grant_that_lists_no_revocations` | Spare roster files; early grants |
| `test_certified_district.py`: `guests_need_certificates` | The switch |

| Ported | Change |
| --- | --- |
| Six expected failures | They pass unchanged: `added_while_the_handheld_was_off[60]`, `routine_text_after_separate_revocations[4]`, `additions_and_separate_revocations[4]`, `restored_authority_issues`, `busy_chain_of_relays`, and `refuses_every_write` with the statement's number. |
| **`test_forks.py`: `two_histories`** | The second history is a backup, with its own addresses, as `district backup` makes it. A copy by hand still conflicts, and stays an expected failure. |
| **`test_key_convergence.py`: `abandoned_history`, now `another_history`** | Nothing is abandoned. Both coordinators must raise `forked_roster`, instead of one `abandoned_roster`. |
| **`test_forks.py`: `fork_is_reported…`, both** | Additions of handhelds no longer fork, so the simulated second history also replaces the key. The added coordinator needs no repair. A new test has the fork of an earlier release. |
| **`test_commands.py`: `restored_backup_is_reported`** | The original also revokes, because its addition no longer forks. `district merge` replaces the copying of `roster.bin`. |
| **`test_outdated_handheld.py`: `only_a_rejected_emergency`** | A replaced command key lasts seven days, so the test sets that age to 0 to get a rejection. |
| **`test_issuer.py`: `first_statement_brings_a_node…`, now `valid_only_for_the_last_serial_roster`** | The statement no longer restates serial changes. `upgrade/test_serial_update.py` tests the catching up. |
| **`console/test_warnings.py`: `expired_guest`** | The text says that its SOS is received. |
| **`node/certificates/test_admission.py`: `sos_of_an_unknown_member`** | With new draws, the one broadcast within the limit collided with a hidden gateway's beacon, as a founder's would. The old limits now apply with a link that is 15 dB stronger, and the old links have twice the time. |
| `testbed/test_checker.py`: `loses_contacts` | The planted fault no longer holds the test's own roster in a closure, which counted as the gateway's memory. |
| `upgrade/test_downgrade.py`: `takes_the_revocations` | The return has one more step, `district downgrade`. The assertions are unchanged. |
| `test_large_updates.py`: `passes_an_early_key_on…` and `last_page_of_revocations` | One test with 16, 17 and 79 revocations: a relay takes and grants no key before the last page. |
| `test_large_updates.py`: `key_overtakes_a_long_update`; `test_key_behind_roster.py`: `relay_with_an_older_roster` | They no longer assert that a node still lacks updates. |
| `test_key_behind_roster.py`: `chunk_for_an_early_request` | A revoked relay gets the statement too. The case of an unsigned revocation is gone. |
| `test_unsaved_revocation.py`, `test_full_disk_processes.py`, `test_commands.py`: `unsaved_roster` | The register's writes fail, instead of the roster's. |
| `messaging/delivery/test_broadcasts.py`: `cannot_read_a_later_broadcast` | A revocation always has a key epoch, so the first step is a statement without its key. |
| `crypto/test_certified_roster.py`: `member_count` | A founder can no longer have a certificate. |
| `test_roster.py`, `test_proof_keys.py`, `test_installation.py`, `test_distribution.py`, `node/certificates/test_updater.py`, `incident/test_processes.py`, `upgrade/test_release_directories.py` | Only calls, file names, short addresses and statement numbers. Those about earlier releases' rosters sign them with a helper. |

# The search tools

| Test | Change |
| --- | --- |
| `console/test_conversations.py`: `names_the_coordinator_that_signed` | Under load, it clicked before the recipient's page had the message, and so opened the private conversation. It now waits for the row's preview. No assertion was removed, and another model has read it. |
| `incident/search/test_coverage.py`: `interrupted_measurement` | The meter now stops between batches, so the test sets the batch size to 1. |
| `incident/search/test_requests.py`: `long_briefing` | It calls the new function for the briefing's photo. |
| The simulated tests of tracks, shapes, people and photos | They hid their messages from the promise checker, and now end with its check. |

# The planted fault that drops a handheld's packets

`drop_packets_for` in `tests/testbed/test_checker.py` kept the testbed's roster in a closure. That used to be the gateway's own roster, which P3 excludes. With certificates it is another object, so six tests got a false P3 violation.
It is now a default argument, as the decoder beside it already was. No assertion, limit or seed changed. Another model has read the change.

# Tests that changed with the planning from measured traffic

| Test | Change | Read by another model |
| --- | --- | --- |
| `test_supervisor.py`: `measured_utilization` | The other link has 3.5 dB instead of 4. The new cost takes a 4 dB link from the counts alone, so the test's precondition failed. Its assertions are unchanged. | Yes, below |
| `test_planner.py`: `without_a_root` | The empty plan has one more empty field. | Yes, below |
| `test_cell_scheduling.py`: `probe_replaces_the_timeout` | It could drop a poll that was already on the air, and then not find it. Its assertions are unchanged. | Yes |

# Second reading before the release of 0.8.0

A model that wrote none of these changes read each hunk that removes a line of a test: in `tests/incident` after d38ca3bc, in the membership tests from 6adae319, and in the radio, gateway, messaging, daemon, console and testbed tests after 1995a066.
For the changes after 09668550, it compared the syntax tree of every test, helper and part of the promise checker, across moves and renames.

## Less strict

| Test | Change | Verdict |
| --- | --- | --- |
| P3's item limits, 96c7822e | 690 and 280 became 675 and 250, while 45 static items went. | A router may hold 30 (gateway) and 15 (relay) more items than just before. The margins above the peaks, 40 and 50, are still below the 70 and 63 of 0.6.0, so the limits stay. On one frequency, a gateway measures 586 items and a relay 155, so a table of 100 is reported with only 11 and 5 to spare. |
| `radio/test_bulk.py`, 4b7f54e7 and d74b86a5, not listed before | The wait of `later_texts_precede` doubled to 480 s. Upward bulk packets may be 120 s apart instead of 60. `take_no_room_from_texts` now tests the upward direction instead of the downward one. | The wait did not need to grow, and is restored. The interval follows slower pacing, and fails at 60 s. Downward bulk packets now count toward P5's backlog by design. None of these tests was in a release. |
| `radio/test_cell_scheduling.py`: the standing request, 4a610d58 | It forces the utilization threshold to 0 in an idle cell, instead of loading one. | It no longer shows that a real load crosses the threshold. It gained a control, and was in no release. |
| `radio/test_alignment.py`, 9ed1c123 | No collision at all, instead of a quarter as many, but without upward traffic | Stricter for polls. Alignment under upward requests is no longer tested. |
| `test_command_transport.py`: `group_is_one_commit` | It turns off the answer `BUSY`. | Sound: the test itself holds the commit back. |
| `radio/test_peer_time.py` | It runs without custody. | Sound: bundles would deliver its messages without the mesh time that it tests. |

## As strict or stricter

| Change | Verdict |
| --- | --- |
| The audit runs where the disk is, and lists the outbox (27693eab). | As strict. Message ids are unique in that table, and the listing has no filter, so it finds what a lookup did. It no longer exercises the index by id, or the inbox's paging. None of its three reports about a scripted message's outbox row had a test; each now has one. |
| The checker's index of pending replies (fdf3c420), its count of closed links, and `TeammateHint` in P4 | As strict. The index returns the earliest match, as the search did. A hint needs a mentioned destination, like a verdict. |
| `streams/test_replica.py`: `never_shows_an_ended_sos` | Stricter. It waits 5 s instead of 1, and has two gateways in one case, so that it fails without its mechanism. With the earlier values it passes too. |
| `test_sos_ends.py`, `test_sos_state.py`, `test_replication.py`, `test_returning_feed.py`, `test_processes.py` | As strict. Two assertions became exact, and one expected failure passes. |
| `test_frame.py`, `test_cell_headers.py`, `test_wire.py`, `test_modems.py`, `test_sx126x.py`, `test_planner.py` | As strict. The strategies cover the new fields and kinds. The bound on a frame's overhead excludes the new escape byte. |
| `test_degrees_and_minutes.py` | The form that it no longer rejects is a case of `test_coordinates.py`. |
| `RADIO_STATE_BYTES_MIN`; `measured_utilization`; `interrupted_measurement`; `long_briefing`; `loses_contacts` | As strict, for the reasons that their authors give. |
| The rows on certificates that are not bold | As strict. Each keeps the assertion that a revoked device gets no key. The deleted tests were of deleted mechanisms. |
| `custody/test_contacts.py`: `carried_text_is_no_recent_contact`, `carried_proof_is_no_recent_contact` | Stricter. Both expected failures pass, at two coordinators. |
| `upgrade/test_release_incidents.py` ignores `search_start_s`. | Sound: it follows the clock, and is not stored. |
| About 20 more tests are `slow`, and 77 are renamed. | Their bodies and cases are unchanged, and CI runs them. |

The reader's own changes to the promise checker had no second reader: `record_guest`, and the lookup of a depositor's name at the time of the check. They add no exemption.
[independent-check-release.md](independent-check-release.md#the-last-changes-to-certificates) has its review of the certificates' code.
