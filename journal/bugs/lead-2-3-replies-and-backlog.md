# Two unexplained P5 reports, and a backlog at a relay with a plain TNC

**Found by** earlier checks by a model: run M of `independent-check-storage-and-emergencies.md`, the power-loss run of `process-cluster.md`, and run L of `independent-check-final.md`.

**Attempt.** The fixer of the network, a model, repeated L and M once each on real processes, at eac10da:

```sh
python benchmarks/client_check/record.py L --seed 6913 --shift-s 190 --modem plain --load 400
python benchmarks/client_check/record.py M --seed 8809 --shift-s 190 --modem rnode --load 1000 --hubs 2
```

**P5.** Neither checker reported a dropped reply in either run, through 15 gateway restarts. The cause of the report in M therefore remains unproven. The power-loss run needs machines whose power can be cut, and was not repeated.
Each run had one other report: a coordinator's standby copy of an order was still pending 6 and 12 s after its expiry.

**Backlog.** It recurred in L, where 23 sends failed. The trace shows overload and steady progress. In the last 270 s, the one relay of that cell transmitted 50 distinct messages from coordinators,
and 38 distinct proofs. Three coordinators had just returned, and some proofs went to two of them. From 800 s on, the relay received 20 of its gateway's 42 frames, because the gateway cannot hear the handhelds that answer.
The relay meanwhile refused new routine messages, as designed. Each failure was reported to its sender, and 15 of 16 SOS delays were under 10 s.

**Fix.** None. The load exceeds that link's capacity, which no promise covers.
