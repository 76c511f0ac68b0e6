# Outsiders' replies: spare airtime and reply links

## Problem

A gateway gave all outsiders' packets for one handheld 2% of the airtime, even on an idle channel and after the handheld had
written to an outsider. Junk aimed at the handheld used the same 2%. The table counts how many of 14 replies, sent 15 s apart over
one hop, were proven within 120 s (simulated, seeds 1 to 3; the flood starts 300 s earlier).

| Junk, one packet a second | Before (8c54041) | After |
| --- | --- | --- |
| None | 10, 10, 10 | 14, 14, 14 |
| Data | 2, 0, 2 | 14, 14, 14 |
| Link requests | 2, 1, 2 | 14, 14, 14 |

Behind two or three relays, nothing was refused either, but the radio did not keep up with one such exchange every 15 s.

## Spare airtime

Replies may now exceed their share while the radio queue is at most half full. The difficulty is to keep junk from doing the same.
The measure is the junk's share of the gateway's time over 900 s, for a handheld that has a contact and is powered off. The limit is 5%.

| Rule that ends spare airtime | Result |
| --- | --- |
| More arrives than the radio could carry | 11%. Only one junk packet in 19 has a valid size, so one packet a second looks like a brisk conversation. |
| 24 s admitted without a proof | 5.8% |
| 16 s admitted without a proof | 4.9%, but under a heavy flood each real proof let the junk fill the queue again, and 2 of 14 replies were late. |
| 16 s arrived without a proof, counted up to 48 s; a proof deducts 16 s | Chosen. The excess decays within a minute and the count ends after 110 s of silence, so that replies recover after a flood. |

An attacker who sends valid messages draws proofs, and can take a third of the gateway's airtime while the queue is short and the
handheld has a contact. One who pauses for 110 s between bursts gets about an eighth. Both had 2% before. This is the price of not refusing replies.

## Reply links

A link id is unknown to an attacker who is not on the path, and an LXMF client reuses a link whose initiator has identified itself.
The spare airtime is needed here too: with the link's guaranteed 3% alone, a reply was refused in four of six runs.

- Opening a link for every contact would add about 500 bytes to each conversation, so the handheld waits for three junk packets.
- The initiator's link proofs have an ephemeral key, which P1 does not accept. Using the identity key for the link would show the hub
  which handheld wrote to which outsider. The handheld therefore sends a second proof, at 102 bytes a reply.
- The handheld cannot see a link die with its gateway's connection, so it replaces the link every 330 s. After a gateway restart under
  a flood, one reply took 310 s.

A stock client (lxmf 0.6.2, on a stock hub, against real processes) delivered 5 of 5 direct replies on such a link under 50 junk
packets a second. Its opportunistic messages do not use links, and nothing helps a stranger's first message.

## The slow handshake on the contention radio

A reply link took so long that the test with a stock client had its wait raised from 30 s to 90 s. A gateway admits 16 s of a flood's airtime
before it recognizes the flood, and with a gap after each frame that takes a minute to send. Simulated with one hop and 50 flood packets a second,
from the link request's arrival at the gateway until the outsider has the identification:

| Change | Seeds | Time |
| --- | --- | --- |
| None. The link proof waits behind the flood. | 1-10 | 32-73 s |
| Link packets rank with proofs. | 1-10 | 22-61 s |
| Also, a full gateway does not pause a link packet's fragments. | 1-20 | 11-28 s |

The queue order looked like the whole cause, but gained little. The flood's backlog also made the gateway advertise that it was full, and the
two fragments of the identification counted as a new message. The test waits 30 s again, and passed in one run on real processes. A cell's routine
messages still pause while the gateway is full, which was the first 45 s of the flood in the one trace that was read.

## The handshake's tail

The test with a stock client failed once in CI: the first reply was not delivered in 120 s. The likely cause is that the client wrote before it had the
identification. It then opens a link of its own, which competes with the flood, and lxmf 0.6.2 forgets the reply link when that attempt fails.
Twenty seeds had hidden the tail. Same simulation as above:

| Change | Seeds | Median | Over 30 s | Worst |
| --- | --- | --- | --- | --- |
| None | 1-200 | 17.7 s | 1 | 31.5 s |
| A handheld's link packets and their fragments get no random first delay. | 1-200 | 12.4 s | 2 | 40.5 s |
| Also, link packets precede overdue downward packets. | 1-600 | 12.4 s | 0 | 27.0 s |

The full gateway raises the handheld's congestion level to 5, so each of the three handshake frames drew up to 18 s of delay. The delays could also
put the identification ahead of the packet that activates the link, and a stock client listens for it only on an active link. The first change alone made the worst
case worse: the flood's backlog was over 60 s old by then, so it overtook the link proof. The 2% of runs over 20 s each lost a frame.

On real processes the flood's backlog was older when the handshake began, so the fault was far more common than in the simulator. The test failed in 6 of 14
runs before these changes; in the three logs that were read, the client opened its own link before the handheld's was ready. It passed in 20 of 20 afterward, with its limits unchanged.

## The first text to a client with AES-128

A test with a stock client once timed out on its first text, before any fault. The client's log showed that the first attempt arrived after 38 s and could not be decrypted,
because a node tries AES-256 first. The second attempt follows only after the sender's timeout: in 61 of 61 repetitions over two hops, the text was still pending after 45 s.
The test's general timeout of 120 s thus had to cover two attempts. It now allows 120 s more for a first text, and the steps after the faults keep their limit.
A shorter first timeout would help such clients, but would repeat long packets that are only delayed. It was not measured.
