# Segments, people, the briefing and photos

A search manager needs to give a team its ground, see what was swept, and know who is still out. All of it is state that several coordinators change, and that a handheld needs a small part of.

## State

Shapes, people, clues, the briefing, photos and log lines are kinds of [versioned record](../docs/internals/incident-log.md#versioned-records). They needed no table, no migration and no entry type of the incident log.
The cost is that a list decodes every record of its kind. That is acceptable at 500 shapes and 600 people.

## Sending an outline

Simulated: 30 vertices to a team of six on an idle channel with 5% loss, seeds 3000 to 3004. The figures are the median seconds until the last member has the shape. The target was 120 s.

| Code | 1 hop | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| A grid of 0.00001 degree, in two fragments | 45 | 85 | 116 | 127 |
| A grid of 0.00006 degree, in one packet (a record of 105 bytes) | 15 | 42 | 59 | 97 |
| The same, with a hazard of 30 vertices at the same time | 45 | 79 | 122 | 176 |

The coarser grid stays within the stated 5 m.

| Option | Result |
| --- | --- |
| A message to each member | Kept as the repair, and for small or mixed teams: the record's ordinary proof tells the coordinator who has the shape, and a member who joins the team later needs no other path. |
| The same, 13 s apart | Rejected. At four hops, seeds 4000 to 4011, the median fell only from 109 to 101 s, and with a hazard from 170 to 100 s. The six copies collide with each other's proofs. |
| One broadcast that lists its recipients | Chosen for four or more of one roster team, which is all that relays know. On those seeds, the median is 52 s with or without a hazard, and the maximum 75 s instead of 301 s. A hazard or note starts 60 s later. |
| Pushing teammates' positions | Rejected: six members would each receive five positions for every one that they send. A handheld asks for them. |

On the unseen seeds 6810 to 6829, 159 of 160 runs at one to four hops took at most 120 s, and the other 125 s. The median at four hops was 49 s.
In a district with 600 tracks and 1,500 texts an hour (`benchmarks/tracks.py --segments 30`, tuning seed 1101), 27 of 30 teams had their segment within 120 s, against 17 with one copy each. The texts were 94.3% on time, against 88.1%.

The briefing is for everyone, so it is broadcast, in parts of at most 140 bytes. A handheld that missed one sends short hashes of the records that it has, and gets the others.

## Coverage

The swept share counts sample points of a segment that lie within half the sweep width of a track. The union of buffered lines would be exact, but a day of 600 tracks has 1.7 million fixes.
The points are arrays of coordinates: as geometries in a spatial index, 150 segments brought a node to 296 MiB, against 145 MiB.
A first version with arrays compared every step with every point, and took 65 s instead of 13 s. The points are now sorted from west to east.
Steps across a gap or faster than 3 m/s do not count, so a drive or a lost fix sweeps nothing. No probability of detection is derived: it needs a measured sweep width for the terrain, which the program does not have.

## Photos

Simulated beside 600 tracks and 1,500 texts an hour on one frequency, seeds 4001 and 4003: ten photos at once cost the texts 0.8 and 1.7 points, against a target of one. One of the ten was complete after 22 minutes. Two photos cost 0.4 and 1.2 points, which is two and six texts, so these runs cannot resolve the target.

At that time, the checker of P5 took waiting parts for dropped ones. A gateway's status now lists them.

At 97f1ab37, on the unseen seeds 6801 to 6805 and with no violation, ten photos cost 0.4, 5.1, -0.2, 1.4 and 0.4 points. The two that miss the target had only 97.2% and 94.4% on time without photos.
Pausing after each part, for four times its time to proof beyond 40 s, brought seed 6802 from 5.1 to 3.3 points but moved 29 parts instead of 50. It was not kept.

## Import

The `variants` tool wrote 88 variants of the three sample files, and none was silently misread, except that a joiner inside an emoji becomes a space. The rejected ones are invalid JSON or coordinates, and an empty file, whose message now says so.
The samples were written for the tests, with the elements that CalTopo and Google Earth use. Neither program was run.

## Who is overdue

Before, any handheld that had been heard became overdue after its owner went home. Now the people who are out decide their team's state.
A district that signs nobody in keeps the earlier rule, except for members who declined the call-out. A radio that is heard two hours after its person left may have another user, and counts again.
