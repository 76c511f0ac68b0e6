# A handheld could not reach an outsider with a new ratchet, or with AES-128

**Found by.** The tester of outsiders, a model, on real processes with a stock client.

**Symptom.** Texts to a reinstalled client failed. With frequent position reports, every attempt used AES-256, which the stock client cannot
read.

**Cause.** A handheld refreshed an announce only after a day. The cipher alternated for each message, and each new report started again with
AES-256.

**Fix.** The look-ups of `11-1-stale-stamp-cost.md` also fetch the ratchet. The cipher alternates by the count of unanswered packets to
the peer.

**Test.** `tests/messaging/lxmf/test_changing_peers.py`: `test_text_follows_the_current_stamp_cost_and_ratchet` and
`test_frequent_reports_try_both_ciphers`, simulated. Each fails at f8f1a7b.

**Cost.** None beyond those look-ups.
