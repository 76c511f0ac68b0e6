# A device that was off for a week sent a one-hour order

**Found by.** The tester of command, a model, on real processes.

**Symptom.** After a reboot, an author sent an order whose expiry had long passed.

**Cause.** The steady clock does not count time without power, because one wall clock cannot tell that from an error.

**Fix.** When a GPS report or a member's new message agrees with the wall clock, messages from before the boot expire by that clock. Stored
receptions that show it to have been behind before the shutdown extend the lifetime by that much. A message that the wall clock says has
expired waits up to 120 s after the start for such a confirmation. An SOS and its updates neither wait nor fail. The incident log also
applies a logged failure to the author's own order.

The first version had two gaps. The tester of history, a model, showed that it left out orders that a coordinator held for a peer. They now
count too, with their author's stored clock lag. It also sent the message if no clock was heard in those 120 s. The node now asks the
recipient for its time first. A message is still sent, with its original date, if no clock agrees, or if it is for an outsider.

The same tester found a regression: a clock correction before the reboot counted as downtime, and failed an emergency early. The node now
stores each forward step for its pending messages. A slow clock that is corrected during the boot itself still looks like downtime, unless an
earlier reception or GPS report shows that it was slow.

The tester of these fixes, a model, revived an expired order with one text from a clock that was a day ahead. The earlier lag is now the
median over the senders, without those that exceed the wall clock's whole step.

**A correction during the reboot.** Release 0.3.0 failed a message early in that case, and sent an expired one from a clock that stops without power. Relays and gateways keep the mesh clock
while a host is off. Each endpoint now stores, for its last 32 boots, that clock's offset from the steady clock, and the difference of two offsets is the downtime. A coordinator asks the gateways
for the mesh time. For a message from a peer's log the result only limits the age, because it can seem to predate the boot. The first version treated the node's own shared orders so too,
and the tester of messages, a model, had it send an expired one.
On real processes, with a clock 2 hours slow, a handheld and a coordinator each failed the message with 0.3.0 and delivered it with this version.

An order also once failed 41 s late. The expiry followed the earlier of the two clocks, so the transit time of the confirming message was added to it. It now follows the node's own clock.
`test_delayed_confirmation_postpones_no_expiry` shows that cause; the original run was not repeated.

**A mesh that is heard late.** A node that was out of range for 2 minutes after its reboot still failed the message as soon as GPS confirmed the corrected clock, although the mesh clock would have cleared it later.
It now keeps such a message, without sending it, until it has had a route for 15 s or its lifetime by the steady clock ends. `test_mesh_clock_decides_however_late_it_is_heard` fails at eb9421f in its four cases of a corrected clock.
It is simulated, and the case was not run on real processes. The cost is that a message which did expire is reported as failed only then.

**A coordinator that reaches its hub before any gateway.** It took the hub for a route. With a stopped clock it sent an expired order when a gateway returned, and with a corrected one it failed a valid order.
Waiting had been rejected because a gateway that has just started answers in a timebase of its own, so that nothing seemed to end the wait. But a handheld is reachable only through a gateway, so the wait for the first one is free.
The coordinator now holds its own messages to handhelds from before the boot until it has measured the downtime, or for 15 s after the first message from any gateway, whom it then asks at once. An SOS and its updates never wait.
`test_coordinator_whose_clock_stopped_sends_no_expired_order_when_a_gateway_returns` and one case of `test_mesh_clock_decides_for_a_coordinator_that_reaches_its_hub_first` fail with 0.5.0.
On real processes, 0.5.0 delivered the expired order and this version failed it. A valid one was delivered 6 s after the gateway's return.
If no gateway has kept the timebase, such a message and later ones of its priority to that handheld are up to 16 s late.

**Still open.** A message to another coordinator or an outsider needs no gateway, so it waits for none: the wait could last its whole lifetime. A stopped clock can still send it after its expiry
(`test_coordinator_whose_clock_stopped_sends_a_peer_no_expired_text_without_a_gateway`, an expected failure).

**Where no fix exists.** A node that heard no clock before its shutdown, or only a timebase that has ended, has the same disk and the same inputs after two hours without power as after a correction by two hours.
It fails the message, because a reported failure does less harm than an order from last week. `test_clock_correction_during_a_reboot_is_no_downtime` is that case, and an expected failure.

**Test.** `tests/messaging/delivery/test_downtime.py` and `test_mesh_downtime.py`, simulated.

**Cost.** A reboot that moves the clock past a message's expiry delays that message, or its failure, by up to 120 s. Each coordinator exchanges one packet a minute with each gateway.
