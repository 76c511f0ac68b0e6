# A second key split the district

- **Found by** the testers of operations and of messaging leads, both models.
- **Symptom.** A restart between two revocations, or a second key just after the switch to the first, blocked orders for 30 minutes.
- **Cause.** `_apply_grant` made the node's own sending epoch its oldest accepted one, and one timer served all keys.
- **Fix.** `KeySchedule` holds a lower bound of each publication's age, and schedules merge by the greater age. The sending epoch and the accepted epochs follow from it separately. Wall clocks were rejected: one fast clock would retire a key in the whole district.
- **Test.** `test_restart_between_two_key_replacements_splits_nothing`, `test_handheld_that_gets_a_second_key_after_its_switch_stays_reachable` and the seeded `test_nodes_in_contact_exchange_messages_after_any_history`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** During a transition, `district.ages` is rewritten every 5 minutes, and an advertisement has up to 6 more bytes. A grant has 4 more for each overlapping publication. Earlier releases cannot read the longer grant.
- **Open.** The tester of this fix, a model, showed on real processes that nodes on f8f1a7b get no key while two publications overlap. A request does not say which release sent it, and 0.2.0 reads every bit of its 46-byte grant.
  Omitting the further ages for a requester that lacks the key was tried. In a simulation, a handheld of this release then accepted the first key for 85 minutes instead of 60, which is [a worse bug](8-9-old-key-prolonged.md).
  An expected failure in the same file shows it.
