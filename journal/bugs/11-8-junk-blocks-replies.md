# Junk at a handheld blocks its contacts' opportunistic replies

**Found by.** The developer of the reply links, a model, who recorded it in `outsider-replies.md`.

**Symptom.** One junk packet a second uses up the handheld's share. Valid messages from a stranger drew proofs, and so took a third of the
airtime.

**Cause.** A single packet has only the handheld's address, an ephemeral key and ciphertext. Only the handheld's private key tells a reply
from junk, and asking the handheld is the airtime that the limit protects.

**Fix.** Partly fixed. While it has a contact, a handheld proves at most five single packets of strangers in five minutes, so valid junk
becomes a flood for the gateway. Every kind of junk now opens a reply link.

A client that sends only single packets cannot use that link, and no rule at the gateway can prefer its packets. Junk that pauses for a
minute still gets 16 s of airtime each time, and a stranger that sends valid messages over a link still gets spare airtime.

**Test.** `tests/gateway/forwarding/test_outsider_limits.py::test_contacts_opportunistic_reply_is_admitted_during_a_flood` is an expected failure.
`test_flood_that_the_handheld_can_decrypt_opens_a_reply_link` in `tests/messaging/lxmf/test_link_lifetimes.py` bounds the airtime.

**Cost.** A stranger's sixth message in five minutes is shown, but proven only at a later retry.

**Why no fix exists.** The test's 60 junk packets and its reply are all random bytes of one size, so a gateway admits each with the same probability. Admitting all takes about 2 s of airtime
for each second. A ratchet key at the gateway would tell them apart, but would let a captured gateway read the messages.
