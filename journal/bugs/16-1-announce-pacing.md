# A cold start could hide handhelds from a stock client

**Found by** `.ci/run`, on a clean clone of f8f1a7b.

**Symptom.** In `test_default_client_behind_a_second_stock_hub_learns_every_path[60]`, the client lacked 26 of 72 paths.

**Cause.** With slots 1.34 s apart, three announces could fall into two ticks of the second hub. With the repetitions of three earlier ones, they tripped the client's ingress limit.
[The design](../announce-pacing.md) had accepted that risk to finish a cold start in 15 minutes.

The failure needs late ticks. Undisturbed, the test passed 36 of 36 runs at 1.34 s. With each stock process paused at random for up to 0.2 s, it failed 9 of 20, lacking 3 to 57 paths.

**Fix.** Slots are 1.8 s apart. Three announces then span at least three ticks at the first hub, and two at the second, whatever the random delays of up to 0.5 s are.
Cold starts of 632 announces with a trip, of 300, in a model with ticks up to 0.1 s late and slots up to 0.2 s late:

| Interval, s | 1.34 | 1.5 | 1.6 | 1.7 | 1.8 |
| --- | --- | --- | --- | --- | --- |
| Two hubs | 177 | 57 | 18 | 0 | 0 |
| Three hubs | 281 | 142 | 57 | 13 | 0 |

The earlier model had no late ticks, and so found 1.6 s safe. At 1.8 s, the test with paused stock processes passed 20 of 20.

**Test.** `test_slots_do_not_trip_a_client_at_any_phase_of_two_hubs` in `tests/backbone/test_pacing.py` is that model, seeded. The two cold-start tests wait 0.46 s longer for each slot.

**Cost.** Outsiders behind other hubs learn 600 handhelds in 19 minutes after a cold start, instead of 14. Members' messages do not wait for slots.
