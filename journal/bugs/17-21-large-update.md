# A large update outlasted the key's switch

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After 60 additions and a revocation at a 10% duty cycle, orders took two minutes, and handhelds were cut off at minute 30.
- **Cause.** Chunks used the whole duty cycle, and the key was granted only after the last of 122 updates.
- **Fix.** An early grant brings the key first, with the revocations that a relay needs to pass it on. Chunks get half of the duty cycle, and a handheld keeps later chunks.
  In single simulated runs with two relays, 24 handhelds, 5% loss and 120 additions, every handheld had the key after 21 minutes, and orders took at most 32 s.
  Without the kept chunks and with an advertisement after each update, the median handheld had 74 of 123 rosters after 6 hours, and orders took up to 618 s; those additions were longer. A third of the duty cycle took about an hour more than half.
  In one simulated run of the default district at 1,000 messages an hour, 592 of 600 handhelds had the key at the switch, against none at f8f1a7b, and 93% of messages were on time, against 65%.
  While handhelds that were behind their relay still advertised, it was 569 and 88%.
  The roster still took 2.7 hours to reach the relays, and 1.7 without a duty cycle, because each chunk is requested singly. Until then, relays refused the new members, and accepted the revoked one for up to an hour.
- **Test.** `tests/node/updates/test_large_updates.py`.
- **Cost.** Two new message types, and up to 1,024 chunks in a handheld's memory. Under a duty cycle, a long update has half of the airtime that it had.
- **Later.** The tester of these fixes, a model, found two faults on real processes. A handheld beside an unlisted gateway made two useless early requests before each chunk, and its SOS waited 8 minutes.
  It now makes none to such a server, and ever fewer to any other. A restart also discarded an early key, which is now kept but not granted. Each has a test in the same file.
  The default district's run then had 578 handhelds with the key at the switch, and 95% of messages on time.
  A gateway that had just started also spent its little credit on chunks, as at f8f1a7b, and carried no SOS for 4 minutes. Chunks now start without a burst, and get a fifth of the duty cycle for 6 minutes.
  On six simulated seeds, three orders took 159 to over 400 s before, 130 to 229 s without the burst, 98 to 135 s with beacons first as well, and 31 to 47 s with the smaller share, against 5 s with no update.
- **The revocation.** A relay or gateway now refuses the members that an early grant lists, until its roster has every change before that key. The list has 42 addresses instead of 16, unless the MTU is below 148 bytes.
  With that alone, the second relay took up to 686 s, because it was never eight updates behind the first, and six additions delayed a revocation by 557 s at a 10% duty cycle.
  A node therefore also requests the early grant at the second update that needs several chunks, and [always under a duty cycle](18-86-long-update-delays-orders.md).
  In 32 simulated runs with 3 to 120 additions, both relays then refused the device after 17 to 137 s. On real processes with 60 additions, a relay had the grant after 11 s, and rejected the frames that one on 0.3.0 accepted.
  A request at the first such update took at most 119 s, but let the key overtake a single addition or command key, and was rejected.
  Only a member with the new key vouches for the list. A captured one can have a neighbor refuse others until the roster arrives, but it can disrupt routing anyway. Handhelds and coordinators therefore ignore the list, except for their own grants.
  A signature of the authority for each revocation would need a new roster format.
- **More than 42 revocations** still waited for the roster. A relay or gateway now requests them in pages, and grants the key once it has the last.
  A page is tagged with the new key, so it needs no nonce, and any server that grants that key can continue the list. A bitmap would need 13 frames in a roster of 8,000, and a grant in each page would halve it.
  In 12 simulated runs with 60 additions and 43 or 130 revocations, both relays refused every device after 80 to 325 s, against 40 to 147 minutes with 0.4.0.
  On real processes with 70 revocations, a relay had both pages 21 s after the publication.
  It costs two message types, and a Python integer for each pending revocation. A server of 0.4.0 ignores the request, so the relay behind it waits as before.
- **What remains.** Additions are as slow as before: 120 of the longest took 82 minutes to the second relay, and 163 at a 10% duty cycle, where their chunks use all of their share.
