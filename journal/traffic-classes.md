# The escape and the bulk class

**Problem.** [The formats](formats.md) give rare kinds and bulk packets one escape byte. A bulk packet should delay no text, position or proof, in either access mode, and still never starve.

## Where the escape lives

| Option | Result |
| --- | --- |
| Queue an escaped packet as a fragment, as plans were | Rejected: routing treats fragments as outsiders' traffic and holds a handheld's until all are accepted, and every rule would have to read the inner kind. |
| Escape only in the frame codec | Chosen. Queues and routes see the real kind and class. A plan costs 1 byte instead of 4. |

## How bulk yields

| Question | Choice | Rejected |
| --- | --- | --- |
| Order | One gate in the link layer releases one bulk packet at a time, which then competes as a routine one. Neither access mode knows the class. | A lowest rank: it is needed in three schedulers, starves under a permanent backlog, and does not yield to *other* nodes' packets. |
| A relay without room | It acknowledges and drops the packet, and the source repeats it. | A refusal, after which the previous hop retries up to 20 times and counts the link as failing |
| Queue space | At most six packets, admitted while the queue is half empty. Others evict them, except a downward one before its first transmission. | Only the room that retained proofs leave: a busy gateway has none. Evicting any, as at first: that broke P5 for the parts of a photo, which the gateway had admitted. |

`benchmarks/bulk_class.py` lets some handhelds offer a 120-byte packet every 10 s. All runs are simulated, with `--field`, once each on tuning seeds.
The first version paced from 20% to 50% of channel use, with at most 60 s between a handheld's packets. I expected that to be nearly free. With 12 relays, 180 handhelds, 1,000 messages an hour and ten uploaders on one frequency:

| Uploads | Late of about 250, seeds 3001-3003 | Median time to proof |
| --- | --- | --- |
| None | 0, 0, 1 | 2.9, 5.7, 7.6 s |
| Routine | 9, 55, 80 | 4.8, 25, 41 s |
| Bulk, first version | 2, 24, 32 | 4.4, 20, 27 s |

Order within a queue matters little there: the long frames collide with other nodes' frames, and contention suffers well below 20% of use. With 6 relays, 90 handhelds and five uploaders, on seeds 3002 and 3003:

| Pacing from, to; a handheld's longest interval | One frequency, 500/h: p50; p90 | Bytes/s uploaded | Cells, 1,800/h: p50; p90 | Bytes/s uploaded |
| --- | --- | --- | --- | --- |
| No uploads | 3.8, 2.8; 19, 11 s | | 19.8, 16.4; 39, 30 s | |
| 20%, 50%; 60 s | 8.9, 4.7; 42, 25 s | 25, 28 | 21.3, 20.4; 44, 42 s | 17, 19 |
| **8%, 25%; 120 s** | 4.4, 2.9; 22, 17 s | 11, 10 | 20.4, 17.7; 39, 34 s | 7, 9 |
| 3%, 20%; 120 s | 3.8, 2.9; 21, 11 s | 7, 6 | | |

The chosen setting had no more late messages than the runs without uploads, and adds about a second to the median. So bulk costs other packets no bytes, but some airtime, and on the way down up to 950 bytes of a queue.
It is slow: under load a handheld uploads about 1 to 2 bytes a second, so 10 kB take hours. The floor is for each node, so many uploaders in one cell still add up.

## The link layer and outsiders' payloads

Frames have no bits for the classes of outsiders' packets, and a byte more in each queue entry would shrink every queue. `radio/traffic.py` therefore derives them from the payload, and the link layer sees only a class and an order key.
That change, and the split of `RadioNetwork` by role, left the traces of two small districts unchanged: one in contention with faults, and one in cells.
