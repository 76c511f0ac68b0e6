# A duty cycle's backlog refused proofs and path responses

**Found by.** A comparison of the documents with the brief, by a model.

**Symptom.** Above 160 s of waiting airtime, a gateway refused an outsider's first proof and a requested path response, which were said to always pass.

**Cause.** The limit applied to every packet of an outsider. A refusal saves nothing here, because the handheld then repeats its message.

**Fix.** Both now pass while the queue has room. Only the state budget limits them.

**Still open.** A contact's messages beyond its guaranteed share are refused above 4,500 queued bytes, although the queue can hold 15,000. That value is a choice, and not physical.
Raising it to all but 1,500 bytes was built and undone: in `test_flood_that_the_handheld_can_decrypt_opens_a_reply_link`, a stranger's flood then took 93 s of 400 s of airtime instead of 22 s,
and the limit is 60 s. `test_contacts_replies_use_the_whole_radio_queue` is an expected failure.

**Test.** `test_first_proof_and_path_response_pass_a_duty_cycles_backlog` in `tests/gateway/forwarding/test_outsider_limits.py`, simulated.

**Cost.** Such a packet can wait for over 160 s, and members' routine packets wait behind it.
