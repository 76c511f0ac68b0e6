# A flood that the handheld could decrypt opened no reply link

**Found by.** The tester of clients and connectors, a model, on real processes with a stock client.

**Symptom.** Junk encrypted to the handheld's public key, or a stranger's text every second, blocked a contact's direct replies.

**Cause.** Only undecryptable packets and unfinished links counted as a flood.

**Fix.** Every packet or link that brings no verified message of a contact counts. The retries of one message count once.

**Test.** `tests/messaging/lxmf/test_link_lifetimes.py`: `test_flood_that_the_handheld_can_decrypt_opens_a_reply_link`, simulated. Each
fails at f8f1a7b.

**Cost.** Three ordinary messages of strangers in 15 minutes also open reply links.
