# End-to-end retries and pacing

## Problem

A lost message must be retried soon enough to be proven within 120 s. Under overload, a retry of a message
that is only delayed adds to the delay. A coordinator sees no radio queue, and may submit 600 texts in 30 s,
some to handhelds that are off.

## Method

One coordinator sends one text to each of 600 handhelds in 30 s. The messengers are real. The network is a
model, not the radio simulator: one queue of at most 120 s, served at a fixed rate, with a 12 s base round
trip and 3% loss each way. Each cell is one run, and gives the seconds until every reachable handheld had
proven its text, then the packets sent. The time is set by the last retry, so differences of about 150 s are
noise.

| design | 1 packet/s | 0.5 packet/s | 1/s, 100 off | 1/s, 300 off |
| --- | --- | --- | --- | --- |
| no window, fixed 35 s timeout | 730 / 3,047 | 1,435 / 4,493 | 1,075 / 3,709 | 2,775 / 8,753 |
| no window, adaptive timeout | 1,085 / 2,028 | 1,640 / 3,018 | 1,075 / 2,491 | 2,695 / 6,166 |
| window, probe window of 48, fixed timeout | 735 / 718 | 2,420 / 1,213 | 1,780 / 1,850 | 1 expired / 4,916 |
| window, no probe window, adaptive timeout | 795 / 639 | 1,540 / 640 | 1,100 / 868 | 54 expired / 1,067 |
| + probe window of 48 | 890 / 640 | 1,420 / 639 | 1,240 / 1,121 | 3,455 / 2,933 |
| + probe window shrinks to 2 under routine load | 890 / 640 | 1,420 / 639 | 895 / 758 | 2,570 / 1,319 |
| + a timeout shrinks the window by 1/8, not 1/2 | 775 / 639 | 1,410 / 639 | 980 / 823 | 1,230 / 944 |
| **probe window shrinks to 6 (chosen)** | 775 / 639 | 1,410 / 639 | 955 / 823 | 1,445 / 1,063 |

Without a window the burst ends no later, but takes five to seven times the packets and keeps the queue full
for all other traffic. The minimum of 6 probes costs time with 300 handhelds off. It was chosen so that a busy
coordinator still polls a failed valley three times as often.

## Wrong guesses

- A separate window for silent recipients was expected to isolate them. It did not: their probes filled the
  bottleneck, proof times rose, and the routine window shrank. Probes have to yield to routine traffic.
- A timeout was first treated as half a congestion signal. Proof time is the better signal, since a timeout
  often means that the recipient is off.
- Emergencies first shared the routine backoff schedule, which allowed only three attempts in 60 s.
- Longer timeouts for late LXMF attempts (0.2 s a byte in place of 0.06) made no measurable difference in 30
  simulated fault schedules: 34 against 35 failures among 326 messages between handhelds and outsiders. They
  stay because, by calculation, faster retries of a long text exceed a gateway's 2% share for that handheld.

## Identical retries

Routine retries are byte-identical, so radio queues merge them and duplicate filters drop them for 25 s. That
sets the minimum timeout of 30 s. An emergency alternates one bit outside the message id, and so does its
proof, which permits 15 s.

A query saves airtime only if the proof was lost, and costs a second round trip if the message was. With equal
odds and about 32 bytes of frame overhead, the calculated break-even is an envelope of about 100 bytes.

## Text burst under the schedule

Seconds to the last of 1,200 proofs: simulated, one run each, at 1,000 messages an hour and one announce a second.
Seed 6 had 67 to 94 messages unproven after 20 minutes with every option.

| option | seed 1 | 2 | 3 | 4 | 5 | 7 |
| --- | --- | --- | --- | --- | --- | --- |
| proof time target of 35 s | 808 | 892 | 834 | 1,237 | 1,094 | 1,172 |
| target of 70 s | 1,011 | 1,158 | 857 | 1,206 | over 1,260 | over 1,260 |
| request backoff of at most 6 cycles | 808 | 887 | 794 | 1,190 | 1,155 | over 1,260 |
| queued attempts renewed | 671 | 769 | 659 | 1,193 | over 1,260 | 1,192 |
| **renewed, target of 50 s (chosen)** | 866 | 897 | 871 | 1,129 | 1,007 | 1,092 |

The guess that the coordinator's window was the limit was mostly wrong: the last messages are replies. A weak
handheld loses every collision in the request slots. Its packet then expired unsent after 150 s, and the outbox waited
a whole timeout with nothing queued. Renewal removes that gap.

The longer target helps the slow districts and costs time in the others. The code uses 0.6 of the minimum timeout,
which is 51 s under the schedule. Other traffic during the burst was 69-84% on time, against 75-86% before. The
remaining late messages on these seeds are behind relays with about 30 to 60 handhelds.
