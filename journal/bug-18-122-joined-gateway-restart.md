# A joined gateway's restart delays orders and loses a reply (open)

- **Found by** the tester of the radio fixes, a model, in 4 of 4 runs on real processes with accelerated clocks.
- **Symptom.** A gateway whose hub has no coordinator had joined another tree, and restarted. An emergency order to its handheld took 260 to 273 s, and a contacted outsider's reply did not arrive.
- **Cause.** By the code, `Boundary` assumes a coordinator for 132 s after its start, so the gateway is a root again. The hold-down of `CommandReach` follows.
- **Fix.** None yet: time ran out.
