# A contact's replies were refused or lost although the radio had room

**Found by.** The tester of outsiders, a model, on real processes.

**Symptom.** Under a 10% duty cycle, long direct replies were not shown. Earlier runs had refusals behind members' packets and with over six
handhelds.

**Cause.** A link's close overtook its queued fragments, which the handheld then discarded. Members could fill all 160 s of the queue. A
full flow table counted as a flood, and no proof ever credited a link request.

**Fix.** The handheld still reads messages of its last closed links. Members' routine packets wait from 80 s on. A new flow replaces the one
with the smallest count, and inherits that. A proof on an accepted link credits the requests.

What remains is airtime that does not exist: 160 s or 4,500 bytes in the queue, or a third of the gateway's time, which with the next two
hops is all of it.

The 4,500 bytes then still included members' packets, so a long queue of those refused a reply although there was room. Only outsiders' own packets count now
(`test_contacts_replies_use_the_whole_radio_queue`, whose first case fails at eb9421f). [The conditions on P5](../conditions-on-replies.md) explains the rest.

With only the first changes, one of two replies still starved on real processes, behind the client's new handshakes. The fragments of a link packet now
rank with link packets, in their order of arrival.

**Test.** `tests/gateway/forwarding/test_outsider_limits.py`: `test_members_leave_capacity_for_a_reply_under_a_duty_cycle`,
`test_replies_to_eight_handhelds_all_get_spare_airtime` and `test_proven_links_of_a_contact_are_no_flood`, simulated. Each fails at f8f1a7b.
So does `test_message_that_its_links_close_overtakes_is_shown` in `tests/messaging/lxmf/test_link_lifetimes.py`.

**Cost.** Under a duty cycle, coordinators are told to wait sooner.
