# The test of reply links slept instead of waiting for the link

**Found by.** A developer, a model, from a failed run of CI.

**Symptom.** `test_stock_client_replies_to_a_flooded_handheld` slept 30 s for a handshake of up to 27 s. A slower handshake failed it two
minutes later, for another reason.

**Cause.** The test could not see whether the client had the link.

**Fix.** It now asks the client, with the same limit of 30 s. A reply that the client writes before the link exists is a packet to the
flooded address, which `11-8-junk-blocks-replies.md` covers.

**Test.** That test.

**Cost.** None.
