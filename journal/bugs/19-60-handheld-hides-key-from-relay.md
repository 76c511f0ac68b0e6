# A handheld with a newer roster delayed a revocation at its relay

- **Found by** the fixer of the network, a model, in the records of the final tester of 0.4.0. Under load and faults, a relay still lacked the key 550 s after a revocation. A newly added handheld was in its cell.
- **Symptom.** On an idle simulated channel, after 120 additions, the relay accepted the revoked device for 22 minutes instead of seconds.
- **Cause.** A radio sent its requests to the neighbor with the strongest signal among those that were ahead of it. That handheld had the additions, but not the key, so every early request went unanswered.
- **Fix.** A neighbor with a key that the node lacks outranks a stronger one, until it has left three requests unanswered.
- **Cost.** None.
- **Test.** `test_relay_takes_a_revocation_from_its_parent_beside_a_stronger_handheld`. The three simulated runs now take 20 to 160 s. An attempt on real processes did not reproduce this order of events with 0.4.0.

The rest of those records showed overload. Sixteen updates for eight new members took over ten minutes to cross a loaded relay, but the key and the revocation overtook them.
Every handheld that still lacked the key was revoked, or was behind that one relay and had bug 19.61 or was not yet in the relay's roster.
