# Fuzzing

## Problem

Nearly every parser sits behind a tag or a signature, so random bytes test only the first check. And a value that parses can still break a
table, a timer or a query much later.

## Method

Eight of the ten targets in `tests/fuzz` inject cases into a running simulated district, with a valid tag or signature where the layer has one.
Their seeds are recorded from that district's own traffic, so they follow each change of format. Time advances 50 ms after a case. After 5,000
cases, the district runs for another minute, every status and the stored messages and incident views are read, and a new district starts.
A finding is an exception in any node, a timer that spins, a status that is not JSON, or a text that changes in a round trip.

`scripts/run_fuzzer.py` ran each target for 610 s on one core, with atheris 3.0.0 on Python 3.11. The district targets started from the corpus of
a 45 s trial.

| Target | Input | Cases | Findings |
| --- | --- | --- | --- |
| `radio_frame` | frames with a timed tag, an untimed one or none | 592,478 | 0 |
| `radio_frame` | again at 64f4a59, after a change of the frame format | 515,000 | 0 |
| `radio_payload` | reassembled packets | 122,045 | 0 |
| `peer_message` | the member channel, with the incident log's datagrams | 703,643 | 0 |
| `uplink` | a hub's bytes, to gateways and endpoints | 431,343 | 0 |
| `hub` | clients' and peers' bytes, to a federated hub | 499,961 | 1, in the trial |
| `incident_log` | entries, merged and replicated | 480,639 | 0 |
| `member_record` | the plaintext of an envelope | 395,319 | 0 |
| `lxmf` | signed LXMF payloads | 703,804 | 0 |
| `modem` | serial bytes, to five driver configurations | 601,753 | 0 |
| `text` | compressed texts | 446,191 | 0 |

The finding: a tunnel synthesis on a peer's connection made a hub in the minority encode a hop count of -1, which raised an exception. It is
fixed, and has a test.

## Limits

- A district target runs 200 to 1,150 cases a second, and its timers add coverage that the case did not cause. That weakens the guidance.
- The promise checker is off, because it assumes that members send well-formed packets. The targets find crashes, not wrong answers.
- Roster updates, group broadcasts and link packets are mutated only outside their own signature or encryption.
