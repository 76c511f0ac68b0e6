# A call-out to absent members blocked orders to reachable ones

**Found by.** The testers of delivery and of command, both models, on real processes.

**Symptom.** After a call-out that was too long for a broadcast, or after a restart or takeover, an order to an attached handheld got no
attempt and failed.

**Cause.** Every copy for an absent member held a slot of the routine window for two timeouts of 180 s, and the queue was first in, first
out. Only a flag in memory marked a copy as a repair.

**Fix.** The stored content now decides the window: copies of group messages and team notices have their own, of the congestion window's
size. Separate texts to absent members would block in the same way, so any full window also starts one overflow attempt every 10 s, for the
flow that was written to or heard last. Its proof allows the next at once. Free slots go first to members that were heard in the last 4
hours, and the order of submission survives a restart.

Treating every restored copy as a repair was rejected: a copy that was never broadcast would wait 20 s for each absent member. A member that
was never heard, in the middle of one burst to hundreds of absent ones, cannot be told from them, and waits for its turn or until it is
heard.

**Test.** `tests/messaging/delivery/test_absent_recipients.py`: `test_absent_recipients_delay_no_sos_and_block_no_reachable_member` and
`test_order_is_delivered_behind_a_callout_to_absent_members`. They are simulated, and fail at f8f1a7b.

**Cost.** A sender can have one more window of attempts in flight, and one more attempt every 10 s for each full window.

The tester of these fixes, a model, showed that a long call-out still waited for absent members if its coordinator had started after the
others attached. The coordinator now asks the gateways for their handhelds, at most every 5 minutes, and serves those first. The test is
`test_long_callout_goes_first_to_members_that_attached_before_the_coordinator_started`.

A handheld cannot ask the gateways, so its long group message, or one that was pending at its restart, still waited. It now broadcasts a presence query when its window stalls, and serves those that answer.
That costs one broadcast and 15 bytes from each listed handheld that is on. Asking a coordinator would be cheaper, but needs one on duty, and lists radios for hours after they are switched off.
On real processes, with 5 of 131 recipients on, all five had the text after 203 s; with 0.3.0, one had it after 300 s.

The test is `test_handhelds_unicast_group_message_soon_reaches_a_member_that_it_never_heard`. It moved to the simulator, with the same limit, because its former rig has no gateway and drops broadcasts.

**Coordinators.** The tester of messages, a model, found that a coordinator that was never heard still waited, because it heard no broadcast. Ranking coordinators above such handhelds was built and undone:
the last handheld of the test above then had its text after 300 to 320 s, beyond the limit. A gateway now passes a handheld's broadcast to the coordinators too, which answer a query at once.
A coordinator's own copy for a peer waited 185 s in the simulator, and now 5 s, because any message of the incident log shows that the peer is on. The tester of field use, a model, showed that a peer which started later also waited for the repairs of a broadcast. A peer that was silent for 45 s now gets its pending messages at once. The tests are in `test_unheard_coordinator.py`.

**Without an uplink.** A root without an uplink now distributes a broadcast in its own tree, and still keeps it for the uplink. Only the query uses that. A group message that was broadcast in one partition
would leave the members of all others to the slow repairs. A gateway that acts as a relay had passed a broadcast only toward handhelds on its own whitelist, and now passes it toward all.

That alone left a long message at 730 to 860 s or more in the simulator. The root kept the fragments for the absent members while it paged them, counted them as its backlog, and so refused every new message of its tree, for any
recipient. They no longer count, and one that finds no room is left to its sender's outbox. With 5 of 131 recipients on, the last now has a short text after 140 to 245 s and a long one after 255 to 360 s, in 12 simulated runs.
On real processes in one cell, all five had a short text after 96 s without a hub; with 0.4.0, only one had it within 420 s. With a hub, a coordinator had a long text after 78 s, and with 0.4.0 not within 420 s.

The tests are `test_group_message_without_an_uplink_soon_reaches_a_member_that_it_never_heard`, which moved to the simulator with the same limit because its former rig drops every broadcast,
`test_presence_query_is_repeated_for_other_trees_when_the_uplink_returns` and `test_packets_that_a_root_keeps_for_absent_handhelds_delay_no_other`.
