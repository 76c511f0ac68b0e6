# A proof that an outage had delayed left before the second copy

- **Found by** a model, which looked for the mistake of bug 20.80 elsewhere. It was shown in the simulator only.
- **Symptom.** A coordinator lost its uplink just as it saved a message to `command`. When it returned, the handheld showed the message as delivered, while the online peer did not have it yet.
- **Cause.** Its commit requests went unanswered during the outage, so it took itself for alone and queued the proof. The queue repeats a packet for 82 s, and at once after a registration.
- **Fix.** A registration takes each such proof back from the queue, and starts the wait for its entries again. No proof enters the queue during an outage.
  That also ends a starvation in 0.5.0: with an uplink that worked for 20 s in every 220, a lone coordinator's proof of an SOS always expired in the queue, in 1,500 simulated seconds. It now arrives after 433 s.
  A first version limited the repeated wait for each packet. Copies of an SOS have different proofs and one log entry, so they held each other; the limit is now for each entry.
- **Cost.** Such a proof is a round trip later, or 32 s if the roster has other coordinators and none answers. For a lone coordinator whose uplink works for 10 s in every 50, the proof of an SOS took 100 s instead of 44 s.
- **Test.** `test_proof_that_an_outage_has_delayed_waits_for_the_online_peer` in `tests/incident/streams/test_second_copies.py`.
- **Follow-up.** The tester of this change, a model, ran a lone coordinator on real processes with an uplink that dropped for 3 s after every 20 s. The proof of an SOS took 77 to 147 s, against 8 s in 0.5.0, and after 120 s the sender alerted its neighbors.
  An entry that had already waited 64 s across registrations waited again. Now only its first registration can restart the wait, and one run of the same case took 75 s. The rest is the cost of the fix of bug 19.54.
- **Open.** A proof is taken back only at the first registration. If that connection fails before any peer answers, and the second outage outlasts the wait, the proof leaves with the next registration, just after the log's announcement. The case `proof_after_two_outages` is the expected failure.
  Without that limit, an uplink that works for 10 s in every 50 would never carry a lone coordinator's proof of an SOS (`test_lone_coordinator_with_an_unstable_uplink_proves_an_sos_in_bounded_time`).
