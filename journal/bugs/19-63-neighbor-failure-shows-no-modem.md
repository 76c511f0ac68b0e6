# A working gateway was shown as `no_modem` after its neighbor failed

- **Found by** the tester of the operator's tools and the tester of clients, both models, on real processes. It was a regression of the fix of bug 12.9.
- **Symptom.** An idle gateway's only neighbor stopped. A few minutes later, the gateway was `no_modem` for up to 25 minutes, although it carried messages.
- **Cause.** It probed any node that it had heard in the last 300 s, and took silence for its own failure.
- **Fix.** An unanswered probe counts only if its relay has been heard since. A handheld without a relay solicits only every 5 to 8 minutes, so its solicitation before the probe still counts.
  Waiting for its next one delayed the detection of a dead transmitter by up to 14 minutes, and failed an existing test.
- **Cost.** On a busy channel, a neighbor may send nothing during one probe, and the detection then waits for the next.
- **Test.** `test_working_gateway_stays_up_after_its_neighbor_fails`.
