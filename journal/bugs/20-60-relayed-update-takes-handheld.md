# An update in a gateway's former tree took its handheld (narrowed)

- **Found by** the tester of outsiders, a model, in 4 of 6 runs on real processes. 0.5.0 has it too.
- **Symptom.** Two uplinks failed and returned some seconds apart. The later gateway then conceded a handheld of its own cell, and a reply that was sent once, 65 s afterward, was lost.
- **Cause.** That gateway had joined the other's tree and relayed the handheld's update. The update reached the other root after the uplink had returned, and counted there as heard at that moment.
- **Fix.** A claim tells each gateway on the handheld's radio route that it relayed the packet. If that gateway has become a root in the last 240 s and has a working route, it keeps or claims the handheld.
  Such a claim has the age of a listing, 5 s, so that the answer wins.
- **Cost.** None on the radio. The claim uses the existing field for the listing relay. A gateway of 0.5.0 still concedes a handheld of its own cell.
- **Test.** `test_update_that_is_still_in_the_former_tree_moves_no_handheld`. In 240 simulated runs of three chains, the wrong gateway had the handheld after 65 s in 22 before, and in 5 afterward, none of which lost the reply. With the finder's script on real processes, the reply arrived in 4 of 4 runs.
- **Regression.** The tester of the gateway, a model, found on real processes that the first version refused a true handover. When a relay moved to a tree that its gateway had once joined, the root guessed that the gateway had come with it.
  That guess now ends below a gateway, and only a new root refuses a claim. `test_relay_that_leaves_a_returned_gateway_takes_its_handheld_along` failed on 24 of 24 seeds before, and on none afterward.
- **Open.** If the handheld is behind a further relay whose report has not arrived, the other root does not know that the gateway is on the route. The 5 runs above are such cases, and another seed lost the reply.
  The relay's next listing or the handheld's next packet repairs it. A claim could name the last relay instead, but it would then look like that of a relay that has really changed trees.
  `test_update_that_precedes_its_relays_report_moves_no_handheld` is a strict expected failure.
