# Study: contention on several frequencies

Would more frequencies lift contention toward 12,000 messages an hour? No: the best design carries 7,400, where the radios' time would allow 38,000 (`batched` in `roofline.py`).
Each node still has one half-duplex modem, and channel access is still CSMA with acknowledgements and backoff. Every figure is from the
[frame-level model](../benchmarks/studies/README.md) in `benchmarks/studies/frequency_contention/`. Seeds 825-848 tuned it, and seeds 849-872 gave the results. No parameter changed after the first run on those.
`designs.toml` has each design's parameters. `--rejected` adds the options that lost, such as invitations and timed visits.

```sh
python benchmarks/studies/capacity.py frequency_contention --seeds 849 872 --runs 7 "tree load=6500" "visit load=7500"
python benchmarks/studies/run.py frequency_contention --common "load=7500 details=1 audit=1" --fields all,gateway visit
```

## Results

Capacity in messages/h, as the median, the 25th percentile and the worst of 24 districts, with seven runs of an hour for
each. The unchanged model has 4,700 / 4,200 / 3,300 on one frequency. A median's noise is about 3%, and the worst
district's about 10%. Every design was tuned with eight frequencies only.

| Design | F = 2 | F = 4 | F = 8 | F = 16 |
| --- | --- | --- | --- | --- |
| `tree_minimal` | 5,800 / 5,200 / 4,100 | 6,100 / 5,400 / 4,100 | 6,100 / 5,400 / 4,000 | 5,900 / 5,400 / 4,100 |
| `tree` | 6,100 / 5,400 / 4,200 | 6,400 / 6,100 / 3,600 | 6,500 / 6,300 / 4,100 | 6,500 / 6,100 / 4,100 |
| `receiver` | 5,700 / 4,700 / 3,800 | 6,400 / 5,500 / 3,700 | 6,300 / 5,800 / 4,000 | 6,600 / 5,900 / 3,400 |
| `split` | 5,800 / 5,200 / 3,500 | 6,300 / 5,600 / 3,600 | 6,200 / 5,600 / 3,700 | 6,100 / 5,600 / 3,700 |
| `phases` | 3,500 / 3,000 / 2,300 | 3,600 / 3,000 / 2,400 | 3,600 / 3,200 / 2,600 | 3,400 / 3,000 / 2,500 |
| `visit` | 5,200 / 4,600 / 3,500 | 6,900 / 6,300 / 4,500 | 7,400 / 6,700 / 4,100 | 7,300 / 6,900 / 4,500 |

Each row below changes one thing in `visit` with eight frequencies. It compares geometric means of four runs for each
district with a control that was measured in the same way. Changes within 3% are noise.

| Change | Capacity |
| --- | --- |
| No carrier from a frame that began before the retune | -21%; `tree` does not change |
| No scan | -18% |
| Distributed trees and costs, with only the frequencies planned | -16% |
| No batching | -11% |
| No announcement | -4% |
| Reservations for long frames added | -4% |
| A retune of 250 ms | -2% |
| No refresh of costs; no prompt retry; no overhearing; no backoff by age; no survey of other cells | -1% to +3% each |

The last row's mechanisms are candidates for omission, but were not removed together.

| With eight frequencies | `tree` | `visit` | One frequency |
| --- | --- | --- | --- |
| Median time to proof at 1,000/h; at capacity | 3.7; 7.6 s | 4.9; 12.3 s | 3.6; 8.0 s |
| Late at 1.5 times the capacity | 13% | 13% | 14% |
| Capacity with MeshCore | 5,500 | 6,500 | 3,900 |
| Capacity with an RNode | 2,900 | 600 | 2,200 |
| Capacity in a dense district | 6,500 | 5,400, and 7,900 with 16 | 800 |

## Radio rules that the model adds

- A node decodes a frame only if it was tuned to the frame's frequency throughout. A retune makes it deaf for 50 ms, and
  cannot start while the modem transmits. Without READY, a frame that is still pending leaves on the new frequency.
- A frame on another frequency gives no carrier, and interferes 40 dB weaker.
- Carrier sense works from 30 ms after a retune, also in the middle of a frame. `midframe_sense=0` removes the latter.
- Each frame is one byte longer, and so is each upward packet between relays.
- `audit=1` checks each reception against separate logs of retunes and transmissions. It also checks that each message
  is proven after its delivery, is still retried by its sender, or is over 900 s old.

## Specification

There are two steps. Step 1 is the design `tree`. Step 2 adds to it and is the design `visit`, which carries the most.
Whatever is not mentioned stays as in the one-frequency model.

### Step 1: the plan and the handhelds

Each relay and gateway has a *home frequency*, on which it listens and serves its handhelds. A handheld listens and
transmits on the home frequency of its relay. In `tree`, every relay has its root's home frequency and never retunes.

**Wire format.** A relay's frame has one more byte: its home frequency (4 bits) and step 2's flags. A handheld's frame,
and each upward packet, carries the handheld's *epoch*, which counts its changes of frequency.

**The plan** (`plan.h`) is computed on the gateways' side, and gives each relay a parent, a home frequency and a cost.
Its inputs are measurements that relays can report from a period on one common frequency:

1. The mean margin of each link between relays. The model adds an error of 1 dB.
2. Each cell's share of the messages.
3. For each relay, the share of every other cell's frames that it hears. This is optional (`plan_survey`).

Simulated annealing changes one parent or frequency at a time, in three rounds of 6,000 steps, and minimizes
`links + plan_interference x interference + plan_balance x imbalance`. `evaluate_plan` has the exact terms.

- *links*: for each link, its share of the messages times `1 + weak_cost exp(-m/2) + 25 exp(-m/1.5)` at the margin m.
  In `visit`, a link between two frequencies costs 0.36 more, and 1.46 more if the parent is not a gateway.
- *interference*: for each link and cell, its share of the messages times the airtime of the co-channel senders at its
  receiver, weighted by the chance that capture fails. The receiver's absence counts too.
- *imbalance*: for each relay, its share of the messages times the square of its utilization at 10,000/h.

A relay advertises as its *cost* the derivative of that sum by the load of its cell, times `price_scale`. Every 120 s
the costs move half-way to the values for the measured loads. Parents and frequencies then stay.

**A handheld's relay** (`routing.h`) is the remembered relay with the least advertised cost plus link cost, as today,
with these changes:

- It remembers a relay for two hours, with its frequency, level and cost. The level of a relay on another frequency
  falls by 3 dB over ten minutes. Silence counts only on the handheld's own frequency: 0.2 dB/s after 36 s.
- Another frequency costs `switch_cost` more, and four times that while the handheld awaits a proof.
- When it changes frequency, it increments its epoch, and sends its accepted but unproven messages again. If it has
  none, it sends an update.
- A gateway ignores a handheld's location from an older epoch. The epoch is part of the duplicate filter's key, and a
  retained proof answers only a duplicate of the same epoch. After a change of frequency, pending messages from the
  backbone are sent again at once.
- It tries a direct frame only to a handheld that it has heard on its current frequency within 30 minutes. Other
  messages between handhelds go through the relays.

**The scan** (`scan.h`). A relay transmits on its home frequency at least every 30 s. Every 15 s a handheld checks it.

| Scan | Starts when | Runs |
| --- | --- | --- |
| Urgent | The relay has been silent for 70 s, or four attempts have failed on a link under 6.5 dB | Before the queue, without pauses, at least 20 s after the last one |
| Background | The level is under 3.5 dB, and has fallen by 3 dB since the last scan, or that scan is 15 minutes old | With an empty queue, with 4 s on the own frequency between steps |

A step tunes to one frequency, sends a solicitation of 13 bytes, and listens for 1.6 s. Frequencies of remembered relays
go first. A background solicitation names the current level, and only a relay that receives it more strongly answers,
with an acknowledgement. A remembered relay that does not answer loses up to 6 dB. An answer at 5 dB ends the urgency,
and one at 6.5 dB ends the scan.

**Backoff.** A packet's backoff window, and a handheld's gap, are divided by `1 + age / urgent_age_s` for the first 120 s
of its age in that queue. `designs.toml` has the other timers.

### Step 2: visits

The plan may now give a relay a home frequency that differs from its parent's. A link with one frequency works as before.
On any other link, the child *visits* its parent (`visits.h`, and `process_visit` in `link.h`).

```mermaid
sequenceDiagram
    Handheld->>Relay: Message (relay's frequency)
    Relay->>Handheld: Announcement with acknowledgements (relay's frequency)
    Relay->>Gateway: All upward packets, flag VISIT (gateway's frequency)
    Gateway->>Relay: Acknowledgement, merged proofs, other downward packets (gateway's frequency)
    Relay->>Handheld: Proofs (relay's frequency)
```

1. **When.** A visit is due when the child has an upward packet, 14 s (+-30%) have passed since its last one, and 2.3 s
   have passed since its last frame with packets to its handhelds. A retry, an emergency or 219 queued bytes skip the
   14 s. There are no empty visits.
2. **Announcement.** The child sends a frame on its home frequency with its pending acknowledgements and the length of
   the absence (one byte), which is the linger time plus 1 s. Its handhelds, and children on that frequency, keep silent
   for that time plus 0-3 s. Any later frame of the relay ends the silence within 0-3 s.
3. **Upward frame.** The child retunes and sends up to 219 bytes of packets with the flag VISIT, by ordinary CSMA. From
   READY it *lingers* for 4 s at a gateway, or 3.3 s at a relay, and sends nothing else.
4. **Response.** A gateway waits 0.4 s for the backbone's proofs, and a relay does not wait. The response precedes every
   other frame and ignores gaps and silences. It has the acknowledgement and all packets for that child, up to 227 bytes,
   and must end 0.35 s before the linger time does. The flag MORE announces another response and restarts the linger time.
5. **Return.** The child retunes after a response without MORE, or when the linger time ends. It acknowledges the
   response in its next three frames to the parent, or in a frame of its own after 20 s.
6. **Failure.** If the lingering child hears a frame of the parent that is no response and no announcement, lacks the
   acknowledgement and began at least 1.1 s after its own, it stays and retries within 0-0.9 s. After a timeout it returns,
   and retries after its congestion window plus 0-6.2 s, or 0-4.8 s if the parent is a relay.
7. **Push.** A parent that has a downward packet, and has sent the child nothing for 35 s (a relay: 9.8 s), tunes to the
   child's frequency, sends one frame and returns. Emergencies and retries do not wait. A downward packet is sent again
   when a frame of the child lacks its acknowledgement, or after 60 s.

A pending acknowledgement belongs to the frequency on which its target listens. A frame on another frequency neither
carries it nor shows that it is missing.

### The other designs

| Design | Rule |
| --- | --- |
| `tree_minimal` | `tree` with today's timers and distributed trees. Only the trees' frequencies are planned. |
| `receiver` | Each relay has a home frequency. A sender tunes to its next hop, sends and returns at once. |
| `split` | As `tree`, but the plan may put a relay's frames to its handhelds on another frequency. |
| `phases` | A relay spends half of each 15 s cycle on its parent's frequency. The half depends on its depth's parity. |
| `relay_reserve_bytes`, `handheld_reserve_bytes` | A long frame needs a request and a grant, and goes on a quiet frequency. |

## What the model leaves out

These proposals were not simulated. Paths are relative to `src/ridgemesh/radio/`.

| Gap | Proposal |
| --- | --- |
| The plan's distribution | A district starts on frequency 0, as today. Relays add margins and cell counts to their reports (`routing/reports.py`). Gateways exchange them (`routing/peers.py`), and the one with the lowest address, or a coordinator, computes the plan. It has a version and an activation time in mesh time, and beacons announce that time before the change. A relay stores it on disk. The model charges no airtime for reports, the plan or the updated costs. |
| Join | `routing/solicitor.py` steps through the frequencies with nonce solicitations, about 2.5 s each. The model gives each handheld that scan's result at no cost: the mean of two faded samples, and the planned costs. |
| Death of a relay or an uplink | The plan names backup parents with their frequencies. A child tries them, and then scans (`routing/relay.py`). In `tree`, an orphan takes its subtree and handhelds to the new frequency, after an announcement. In `visit` it keeps its home frequency. Detection is slower, because neighbors on other frequencies are not overheard, so `link/estimator.py` must count silence only while tuned. Without a plan or any uplink, all return to frequency 0. |
| Broadcast, roster updates | `broadcast.py` already follows the tree. Handhelds no longer overhear copies between relays or other cells' copies, so each cell needs its own. Roster updates must also follow the tree. |
| SOS | The model has only its queue priority, shorter backoff and exemption from batching. The pause in `access/emergencies.py` reaches one frequency. A parent should not start a visit just after a child's SOS. An SOS to nearby handhelds must be repeated on each frequency, about 0.7 s each, and is then still missed by one that scans. |
| Mesh time | Trees on different frequencies do not hear each other. Gateways already share the time over the backbone. Without uplinks, relays need an occasional scan to merge timebases. |
| 64 KB of state | By estimate under 1.5 KB: a frequency, a visit deadline and a send time for each neighbor, a target for each pending acknowledgement, and an epoch for each of 600 handhelds. The arena has no such spare room today. The planner needs about 300 KB as written, and so belongs on a coordinator. |
| Modems | `access/modem.py` needs a retune command that waits for READY. Retune times of real modems were not measured. A plain TNC cannot retune, and is not modeled. |
| Other | Duty-cycle limits, the regulatory number of channels, changes of trees after the start, and packets that turn at a relay. The frames' tags should also cover the frequency. |
