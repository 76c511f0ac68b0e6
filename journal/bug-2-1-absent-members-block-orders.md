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
On real processes, with 5 of 131 recipients on, all five had the text after 203 s; with 0.3.0, one had it after 300 s. Without an uplink there is no broadcast, and the wait remains.

The test is `test_handheld_s_unicast_group_message_soon_reaches_a_member_that_it_never_heard`. It moved to the simulator, with the same limit, because its former rig has no gateway and drops broadcasts.

**Still open.** The tester of messages, a model, found that a coordinator that was never heard still waits, because it hears no broadcast (`test_long_group_message_soon_reaches_an_unheard_coordinator`).
Ranking coordinators above such handhelds was built and undone: the last handheld of the test above then had its text after 300 to 320 s, beyond the limit.
