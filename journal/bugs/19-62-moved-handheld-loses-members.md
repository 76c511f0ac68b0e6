# A handheld that moved to a post's tree lost the members on the other hub

- **Found by** the fixer of the network, a model, while looking for the mistake of bug 18.121 elsewhere.
- **Symptom.** Two gateways shared a hub without a coordinator. A handheld of one, or its relay, moved to a command post's tree. Emergencies to and from the other gateway's handheld were still pending after 600 s on real processes.
- **Cause.** The fix of bug 12.3 gave only outsiders' packets a secondary route.
- **Fix.** A packet for a handheld takes that route after the parent has accepted it. A handheld waits three acknowledgement timeouts for the proof first.
  The other order, as for outsiders, was built and rejected: it doubled the time of a text between teammates, and a weak secondary link would have delayed an SOS.
  Waiting for the whole proof timeout failed too, because the outbox's retry came first and started again at the parent.
- **Cost.** Airtime, only while hubs differ. In eight simulated runs of 150 texts among 20 handhelds beside a post, the 95th percentile was 38 to 55 s instead of 34 to 52 s, and 11 texts took over 120 s instead of 4.
- **Test.** `test_handheld_in_the_tree_of_a_post_converses_with_a_handheld_on_the_other_hub`. On real processes, both emergencies were delivered in 13 and 19 s.
- **Open.** The two hubs are still not bridged. Both cases are strict expected failures:
  - A root forwards nothing from its tree to another hub, so a handheld that hears only the post does not reach it: `test_handheld_that_hears_only_the_post_reaches_the_other_hub`. No release has done that.
    Every packet of the post's tree would cross the one link to the other gateway, because no node knows which hub has a recipient.
  - Updates go only to the parent, so the other hub forgets a silent handheld after five hours: `test_silent_handheld_of_the_post_is_reached_from_the_other_hub`.
    Copying updates was part of the rejected design. An update also sets the route for orders, which must not move to a weak link.
    Renewing the entry when the other gateway overhears an update was considered, but not built: it helps only a gateway in range of the route, and only for a handheld that it once served.
