# An update in a gateway's former tree took its handheld (narrowed)

- **Found by** the tester of outsiders, a model, in 4 of 6 runs on real processes. 0.5.0 has it too.
- **Symptom.** Two uplinks failed and returned some seconds apart. The later gateway then conceded a handheld of its own cell, and a reply that was sent once, 65 s afterward, was lost.
- **Cause.** That gateway had joined the other's tree and relayed the handheld's update. The update reached the other root after the uplink had returned, and counted there as heard at that moment.
- **Fix.** A claim tells each gateway on the handheld's radio route that it relayed the packet. If that gateway has become a root and has a working route, it keeps or claims the handheld.
  Such a claim has the age of a listing, 5 s, so that the answer wins.
- **Cost.** None on the radio. The claim uses the existing field for the listing relay. A gateway of 0.5.0 still concedes a handheld of its own cell.
- **Test.** `test_update_that_is_still_in_the_former_tree_moves_no_handheld`. In 240 simulated runs of three chains, the wrong gateway had the handheld after 65 s in 22 before, and in 2 afterward. With the finder's script on real processes, the reply arrived in 4 of 4 runs.
- **Open.** If the handheld is behind a further relay whose report has not arrived, the other root does not know that the gateway is on the route. That happened in 6 of 240 runs of such a chain, and lost the reply in one.
  The relay's next listing or the handheld's next packet repairs it. A claim could name the last relay instead, but it would then look like that of a relay that has really changed trees.
  `test_update_that_precedes_its_relay_s_report_moves_no_handheld` is a strict expected failure.
