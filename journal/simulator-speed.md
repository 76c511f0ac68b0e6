# Simulator speed

## Problem

A run of the default district at 1,000 messages/h must take under 3 minutes, with every gateway filtering
every announce. Times are CPU seconds on a busy machine, from single runs unless a range is given.

## Measurements

| Run | Frames | Time |
| --- | --- | --- |
| First complete stack, whose joining traffic never settled | 135,616 | 344 s |
| The same at 200 messages/h | 110,194 | 284 s |
| After joining was fixed (2bc5afe), two runs | about 13,800 | 87-102 s |
| Testbed alone: nodes that only send empty frames, three runs | 48,249 | 24-25 s |
| The same with direct dispatch of received frames, three runs | 48,249 | 22-25 s |

The wrong guess was that the 22 million announces would dominate. The filter takes 12 s. Run time follows
radio frames, because each reaches about 40 neighbors. In the 87 s run, `radio` took 21 s, `gateway` 18 s,
`testbed` 17 s, `crypto` 16 s (10 s of it verifying signatures) and `backbone` 8 s.

## Choice

Announces are signed once per process, and one byte string per 0.2 s goes to all gateways. Direct dispatch
gained less than the noise and was dropped. Garbage collection takes under 1% and is left alone.

## Second pass

Capacity searches needed runs several times faster. That was missed: the gain is 1.2 times.

The same code varied by 30% between cores, and one comparison showed a gain as a loss. So all variants ran at once,
pinned to one core, three times. The run is the first 600 s of the default district at 1 announce/s. All variants
transmitted the same 3,284 frames, by hash.

| Variant | CPU seconds | Gain over the row above |
| --- | --- | --- |
| Before (6418ffa) | 13.3, 14.8, 15.8 | |
| Receivers share parsing, frame tags and signature checks; fewer garbage collections | 11.5, 12.9, 13.5 | 13-15% |
| No queue or `Counter` per reception, shared `Struct`s, masked table scans | 10.9, 12.2, 12.8 | 5-6% |
| The same code on Debian's Python 3.11.2 | 9.7, 10.9, 11.3 | 11% |
| The same code on conda-forge's Python 3.13 | 8.2, 9.3, 10.1 | 11-16% |

The changes within a row were not timed apart. Collections at the default threshold took 2.6% of one such run.

The wrong guess was that parsing and HMAC dominate a reception. With both cached, a handheld still spends 28 µs on
a frame, a third of a run without backbone load, and the samples fall on the first access to each node's objects. That suggests
CPU cache misses; the machine had no performance counters to confirm it. Huge pages gained nothing: 14.4 s with
`MADV_COLLAPSE` and 15.2 s with glibc's tunable, against 13.1 s, in single unpinned runs.

An early return for frames addressed to others was not built, because each frame also updates channel access and
the peer table, so behavior would change. In the full scenario, the filter is now 21% and radio reception 24%.

## Third pass: field districts

Fading adds work to every reception, and walking teams add 9,000 link updates to a 3,900 s scenario. The machine was
shared, so the variants in the last three rows ran side by side. Each figure is one run. Scenario files and reports
were identical by hash, and the testbed alone gave identical frame counts.

| CPU seconds | Before | After |
| --- | --- | --- |
| Generating the default `--field` scenario: peers out of range are skipped, a profile ends at its first fatal obstruction, and grid corners are looked up once | 24.9 | 7.7 |
| Testbed alone, with nodes that do nothing but send a frame from each relay every 4 s (2.0 million signals): one loop for all receivers, direct dispatch | 20.5 | 18.6 |
| The same change in a whole run, plain TNCs at 1,000 messages/h | 118 | 114 |
| That run on conda-forge's Python 3.13 | 114 | 97 |

The gain inside a run is small, and other runs of the unchanged testbed alone took up to 26 s. The testbed is about a
quarter of a run, and no function of it exceeds 3%. The rest is the nodes' own work: `radio` 35 s, the filter 10 s, the
gateways' sweep of their paths 10 s, and `get_timer` after each input 9 s (partly in `radio`).

## Fourth pass: before the region

A field district at 4,000 messages/h for 1,330 s, sampled by CPU time, has no large item. The medium and fading take 3%,
the scheduler 2%, the flood's delivery 3%, its filtering 4% and signing its announces 2%. The wrong guess was again that the
testbed matters. The three runs below ran side by side, once each, and gave the same trace.

| Variant | CPU seconds |
| --- | --- |
| Before | 99.5 |
| Empty databases are copied and not migrated (4% in the profile); the roster's lists of a role (5%) and decoded member packets are shared | 91.4 |
| The same on conda-forge's Python 3.14 | 68.6 |

The region (400 relays, 6,000 handhelds and 200 coordinators, `--field`, 30,000 messages/h) had three scans that grow with its
size: the checker's search for a pending reply (9% of the samples) and for a radio path (5%), and the roster's search for a proof
key (4%). They were shortened, and not timed apart. With the last two of these changes and an unfinished contention protocol, 800
simulated seconds under load took 654 CPU seconds on Python 3.14 and a busy machine, in one run. That extrapolates to 49 minutes for
an hour, so the target of 45 was missed. Radio reception is now 12% of it. About half is members' backbone packets, above all
the incident log, whose every entry goes to 200 coordinators and into 200 databases.

## Fifth pass: the region under contention

The wrong guess was that idle handhelds' receptions dominate. In a field district of 830 s, frames reaching nodes take 21%, timers
24%, and backbone packets 29%. No function exceeds 5%, so a district did not become measurably faster. The same run took 67.5 s on
pyenv's Python 3.11, which is built without profile-guided optimization, and 43.5 s on conda-forge's 3.14, with identical frames.

The region (seed 101, 30,000 messages/h) had larger items. These are CPU seconds of single runs on Python 3.14 and a shared machine,
and the second column includes a sampling profiler.

| Simulated interval | Before | After | Change |
| --- | --- | --- | --- |
| 0-700 s, joining, with identical frames | 605 | 523 | The checker compares only radio messages with a gateway's last 256 frames (10% of the samples). Lists of peers and roster records are shared (3% each). The caches hold every pairwise key. |
| 700-800 s, the first traffic | 369 | 77 | [Linear announcements of the incident log](incident-log.md#two-hundred-coordinators) |
| 1,400-1,700 s, under load | not reached | 266 | |

The last row extrapolates to 53 minutes for an hour. Repeated log entries, searches of the roster's index (2%) and reordering the key
cache (1%) were removed afterwards, and not timed apart. Garbage collection takes 0.8%. A second under load has about 2,100 members'
packets: half announce log entries, and a quarter report attachments to all 320 gateways and coordinators. Two thirds of the reports to
gateways are challenged, because a gateway has 33 replay windows.

## Sixth pass: memory pages and broadcasts

Under load, the region's profile is flat. Coordinators' receptions take 25% of the samples, SQLite's 9% included, and gateways' 14%. Frames take 15%, timers 23% and the checker 7%.
Attachment reports are 58% of the bytes that gateways write. Sending fewer would change the protocol, and was not tried.

| Change | Gain |
| --- | --- |
| `MADV_COLLAPSE` on the heap of 3 GB, every 100 simulated seconds | 8.0, 5.7 and 15.1 s against 9.1, 6.7 and 18.4 s: 12 to 18%. Two forks of one region ran side by side on one core, over three intervals of its joining. |
| `PYTHONMALLOC=malloc` with glibc's huge page tunable | None: 70 s against 58 s, on different cores |
| Backbone arrivals with equal times share one event, and a node's consecutive writes one call of the hub | Not timed alone. The event heap and the delivery queues had 6% of the samples. The trace of a district with 110 gateways and 200 coordinators was identical. |
| Coordinators share parsed announcements and entries, and search their newest cursor first | Not timed alone; 3% of the samples |
| A gateway tries the member channel's tag before that of updates | Not timed alone; it saves one of two decodings of each packet |

The second pass had dismissed huge pages, from single runs of one district. That result did not carry over to a heap ten times as large.

Afterwards, a simulated hour at 30,000 messages/h extrapolated to 49, 50 and 51 CPU minutes on three seeds, at load averages of 34 to 64 on 32 cores. Before, seed 6001 took 54 while writing a trace,
at a lower load. The runs are not comparable, the target of 45 was missed, and no run had a quiet machine.

## Seventh pass: members' packets

The goal was 20% on the region, and **the gain is 12%.** A second under load has about 2,000 members' packets, each of which visits two nodes that are not in the CPU cache.
No line had more than 3% of the samples. The shares below are those of the profile before the changes, which were not timed apart unless the row says so.

| Change | Share before, or gain |
| --- | --- |
| The incident log remembers its head, inserts without `RETURNING`, takes no savepoint for a contact, and shares parsed rows. The store reuses one cursor. | 10%. A contact, with the two queries that follow it, went from 67 to 49 µs over 600 databases. |
| A contact causes no query for pending messages | 1.4% |
| A coordinator keeps replay windows and pairwise keys in dictionaries | 2.3% for all `RecordCache`s |
| The host does not call `get_timer` again when a timer fires | Part of 7% |
| The checker decodes a packet once for both ends | Part of 3.3% |
| Packets and stamps are built without `_replace`; the result caches are plain dictionaries; packets and ciphers are not cached | 1.4%, and 5.3% in the caches, which did not fall measurably |

Seed 7001 at 30,000 messages/h ran to 800 s in three processes, which then took turns of 10 simulated seconds, on Python 3.14 at a load average of 30 on 32 cores. The traces had one hash.

| CPU seconds | 800-850 s | 850-900 s | 900-950 s |
| --- | --- | --- | --- |
| Before (d2eb693) | 24.7 | 27.4 | 27.8 |
| After | 21.8 | 23.3 | 25.5 |
| After, with `PYTHONMALLOC=mimalloc` | 22.5 | 24.0 | 29.1 |

The old code's row extrapolates to 32 minutes for an hour, against 49 in the sixth pass. The machine and its load therefore matter more than this pass.

| Without a gain | Result |
| --- | --- |
| `PYTHON_JIT=1` | 657 against 644 CPU seconds for the first 1,100 s, side by side |
| SQLite pages of 1,024 or 512 bytes | 51 and 53 µs for a contact, against 49 |
| Less garbage collection | None ran in 20 simulated seconds. |
| Encryption fills the cache of decryption | Not built. It would save about 3%, but no simulation would then run the code that opens a valid packet. |

## Eighth pass: `command`, cells and a shared warm-up

These are samples of CPU time on Python 3.14, of one field district (seed 1102) with the full backbone load, once each on a shared machine.

| Phase | CPU seconds for each simulated second | The testbed's own code | Largest part |
| --- | --- | --- | --- |
| Joining, 0-500 s | 0.07 | 15% | Signing the strangers' announces, 8% |
| 4,000/h to `command`, with 20 coordinators, each of which saves and signs | 0.39 | 12% | The coordinators' receptions and timers, 64% |
| 10,000/h in cells with a given plan, and 2 coordinators | 0.10 | 17% | Frames reaching nodes, 24% |

The wrong guess was that cells, with their many short frames, would make the medium dominant. It takes 9%. The testbed's largest function is the P5 checker's search for a pending reply, at 2 to 6%, so nothing in it was changed.
Python 3.14 ran a small district in 41 s against 50 s on pyenv's 3.11, side by side and with the same trace.

A capacity search and a benchmark case repeated the same beginning for every run.

| Option | Result |
| --- | --- |
| Pickle the warmed-up district | Not possible: databases, keys and generators do not pickle. |
| Warm up at one load, and fork to the others at the end of the warm-up | Rejected. Queues and routes would be those of another load, so an overload that takes minutes to build would pass. |
| Fork at the first difference between the scenarios | Chosen. A branch needs no argument for its validity, because it is the whole run: `tests/testbed/sim/test_branches.py` compares the reports, the times of proofs and the medium's random state. |

Loads differ from half-way through the warm-up, so they share only the joining: about 45 CPU seconds for each further load. A fault or an overload and its reference run share the whole warm-up.
Two details keep a branch equal to a whole run. Events that are added at the fork run before other callbacks of the same time, as they would have. And the fork precedes anything that looks ahead: the copy for a stale disk,
and a given plan, which is made for the scenario's load. Only the measured size of the nodes' Python objects differs, by up to 80 bytes in the test.
