# A gateway that was off reopened an SOS

- **Found by** a model, from the code.
- **Symptom.** A lone new coordinator showed a closed SOS as open. It repeated on real processes with 0.3.0, and not with the fix.
- **Cause.** The gateway missed the removal, and the other gateways kept no record of it.
- **Fix.** Gateways also keep the log entry of the end, under another id. A coordinator merges it only with its SOS, and only under the newest command key. If no online gateway has the end, nothing can show it, and the SOS is still open.
- **Test.** `test_copy_at_a_gateway_that_was_off_does_not_reopen_an_sos`.
- **Cost.** One slot of flash for each end, while alerts and ends fill at most half of the slots. The new coordinator sends a closure to the sender again.
