# A node was gone just after a pause (not reproduced)

- **Found by** testers, all models, as leads.
- **Symptom.** Just after SIGCONT, a handheld once exited with no log line, and a coordinator once refused API connections.
- **Attempt.** Six handhelds and three coordinators of 0.3.0, as real processes, had 1,202 pauses of 10 ms to 70 s, some directly after a start. None exited or refused a connection.
- **Cause.** Unproven. The watchdog counts heartbeats and CPU time, of which a pause adds at most one heartbeat, and it prints the stacks before it ends a process.
  One cause outside the node gives the same symptom: the kernel sends SIGHUP to a process group that is orphaned while a member is stopped. A paused handheld whose launcher exited died of it, with no log line.
- **Fix and test.** None.
