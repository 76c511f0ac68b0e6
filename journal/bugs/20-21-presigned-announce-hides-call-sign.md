# 20.21: a presigned announce hid an idle handheld's public call sign

**Found by** the tester of the gateway, a model, on real processes. It was a regression of [11.9](11-9-idle-handheld-has-no-path.md).

**How it showed.** A gateway lost its state and its hub restarted. The gateway published the anonymous presigned announce, and the call sign stayed missing until the handheld wrote to an outsider or restarted.

**Cause.** A confirmed path ended the gateway's requests, and a handheld sends an unasked announce only once in each boot.

**Fix.** `PresignedReplacement` asks each handheld whose stored announce is presigned, from 15 minutes after the gateway's boot. The path stays confirmed meanwhile. The gateway cannot know whose call sign is public, so it asks all.
Two other ways were rejected on paper. Leaving such a path unconfirmed would bring back the pace of 0.4.0, which ignores the duty cycle. An unasked announce after each restart of a gateway would look like a restart of the handheld, and start the check for a duplicate device.

**Cost.** One request, one announce and one slot at the hub for each such handheld, only on an idle radio and at most every 30 s. A low duty cycle stretches that interval. A handheld that is off is asked every 15 minutes until its entry expires.

**Test.** `test_gateway_that_lost_a_handhelds_own_announce_asks_for_it` and the two tests after it in `tests/gateway/paths/test_presigned_announces.py`, simulated. On real processes, with an idle handheld, the call sign was back within 19 minutes of the restart, and still missing with 0.5.0.
