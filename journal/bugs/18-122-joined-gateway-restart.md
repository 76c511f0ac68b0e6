# A joined gateway's restart delayed orders and lost a reply

- **Found by** the tester of the radio fixes, a model, in 4 of 4 runs on real processes with accelerated clocks.
- **Symptom.** A gateway whose hub has no coordinator had joined another tree, and restarted. An emergency order to its handheld took 260 to 273 s, and a contacted outsider's reply did not arrive.
- **Cause.** The gateway assumed a coordinator for 132 s after its start, so it was a root again, and its former parent lost the route. The hold-down of `CommandReach` followed.
  A reconnection of its uplink also restarted the hold-down, and gave the packets that were queued for the parent to the hub without a coordinator.
- **Fix.** A gateway that has heard no coordinator in 132 s asks for an acknowledgement as soon as its uplink is ready. Until it has one, it keeps a parent whose beacon shows a route to a
  coordinator, and in its first 132 s it takes such a parent without the hold-down. A flag on flash was rejected, because it would not survive an empty or failed disk.
- **Cost.** One backbone message to each collector for each start or long outage. Coordinators of 0.4.0 ignore the request, so a restarted gateway can then relay through a neighbor until its first health report, after 60 s.
  If the post's gateway is off for minutes, or restarts together with the joined one, it counts as a new post: orders took 140 to 315 s in the simulator, and the outsider's reply waited in its queue and arrived.
- **Test.** `test_restarted_gateway_rejoins_the_other_tree_at_once` and the two tests of a reconnected gateway. With the finder's script on real processes, the order took 4 s and both replies at most 23 s, in three runs.
