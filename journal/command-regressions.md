# The tests of the faults of 8669a8f, run on that commit

## Problem and method

A test that has never failed may not test its fault. The source of 8669a8f was exported, and the tests of 79e4acf, which has the same
package layout, ran on it with the present environment's packages. They needed these changes:

- `tests/support/messaging.py` came from 8669a8f, and three unused imports of later modules were removed.
- The old package's version, 0.1.0, was supplied as metadata.
- The backup was a copy of the directory. The test first failed on the missing `backup` command, which is not its fault.
- Two assertions on the wording of the CoT event were removed, so that the test reached the one on its type and position.

## Results

P is real processes, B a browser, C the command line, and S simulated or in one process. The names omit `test_`.

| Fault | Test | Kind | Result on 8669a8f |
| --- | --- | --- | --- |
| An SOS dies with its coordinator. | `next_coordinator_sees_an_sos_that_only_a_dead_one_saved` | P | Not shown in 180 s |
| An order stops with its author. | `next_coordinator_delivers_expires_and_resends_orders` | P | 0 of 4 pending messages |
| The sender of an acknowledged SOS was not told. | `acknowledgement_says_whether_the_sender_was_told_and_outlives_its_author` | P | Only `acknowledged` |
| A called-out team is inactive. | `called_out_team_that_never_reports_becomes_overdue` | P | Never `called_out` |
| An SOS needs an uplink. | `sos_without_an_uplink_reaches_the_handhelds_in_range` | P | Not shown in 180 s |
| A revoked radio accepts an SOS. | `revoked_radio_refuses_an_sos_and_a_coordinator_closes_its_earlier_one` | P | Accepted as open |
| A reply is in another conversation. | `order_and_its_answers_are_one_conversation_with_command` | P | More than one conversation |
| A private answer leaves a team silent elsewhere. | `reply_to_a_private_message_needs_a_choice_and_only_the_contact_is_shared` | P | Never `active` |
| A first message is unreadable without a key exchange. | `any_coordinator_reads_a_first_message_without_a_peer` | S | 4 packets instead of 2 |
| One packet stalls a coordinator. | `packet_from_a_captured_handheld_is_tried_with_few_keys` | S | 65,536 decryptions |
| A merge lets a revoked coordinator read. | `coordinator_that_is_revoked_after_a_merge_reads_nothing_later` | S | It shows the later text. |
| A revoked coordinator does not say so. | `revoked_coordinator_reports_it_and_reads_nothing_new` | P | Not reported in 60 s |
| A slow log is `current`. | `log_behind_a_slow_uplink_catches_up_and_is_not_current_before` | P, S | `current` with 0 of 1,000 entries, at 0.7 and 2 s |
| One entry blocks replication. | `entry_that_cannot_be_applied_is_counted_and_blocks_no_other` | S | The following text never arrives. |
| A late merge reverses two orders. | `late_merge_keeps_the_written_order_of_orders_and_callouts` | S | "do NOT climb" comes first. |
| A call-out after a revocation is not shown. | `callout_soon_after_a_revocation_in_a_large_roster_is_shown_within_three_minutes` | S | Fails at each of the three delays |
| Recovery on a nearly full disk corrupts. | `recovery_on_a_nearly_full_disk_loses_nothing_more` | P | The next start exits with 2, at four of six disk sizes. |
| A damaged database stops the node. | `node_starts_on_a_damaged_database` | P | Exit 2 for schema 2 and truncation; an unreadable inbox for the flipped bit |
| A full disk stops the node. | `node_starts_on_a_full_disk_and_sends_once_there_is_space` | P | Exit 2 |
| A lost outbox row is not reported. | `lost_outbox_rows_are_counted_and_pending_texts_fail` | S | No failed message |
| A restored author disagrees. | `restored_author_shows_the_delivery_that_its_peers_show` | P | `failed` |
| `export` migrates a backup. | `export_reads_a_backup_without_upgrading_it` | C | Schema 2 became 3. |
| The upgrade drops the last fix. | `nodes_deliver_their_pending_messages_and_keep_the_open_sos_and_the_last_fix` | P | The SOS of an 8c54041 directory has no location. |
| A replaced radio's export is empty. | `export_of_a_call_sign_includes_its_replaced_radio` | C | An empty GPX document |
| An SOS is at 0, 0 in TAK. | `cot_over_udp_omits_strangers_and_stale_fixes_but_not_an_sos_without_a_position` | P | An alert marker at latitude 0 |
| An upgrade step advises a revocation. | `card_of_a_coordinator_with_a_team_is_accepted_without_the_team` | C | "revoke it first" |
| Two releases have one version. | `version_is_that_of_the_newest_changelog_section` | C | 0.1.0, and no such section |
| A double click acknowledges two. | `double_click_acknowledges_one_sos` | B | Both acknowledged |
| An unseen text is marked read. | `late_text_above_the_visible_area_stays_unread` | B | 0 unread |
| Banners hide an emergency. | `emergency_precedes_other_banners_and_hidden_ones_are_counted` | B | Outside the viewport |
| A text is "Transmitting" with no radio. | `text_is_not_transmitting_without_a_radio` | B | "Transmitting" |
| An SOS during a restart is lost. | `sos_tapped_while_the_node_restarts_is_sent_once` | B | No alert in 30 s |
| Received call-outs are not listed. | `received_callout_is_listed` | B | An empty list |
| A banner is cut with no sign. | `cut_banner_text_can_be_expanded` | B | No control to expand it |

## Second round: on real processes

These tests ran with every node and command on a checkout of 8669a8f, and with that commit's changelog. All are of kind P.

| Fault | Test | Result on 8669a8f |
| --- | --- | --- |
| A first SOS is unreadable without its sender. | `first_sos_is_readable_without_its_sender_and_survives_a_restart` | No alert in 60 s |
| One entry blocks replication. | `entry_that_cannot_be_applied_blocks_no_later_one` | The logs still differ after 120 s. |
| A late merge reverses two orders. | `late_merge_keeps_the_written_order_of_orders` | "climb to the summit" is the newest. |
| A lost outbox row is not reported. | `pending_text_on_a_lost_page_is_reported_as_failed` | No failed message |
| A call-out after a revocation is not shown. | `callout_after_a_revocation_among_600_handhelds_is_shown_within_three_minutes` | Not shown by all ten in 180 s |
| The changelog omits three changes. | `changelog_names_the_changes_that_programs_and_old_settings_meet` | Fails at the first, `deliveries`. |
| An SOS dies with its coordinator and its sender. | `next_coordinator_sees_the_sos_of_a_dead_radio` | Not shown in 180 s |

Two faults are still tested only in one process: the packet that stalls a coordinator, and the merge that lets a revoked coordinator read.
Both are in the key handling and not in the daemon, and need a packet that no node would send to that coordinator.
The lasting alarm of an unreadable SOS has no test of its own, because that state no longer exists.
