# A long update under a duty cycle delayed orders, and cut handhelds off

- **Found by** a model, when another fix changed the course of `test_key_overtakes_a_long_update_but_reaches_no_revoked_device`. Simulated only.
- **Symptom.** In that scenario with 0.3.0, 6 of 32 seeds had an order that took over 120 s, and up to 326 s.
- **Cause.** A relay's chunks, repeated requests and advertisements together used all of its credit. Separately, a handheld that stayed a few updates behind its relay never requested the key, and missed the switch.
- **Fix.** Chunks get 40% of the duty cycle instead of 50%, and a router waits for its server's pause before it repeats a request. Under a duty cycle, every node requests a new key first. On 64 seeds, the slowest order took 114 s, and the next 56 s.
  Charging requests to the chunks' share was rejected: they left the next relay a third of the rate. The longer timeout alone left orders of up to 370 s, and with the smaller share, handhelds missed the key on 4 of 32 seeds.
- **Test.** That test in `tests/node/updates/test_large_updates.py`, with two of the failing seeds added.
- **Cost.** At a 10% duty cycle, 120 additions take 163 minutes to the second relay instead of 149.
