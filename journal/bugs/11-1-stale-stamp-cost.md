# Texts read `received` while the outsider's client discarded them

**Found by.** The tester of outsiders, a model, on real processes with a stock client.

**Symptom.** After the client set a stamp cost, it proved each unstamped packet and then dropped it.

**Cause.** The sender used the stored cost, and did not wait for a refresh that was due. The proof gives no sign of the loss, and a handheld
hears no announces.

**Fix.** For a peer that announces a ratchet or a cost, as the stock client does, each text and each retry waits for a look-up from the last
10 s. A new position report accepts one from the last 30 minutes. The wait ends after 1.5 look-up timeouts, or 15 s for an emergency,
because the message may still get through.

A cost that changes within those limits can still lose a message, which only the client could prevent. Stamping every message at the highest
cost was rejected for its computing time.

**Test.** `tests/messaging/lxmf/test_changing_peers.py`: `test_text_follows_the_current_stamp_cost_and_ratchet`, simulated. Each fails at
f8f1a7b.

**Cost.** Each text to such a peer takes one more round trip: a path request for a 16-byte address, and an announce of 170 bytes plus its
name. That is about 1.6 s for each hop at 1 kbit/s, by calculation.

The tester of these fixes, a model, lost an emergency and a fifth text to unanswered look-ups. The likely cause of the latter is that the
radio's duplicate filter passes only four identical packets. A message without a current announce now has a stamp of cost 16, which took
0.07 to 0.18 s in five runs on the development machine, and an emergency no longer waits. An excessive cost was also looked up every 10 s,
and now every 30 minutes. The tests are `test_text_without_a_current_announce_has_the_highest_stamp` and
`test_excessive_stamp_cost_is_looked_up_once_in_half_an_hour`.
