# Study: receiver-driven cells on several frequencies

Contention cannot reach 12,000 messages an hour, with [fewer bytes](study-fewer-bytes.md) or with [more frequencies](study-frequency-contention.md), because hidden senders collide.
Here each relay decides who transmits on a frequency of its own. Each node keeps one half-duplex modem, which can retune.
Every figure is from the [frame-level model](../benchmarks/studies/README.md) in `benchmarks/studies/scheduled_cells/`. Seeds 825-848 tuned it, and seeds 849-872 gave the results.
[cell-planning](cell-planning.md) continues this study.

```sh
python benchmarks/studies/capacity.py scheduled_cells --seeds 849 872 --common "shrink_factor=1 load=14000" "" four "aggregation=0"
python benchmarks/studies/run.py scheduled_cells --seeds 825 825 --fields "" "load=12000 details=2 verify=1 trace=5"
python benchmarks/studies/roofline.py --seeds 849 872
```

## Results

| Case | Design in `designs.toml` | Median | 25th percentile | Worst |
| --- | --- | --- | --- | --- |
| 8 frequencies | | 15,100 | 13,700 | 10,100 |
| 16 frequencies | | 15,500 | 14,500 | 9,400 |
| 4 frequencies | `four` | 10,400 | 8,600 | 5,300 |
| 2 frequencies | `two` | 1,200 | 1,000 | under 250 |
| MeshCore's timing | `meshcore` | 14,400 | 12,800 | 9,500 |
| A duty cycle of 10% | `duty` | 1,200 | 600 | under 250 |
| Dense, 16 frequencies | `aligned` | 9,200 | 7,600 | 5,200 |
| Contention on one frequency | | 4,600 | 4,100 | 3,500 |
| Roofline: gateways' payload; all relays'; with the handhelds' access | | 74,400; 62,400; 46,300 | | 50,400; 41,500; 29,500 |

| Load | Time to proof, p50 and p99 | Emergencies' p99 | Highest duty cycle |
| --- | --- | --- | --- |
| 1,000/h | 15 s, 55 s | 27 s | 16% |
| 4,000/h | 18 s, 63 s | 37 s | 21% |
| 12,000/h | 26 s, 94 s | 74 s | 28% |
| Capacity | 27 s, 111 s | 83 s | |
| 1.5 times the capacity, with 12% late | 37 s | 307 s | |

At capacity, the busiest gateway spends 25% of its time on links' payload, 24% on their headers, turnarounds and timeouts, 14% on cell frames, 14% on granted slots, 5% on used random access slots and 18% on unused ones.

### What each mechanism gains

| Change, with 8 frequencies | Median | Worst | Ratio |
| --- | --- | --- | --- |
| No aggregates | 13,077 | 8,641 | 0.89 |
| Random frequencies | 3,565 | 743 | 0.24 |
| No load balancing at all | 10,004 | 8,251 | 0.72 |
| Shortest-path trees | 12,490 | 9,037 | 0.85 |
| No prices for handhelds | 13,637 | 9,144 | 0.91 |
| One cell frame between appointments | 11,254 | 7,920 | 0.74 |
| One poll a visit | 13,294 | 9,009 | 0.91 |
| No notices or confirmed first answers | 14,168 | 8,810 | 0.95 |
| No background scan | 13,809 | 8,456 | 0.90 |
| No direct frames | 14,358 | 9,421 | 0.97 |
| No clock filter | 14,224 | 9,103 | 0.94 |
| Request-only slots | 15,256 | 9,522 | 1.00 |
| 44-byte slots always | 14,427 | 9,314 | 0.95 |
| No holding of shares | 15,202 | 9,549 | 1.00 |
| Retuning takes 250 ms | 14,504 | 8,584 | 0.95 |
| The host takes 150 ms | 13,646 | 8,241 | 0.91 |
| Headers 3 bytes longer | 14,440 | 9,502 | 0.95 |

### Audit

A second model reproduced its figure, and found no oracle for queues. It found these weaknesses, with 8 frequencies and `shrink_factor=0.6`.

| Change | Median | Worst |
| --- | --- | --- |
| The plan was made for 1,000/h | 9,200 | 6,200 |
| The plan is always made for 12,000/h. The median time to proof is then 23 s at any load. | 15,300 | 9,200 |
| The plan assumes evenly spread handhelds | 13,500 | 7,000 |
| Hosts stall for 100-300 ms in 2% of their reactions; 150 ms to save and sign; 3 more header bytes; a poorer survey | **12,400** | 7,300 |
| Those, with the even plan | 10,900 | 7,400 |
| Only: a link's loss applies to each 64 bytes | 10,900 | 6,400 |

- **The join, the survey, replanning and failover are not modeled.** They are the hardest part. Random frequencies give 3,600/h.
- A concentrated search on other terrain had 12,100 to 15,900/h with a fresh plan, and 8,300 to 11,400 with an even one. Its emergencies' p99 was over 70 s.
- With 300 handhelds around one gateway, the limit is that one radio: 3,600 to 4,600/h with a fresh plan, and 1,100 to 2,400 with an even one. Hundreds that boot at one site are mostly late.
- Where all radios hear each other, it needs 16 frequencies and the aligned mode, and then carries 6,000 to 9,000/h. With 8 it fails.
- A late response can end an exchange while the repeated poll is still in the modem. That crashed the model, which now lets that poll decide.
- The handheld's header of 7 bytes has no room for the model's added fields.

## Protocol

Numbers are the defaults, for 8 or more frequencies and the testbed's modem. *Relay* includes gateways.

Each relay owns a *home frequency*, on which only it decides who transmits. A relay that is no gateway *visits* its
parent's frequency once a *period* T. In the rest of its time it polls its own children and serves its *cell* of handhelds.

```
gateway   | poll A |  A  | poll B | B | cell | grants | slots | cell | grants | slots  | poll A ...
relay A   |    visit     | poll C | C | cell | grants | slots | cell | grants | slots |   visit ...
```

### Frames

Headers include the sender and the 4-byte tag. Packets are as in the contention model: a header of 4 bytes upward, 3 downward and
2 from a handheld. Outsiders' packets are two fragments of 122 bytes.

| Frame | Header | Fields | Items |
| --- | --- | --- | --- |
| Cell | 13 | Sequence number, timestamp, price, slot size and count, congestion level, item counts | Acknowledgements 2, notices 1 (and 1 for the group), packets, grants 3 (1 if it follows a packet), and every 120 s a beacon of 20 |
| Poll | 11 | Child, sequence number, last response received, timestamp, price, granted bytes, *backlog* and *may continue* bits | Downward packets |
| Response | 9 | Bitmap of the last 8 polls received, backlog in bytes | Upward packets |
| Handheld | 7 | Requested bytes, *retry*, *emergency* and *confirms* bits, attach counter | Packets, inquiries 3 |
| Direct | 8 | Recipient | One message or proof |

The beacon has the timebase, the frequency, period and depth, and a bitmap of the neighbors' frequencies.
A gateway merges up to 10 coordinators' proofs for one cell: 49 bytes, and 19 for each further share. Relays forward an aggregate whole.

### Time

A timestamp is the time at which the sender gave the frame to its modem. The receiver takes the least delay of its last 16
timestamps, minus the expected minimum (jitter / (n + 1) + 8 ms), as the clock offset. A slot therefore needs a guard of only 35 ms.
A window starts after the frame's airtime, the largest host latency, 20 ms of processing and the transmit jitter.
Only polls use carrier sense.

### A relay's schedule

Whenever an activity ends, the relay takes the first rule that applies.

1. If its own appointment is due in 50 ms plus the retuning time, it visits its parent.
2. If at least 1.7 s remain until the next appointment, its own or a child's, it sends a cell frame. If the cell has had no frame for
   1.4 T, or a packet or request has waited 1.36 T, it takes 3.6 s even if children must wait. The second cause applies once a period.
3. If a child's appointment is due, it polls the child with the earliest one.
4. It waits.

### Visits

1. The child tunes to the parent and listens until its *deadline*, which the plan sets to 0.35-0.67 T after the appointment.
   It also leaves when it hears a cell frame whose window outlasts the deadline.
2. The poll has as many downward packets as end before the deadline. It grants max(130, last backlog + 2.2 times the mean response) bytes.
3. The child responds at once. It first removes the packets that the poll acknowledges. All others are sent again.
4. The parent removes the packets of the polls in the response's bitmap, and returns the others to the queue.
5. Both continue if *may continue* is set and either has a backlog. The bit is clear after 4 polls, near the deadline, and if another round
   would delay the next child by over 1.4 s. A further poll grants exactly the reported backlog.
6. Without a response by the end of the grant, the parent polls once more with 30% of the grant. It repeats up to 60 bytes of payload in
   that poll. Longer payloads wait until a bitmap shows their loss.

Emergencies go first. Other packets go by age, where answers and packets of exchanges with four crossings (outsiders, two handhelds)
each count as 17 s older. A packet expires after 300 s in a queue. A relay with 900 bytes upward, or a gateway with 2,700 bytes downward, is
*full*: it grants children 60 bytes, and handhelds nothing except for emergencies and answers.

### Cells

A cell frame is followed by its granted slots and then by random access slots. The next frame comes after about 3.1 s, or 5 s if this
one was empty. The frame is filled in this order, and leaves 1.7 slots plus 1.2 for each congestion level to random access.

1. Acknowledgements, each twice, and notices, each three times.
2. Grants for emergencies, and for one request that has waited 1.36 T.
3. Downward packets. A message brings a grant for its proof, and a key one for the first fragment. Using that grant confirms the packet.
   Otherwise it is repeated, up to 6 times, and the handheld proves it again. A gateway holds its own cell's shares for 10 s times its
   utilization squared.
4. Grants for requests, in order of arrival. An unused grant is repeated, up to 5 times.

A slot carries 44 bytes, 18 (a location) above a utilization of 0.52, and 3 (an inquiry) above 0.95. A handheld sends what fits and requests
up to 248 bytes for the rest. It uses only windows whose frame it has decoded. It skips a uniform number of slots below
max(slots left in the window, 3 x 1.41^failures x 2^level), and counts across windows. An emergency uses failures / 2 as the second term.
An attempt has failed when a frame that was built after its arrival lacks the acknowledgement. An acknowledged request waits 2 T for its grant.

A relay cannot tell a collision from an empty slot. It adds 0.2 x (retry bit - 0.49) to the level for each decoded slot. The level
decays by 0.01 a second, and stays from 0 to 4.

#### Lost answers

A handheld that the relay hears below 6 dB confirms a proof in an empty granted frame. For others the relay retains the proof for 120 s and
sends a *notice*: one byte of the address, and which earlier frame had the proof. A handheld that missed that frame sends an *inquiry*, and
the relay repeats the proof until it is confirmed. A handheld also inquires after 42 s plus 15 s for each hop (1.6 times that for a
message to a handheld), and after two unanswered inquiries sends the message again. Gateways repeat an unproven downward message after
60 s, then at intervals that grow by 2.5, and whenever the handheld's cell changes.

### Selecting a cell

A relay's *utilization* u is its time in visits, polls, cell payload and grants, plus 0.6 s for each decoded slot and 0.35 s more if the slot
had a packet, averaged over 400 s. With p(u) = 1.92 u^4.41, a cell's *price* is

    path cost + 1.39 p(own u) + 0.76 (p(child's u) + p(parent's u)) for each link to the gateway

Polls carry the part above the child. A handheld's cost for a cell is price + 9 exp(-level / 3.3 dB) + 2.75 x its share of missed frames.
An idle handheld changes its cell for a gain of 0.33 when it has a new message, which is then its location update. Otherwise it needs 1.4, or
2.1 with messages in flight, which it sends again. If it has nothing to send, it sends an update. The gateways share one location table, in which
the higher attach counter wins.

A handheld without a slot is free until the next cell frame. It *scans* in 25% of those gaps, or 90% below 9 dB: a known relay's frequency
(40%), one from the beacon's bitmap (30%), or the next of all. It spends the other gaps on frequency 0, for direct frames.
After 3.2 T without a frame it *searches*: 8 s on each frequency, known relays first, then the bitmap, then the rest, and every third
dwell on a known one again. It attaches to the first relay that it hears at 3 dB, or after 40 s to any.

A message to a handheld is first sent twice on frequency 0 in a free gap, or three times to a peer that was heard there. The recipient
answers at once with its proof.

### The plan

The gateways compute it from the total load and a *survey*: the level at which each relay heard each radio during the join on one frequency. The model gives
the survey an error of 1 dB between relays and 3 dB for handhelds, and never refreshes it while teams walk.

- **Trees.** Simulated annealing over the parents alternates with the handhelds' selection by price. The cost is the integral of p(u) over all relays,
  plus for each handheld and link 0.16 + 4 exp(-level / 2.5 dB) + 10 exp(-level / 1 dB), weighted 1.5 for the second link and 2 for the third.
- **Frequencies.** Simulated annealing minimizes, over pairs of links on one frequency, the victim's handhelds times the interferer's duty
  cycle times the probability that capture fails. Relays within two hops have a small further conflict.
- **Period.** Each tree takes the shortest T that keeps its busiest node at a utilization of 0.72, up to 15.8 s. The lower limit rises from 6 s without
  load to 13.4 s at 11,000/h. A random 7% keeps trees from colliding in every cycle. Trees need no common clock.
- **Appointments.** Children follow each other at their expected durations, the busiest first. A relay's own children follow its visit.

### Aligned mode, for dense districts

If all relays hear each other, a relay's frame destroys the weak handhelds' frames in every other cell on its frequency. With `grid_s`, all
childless relays start their cell frames on one grid of mesh time, keep them within `grid_down_s`, and open their windows together.
The planner then gives each gateway a frequency of its own, so this mode needs more frequencies than gateways.

### A known collapse, and its repair

A weak link can share its frequency with a relay that its receiver hears strongly. The backlog then lengthens the responses until each one overlaps a cell
frame of that relay. One held-out run had 6.8% late at 4,000/h for this reason (district 858 at 4,000/h).
With `shrink_factor=0.6`, each poll timeout multiplies the link's size limit for polls and grants by 0.6, down to 135 bytes, and each response adds 40.
That run then has 0.8% late, and the tuning seeds are unchanged within the noise. It was added after the final runs, so the results above are without it. It is now the default. A product should also change frequencies from the reported poll losses.

## Limits of the model

- It starts after the join, with the plan in force and every handheld attached. Link reports (40 bytes) and plan updates (12) cost airtime every
  600 s, but the plan never changes.
- There are no crashes, uplink outages, broadcasts, roster updates, floods or clock drift.
- As in the contention model, packets are labeled by message, so a relay always repeats the right retained answer, and a handheld finds its share
  at no cost. A handheld knows a new cell's beacon fields at once.
- Frames on other frequencies are 40 dB weaker, whatever their distance in frequency.
- As in the scenario format, loss does not depend on a frame's length. That favors long polls.
