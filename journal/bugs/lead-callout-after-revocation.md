# Messages around a call-out after a revocation seemed slower in 0.3.0 (no regression)

- **Found by** a model that repeated `benchmarks/callout_after_revocation.py` on three seeds.
- **Symptom.** 88 to 98% of the other messages were on time, against 96 to 99% in 0.2.0.
- **Measurement.** The same scenario was simulated once with each release on seeds 9001-9012. Both have a mean of 93.2%. The first three seeds happen to favor 0.2.0.

  | Release | Percent on time, by seed |
  | --- | --- |
  | 0.2.0 | 98.0, 96.0, 98.9, 83.7, 96.9, 72.8, 97.3, 97.3, 96.3, 83.2, 98.3, 100 |
  | 0.3.0 | 93.9, 97.6, 93.6, 85.3, 98.4, 85.1, 95.7, 98.7, 91.4, 85.7, 97.9, 95.3 |

- **Wrong guess.** 0.3.0 does not send more requests, grants or advertisements: on three seeds, the counts were similar.
- **Cause of the late messages.** On seeds 9001 and 9003, most were in a few cells around a relay that got the key minutes late. The call-out's proofs and retries saturated its parent's channel, and its requests for the key went unanswered.
  Without the revocation, both releases had 98 to 100% on those seeds.
- **Fix and test.** None.
