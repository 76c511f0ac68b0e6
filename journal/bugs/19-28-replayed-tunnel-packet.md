# A recorded tunnel packet took a gateway's paths (narrowed)

**Found by.** The tester of the operator's tools, a model, on real processes. It replayed a district's recorded packets to its hub, and an outsider's reply stayed pending for over 120 s.

**Symptom.** In the gateway rig, one replayed packet moved the paths of the gateway and its handhelds to the replayer's connection. They returned 175 to 200 s later.

**Cause.** A Reticulum tunnel packet is signed, but has no time or challenge, and the connection is not encrypted. Whoever can read a gateway's connection could therefore restore its tunnel elsewhere.

**Fix.** Every client signs a new random tag into each tunnel packet. The built-in hub remembers the last 200,000 to 400,000 such packets, and restores nothing for a repeated one.
It tells its peers of each, because they hold copies of the tunnels. Nodes need no change.

**Open.** The hub accepts a recording once if it does not remember it: after its restart, if the original went to a peer that was not connected, or after 200,000 other signed tunnel packets. A stock hub was not tested, and a node cannot change what it accepts.
Two further designs were rejected:

- A challenge would close the gap on the built-in hub. It delays every restoration by a round trip, behind the probe and the announces that the node sends with it, and nodes of earlier releases cannot answer it.
- Closing the displaced connection would make its owner restore the tunnel within seconds. Two copies of one device would then disconnect each other without end.

**Test.** `test_recorded_tunnel_packet_takes_no_handhelds_path` and `test_replayed_tunnel_synthesis_moves_no_path_at_any_hub`. `test_tunnel_packet_from_before_the_hubs_restart_takes_no_path` is a strict expected failure. On real processes, a reply arrived after both recorded tunnel packets had been replayed, and was lost with 0.5.0.

**Cost.** About 50 MB at the hub if the filter is ever full, and one message to each peer for each tunnel packet. A hub of 0.5.0 counts that message as malformed, and stays connected.
