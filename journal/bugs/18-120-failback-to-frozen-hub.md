# Nodes leave a working hub for a frozen one

- **Found by** the shard test, on real processes, once [the testbed's load no longer hid the outage](17-26-checker-misses-hub-outage.md).
- **Symptom.** With the first of two hubs stopped, every node returned to it after 60 s, 120 s and so on, and was offline for 20 s each time. The nodes did so at different times.
  In 7 of 10 runs, a text was still pending five minutes after its submission.
- **Cause.** `TcpUplink.poll_hub` took an accepted connection for a working hub. The kernel accepts connections for a frozen process.
- **Fix.** The probe installs a path to a temporary identity and requests it. Any byte from the hub is an answer, so that announces on a narrow uplink cannot delay it.
- **Cost.** About 220 bytes and one signature every 5 s for each earlier hub, while a node uses a later one.
- **Measured.** The unchanged shard test passed in 10 of 10 concurrent runs.
- **Tests.** `test_hub_is_reported_once_it_answers`; `test_quiet_stock_hub_answers_repeated_probes` shows that `rns` 0.9.3 answers.
