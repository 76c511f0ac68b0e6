# Four faults with members that were added by certificate

| Symptom | Fix | What remains | Test |
| --- | --- | --- | --- |
| After a key replacement, an expired guest's SOS was a silent warning without a position. | Its distress frame has 20 more bytes: its last fix and that fix's age, encrypted for `command`. The gateway sends them to every coordinator, whose console raises the alarm. | No text, no answer, no map marker and no feed. A small MTU has no room for the fix. A recorded frame can be replayed with its old fix until the next statement. | `test_expired_guest.py`, `console/test_emergencies.py` |
| A team of the day listed the next holder of a revoked guest's short address, who would get its messages and SOS. | A coordinator that stores the new certificate sends the list again. | A handheld that misses that notice keeps the old list, and reads as failed. | `test_reused_address.py` |
| A handheld refused the first message to a later member's call sign. | The request waits up to 15 s for the lookup. A gateway now also answers for an unknown name, so a typing error does not wait that long. | An SOS does not wait, and without a gateway nobody answers. | `test_later_member.py` |
| A gateway that could not store a certificate dropped that member's SOS. | It forwards such a member's emergencies for `command`, within the rate of expired guests, and the coordinators verify them. | No proof or answer returns, and an unpublished member is still refused. | `test_admission.py` |

The fix could have been in the clear, or under the district key of epoch 0. Both would show a casualty's position to relays and to revoked devices.
The alert table was no way to carry it: its ten entries have two bytes of value each.
