# Tests were loosened after they failed

**Found by:** a review of the history by a model

**Symptom:** Ten commits changed a test or its rig after a failure, and nobody else checked the change.

**Cause, fix and test:** A model that wrote none of these commits checked each. The real-time runs used real processes on a loaded machine.

| Commit | Change | Evidence | Result |
| --- | --- | --- | --- |
| 81a4340 | A wait of 900 s instead of 70 s | With 70 s, 20 of 20 simulated seeds pass. | Restored in `test_orders_of_two_authors_are_shown_in_written_order_and_resent_once`. |
| 9bda677 | A revocation had 600 s to spread instead of 300 s, and frames were no longer counted. | The old test passes on 20 of 20 simulated seeds. | Restored as `test_congestion_slows_update_frames_but_a_revocation_still_spreads`. |
| 2ce7ef3 | The clone started only after the original's announce. | This hid a bug, which is now fixed: copies with equal announces went undetected. The old test passed 30 of 30 runs. | Restored in `test_cloned_handheld_is_reported_by_real_processes`. |
| d016fcf | A congested relay had to spare its TNC for 90 s instead of 120 s. | `test_congested_relay_does_not_overflow_a_tnc_within_five_minutes` requires 300 s of the same node. | A stricter test exists. A gateway, which the old test did not cover, waits only 90 s. |
| d0a5d14, dfea372 | Each unplugging case stops its coordinator. | The old form ran up to four coordinators with one key. It failed 10 of 10 runs, and the nodes reported the duplicates. The new form passed 10 of 10, with the same shared hub, keys and limits. | The old test was wrong, and the new one is as strict. |
| cb84510 | The power-loss rig records each boot as a crash. | In a scripted run of the checker, the old form reported a reply that the gateway held at the power loss. Both report one that is dropped a second after the boot. | The old rig was wrong. It cannot see when an outage starts, so the excuse covers a reply that arrives before the boot. |
| 525e04e | That rig reads an uplink 1 s late, and expects an outsider's point of interest as text. | In a scripted run, tunnels seen before the boot give a false violation, and absent tunnels still give a true one. The text is documented, and is compared exactly. | The old rig was wrong, and the new one is as strict. Neither change was run on virtual machines again. |
| 7e6b4d2 | An SOS delay is measured within a shift. | By reading only: the old check counted time off duty. The limit is still 180 s, and a default shift lasts 210 s. | The old check was wrong. Only a start in a shift's last 180 s can go unjudged. |
| 0c8891b | A first text to a stock client had 240 s instead of 120 s, and by accident 360 s instead of 240 s in the stamps test. | With 120 s, 4 of 10 runs of the two tests failed. Over two hops, the passing texts took 113 to 115 s. The first attempt used only AES-256, which rns 0.9.3 cannot read. | Restored to 120 s, and to 240 s with stamps. A peer that announces a ratchet now gets the first attempt with both ciphers (`test_first_text_needs_no_timeout_to_find_the_cipher`). |

**Cost:** One more packet for the first message to each such peer. Trying AES-128 first would only have moved the delay to clients that have only AES-256.
