# The promise checker excused more than the promises

**Found by:** a review of the checker and the documents by a model

**Symptom:** The checker passed an outsider's reply that was refused at 1,500 queued bytes, a member's reply of any age that was challenged after a pause, and 96 KiB of objects
beside the budget. It reported only 46 of 49 planted drops.

**Cause:** Each limit was set with a wide margin, or after a failing run, and not from the promise.

**Fix and tests:** Each test below fails with the earlier rule.

| Excuse | Now | Test in `tests/testbed/` |
| --- | --- | --- |
| `congested` | Over 4,500 queued bytes, or 95% of 160 s of the duty cycle, or an airtime limit that the uplink bytes show to be exceeded | `test_refusals_before_the_queue_is_full` |
| `gateway_down` after a pause | The reply's stamp must be too old for an answer. If no earlier delivery has shown the sender's clock, any age still passes. | `test_pause_does_not_excuse_a_reply_whose_challenge_must_be_answered` |
| Objects | 62 KiB on a gateway and 36 KiB on a relay, against measured peaks of 58,236 and 31,304 bytes. Most of that is the interpreter's views, functions and instances. A fixed table of up to 8 KB still fit in that margin, so the checker also counts items, which the interpreter's overhead hardly affects. It allows about 115 more than the fixed parts have, which is 1 KB of references, because runs peak at 45 to 55 more. | `test_table_outside_the_arena_breaks_p3` |

The planted run now gives 48 reports for 49 drops. The other packet arrived four times at once, and its bytes were transmitted 0.1 s later, so nothing was lost.
The test required reports for 50% of the drops, and now requires 85%.

The 2,000 simulated fault schedules gave no violation of the narrower rules. Schedules 408, 614 and 978 failed for another reason. A handheld had abandoned a link request 5 to 57 s before it
reached the gateway, so the gateway freed the entry and dropped the link proof. The checker already exempted a link that its handheld has closed, but saw closes only on the uplink,
where a pending link has none. Sending no close passed these schedules, but left unanswered requests in the gateway's table. The checker now also sees closes on the radio, which widens it.
`test_link_proof_is_a_reply_unless_its_handheld_has_closed_that_link` limits that to the same link, handheld and gateway. A second model read and accepted this change.

**Members' bytes.** `congested` still counted members' packets toward the 4,500 bytes, which the promise does not. A gateway that refused replies behind members' packets therefore passed.
Each listed refusal now has the outsiders' bytes and the queue's capacity. Members' packets excuse it only through the duty cycle or a queue without room, and the new rule excuses nothing that the earlier one reported.
`test_limit_on_outsiders_bytes_that_counts_members_packets` plants that fault, and `test_members_packets_excuse_a_refusal_only_by_filling_the_queue` has the boundaries. Both fail with the earlier rule.

**Cost:** The log of refusals takes 64 bytes more of a gateway's arena.
