# A recorded tunnel packet takes a gateway's paths (open)

**Found by.** The tester of the operator's tools, a model, on real processes. It replayed a district's recorded packets to its hub, and an outsider's reply stayed pending for over 120 s.

**Symptom.** In the gateway rig, one replayed packet moves the paths of the gateway and its handhelds to the replayer's connection. They return 175 to 200 s later.

**Cause.** A Reticulum tunnel packet is signed, but has no time or challenge, and the connection is not encrypted. Whoever can read a gateway's connection can therefore restore its tunnel elsewhere.

**Fix.** None. A node cannot change what a hub accepts. The built-in hub could remember the packets that it has seen, but not across a restart or between peers, and anyone could flush that memory with tunnels of their own. That was not built.

**Test.** `test_recorded_tunnel_packet_takes_no_handheld_s_path` in `tests/gateway/test_link_and_tunnel_limits.py`, an expected failure against the built-in hub. A stock hub was not tested.

**Cost.** None.
