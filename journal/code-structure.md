# The layout of the code

## Problem

At 8669a8f the code was compared with aioquic, h11, wireguard-go, TigerBeetle and smoltcp. `messaging/` had 42 files in one
directory and `gateway/` 28. Nineteen modules ran SQL, SOS was outside `incident/`, and `node/base.py` was in an import cycle.
Some parts patched others after construction, and nine classes were named `*Exchange`.

A later step counted as safe if one simulation gave the same `--trace`, byte for byte, before and after it. The scenario has
8,228 trace lines. It is the output of this command, with one call-out added at 900 s:

```sh
ridgemesh scenario --seed 6001 --load 900 --relays 8 --gateways 3 --handhelds 36 --coordinators 3 --outsiders 6 \
  --warmup 600 --duration 1500 --drain 300 --faults --field
```

## Packages

| Decision | Commit | Reason |
| --- | --- | --- |
| `messaging/` has `delivery/`, `store/`, `lxmf/` and `text/`, and `gateway/` has subpackages too | 2d60991 | Members' delivery and outsiders' LXMF share only the outbox and the store. Only paths and imports changed, so that the next commit could be read. |
| SOS, groups, teams and the coordinators' log are in `incident/` | 5ec7a73 | They build on delivery. Messaging knows the log only as `IncidentLogPort`, because a message and its log entry need one transaction. |
| All SQL of a node's database is in `messaging/store/` | 5ec7a73 | The store also holds the tables of `incident/`, since one file has one schema and one series of migrations. Renaming a damaged file is I/O, and went to `node/recovery.py`. |
| `Membership` and `NodeContext` have their own modules | 94c42ba | That ended the import cycle. |
| The power-loss rig and the field cases left the product | 94c42ba, 8e4c4b6 | Only tests and benchmarks use them. |
| Roster updates share the member channel's codec, but not its admission rules | | See [update-channel.md](update-channel.md). |

`tests/test_layers.py` checks the order of the packages, and the absence of cycles, of I/O modules in the protocol packages and of SQL
outside the store. Its two exemptions are the console's map tiles and the testbed's disk audits.

## Callbacks or returned events

| Callback | Result |
| --- | --- |
| `emit_event`, from the messenger to the driver | Replaced by `Node.take_events`, which a driver calls where it reads the timer. The guess was that this would reorder the trace, because a proof now leaves before its message is recorded as shown. A prototype that only buffered the events in the simulator gave an identical trace, and so did the change. |
| `send_reply` and `is_pending` of `MemberReceiver` and `Broadcaster` | They return their replies, and the messenger sends them. |
| `send_reply` of `messaging/lxmf/` | Left. It is a method of `ReplyQueue`, which calls only the network. |
| The modem, uplink, flash and `PacketNetwork` | Left as ports. The caller needs the result at once, such as a full queue or a failed sync. |
| `MemberTransport.receive_packet` | Left. A reply that is sent during this call takes the id of the delivery that caused it, so returning the packet would move that state to the owner. |
| `use_slot` of `AnnouncePacer`, `send_request` of `Tracer`, `send_message` of `HealthReplicator` | They return the slot, the request or the replies. Each callback was a method that only forwarded its arguments. |
| `find_route` of `LossMonitor` | It is an argument of the one method that scans the table. That scan no longer copies the table. |
| `BatchServer`, the hub, links, the uplink session and the member channel | Left. Their callback is the output port, and the server checks for congestion between two sends. |
| `Leases`, `Replica`, `BatchFetcher`, `AlertBackup` and `AlertTable` | Left after reading, without a prototype. They send from several entry points or between steps that can raise a storage error, so each would need a queue that every caller drains. |
| Queries such as `get_utc_s` and `list_cell_members` | Left. They are inputs and not events. |
| Other functions that are passed to constructors in `gateway/` and `radio/` | Left, and not tried. They are fixed at construction. |

A scan for assignments to another object's fields found no callback that is replaced in a node. Two flags in `radio/` were
written from outside, and their owners now set them in a method.

## One word, one meaning

No two public classes in `src/` share a name, which `tests/test_layers.py` checks. The class that is nearest to the protocol kept the short name.

| Word | It still names | Renamed |
| --- | --- | --- |
| `Link`, `LinkData` | A Reticulum link, and its radio payload | `RadioLink`, `SiteLink`, `LinkPlaintext` |
| `District`, `Driver`, `Modem` | The product's classes | `ScenarioDistrict`, `ScenarioDriver`, `SimulatedModem` |
| `Delivery` | A crossing of the backbone | `NoticeCopy`. Renaming the gateway's class was tried first and undone, because a dozen names derive from it. The API field `deliveries` and the variables that fill it stay. |
| `MessageRecord`, `MessageType` | The envelope's plaintext, and the member channel's type | `MailboxRecord`, `UpdateType` |
| Report | Position, health, relay and signal reports, and the testbed's output. Settings, API fields or options have these names. | `AlertEntry`, `AttachmentBatch`, `LinkMargin`, `PlanAnalysis`, stored markers, child statuses |
| Page | A slice of a list, a file or memory | `render_html` and its relatives. The radio's methods say "paging". |
| Notice, grant, location | One thing each; see the glossary | Nothing |

## Duplicates and dead code

A scan for runs of six similar lines found 82 pairs. Those that were opened are imports, parameter lists, tables of constants, command decorators and
migrations, which must not change. Only two test fixtures were real copies. Comparing the bodies of all functions found no copy within the product.
`verify_proof` and `verify_stamp` had no caller in a node, so their tests showed nothing about the product. `Hub.get_path_connection` and `Arena.copy_buffer` also serve only tests, but they expose real state and stay.

## Decoding spreadsheets

A roster, a site list, a configuration, a card and a scenario were rewritten in 203 ways in which people save files. No value was misread, but one error quoted a UTF-8 name as Windows-1252.
The decoder ranked encodings by how much the text resembles prose. Generated site lists with accents and symbols showed that this can also be silent:

| Rule | UTF-8 files misread, of 3,000 | Windows-1252 files refused, of 472 |
| --- | --- | --- |
| The library's best score | 9 | 11 |
| The same without its threshold | 9 | 0 |
| The first valid one of UTF-8, UTF-16 and Windows-1252 (kept) | 0 | 0 |

## What a review of the remaining packages found

It covered `gateway/whitelist`, `gateway/peers`, `provisioning/`, `cli/`, `daemon/devices`, `daemon/feeds`, and most of `testbed/`, but not its terrain, site planning, recorder or replayer.

- `sim`, `cluster` and `capacity` truncated `--trace` and `--report` before they read the scenario, even if that was the same file.
- NaN passed every range of a number option. `capacity --resolution nan` reported a capacity of 0.
- `capacity` read the scenario's raw JSON, and failed on quoted numbers that `sim` accepts.
- The fork server's list of preloaded modules predated the moves above. With the list corrected, a forked handheld takes 12.9 MB instead
  of 14.2, and a coordinator 13.6 instead of 15.0 (Python 3.11).
- Two functions had over 70 lines, `Boundary.__init__` and `Messenger.send_message`. Both were split.

## Time of `district add`

Adding 600 handhelds to 6,600 members was documented at 4.8 s, and one run took 18 s. That was a regression and not noise. The three
versions ran alternately on a busy machine:

| Version | Wall time, s | User CPU time, s |
| --- | --- | --- |
| 7bb51cb, which was documented | 8.4, 5.4, 4.5 | 5.6, 3.3, 3.0 |
| With handhelds' proof keys (since 31e985b) | 24.2, 18.5, 17.5 | 18.4, 14.2, 13.2 |
| With the listed keys copied as bytes | 10.0, 9.3, 9.9 | 7.8, 7.3, 7.3 |

Each new proof key parsed and packed all listed ones, 7.8 million records in all. That is removed, and the rosters are byte-identical.
Nodes apply an update with the same function.

The rest follows from the format. A handheld now takes two changes instead of one, and each change signs the whole roster, which has grown
from 1.3 to 2 MB. The 1,200 signatures are half of the profile. One change for a member and its key, or a signature over a tree of hashes, would
remove that. Neither was built, because every node would need a new format for a command that runs offline and rarely.
The command also ends with `os.sync`, which waits for other programs' writes, so the benchmark's times are higher on a shared disk.

## Memory of an idle node

The target is 20 MB of PSS. With Python 3.11, a relay takes 19.0 MB, a gateway 21.1 MB and an endpoint 23.1 MB. Of a coordinator's 22.0 MB
of private memory, 20.5 are there once its modules are imported: 3.1 for the interpreter, 5.5 for ridgemesh and the rest for libraries.
The largest library module, that of `cryptography`, takes 1.4 MB, and no other takes 0.5. Each role already imports only its own layers.

| Option, by itself | Change of private memory, MB | Result |
| --- | --- | --- |
| `MALLOC_ARENA_MAX=1` | -0.7 on endpoints, 0 elsewhere | Set in the systemd unit. The thread that checks the database kept its own arena. The benchmark's PSS falls by 1.0 MB. |
| Import the API's mailbox only on endpoints | -0.1 on relays and gateways | Not kept: it is too little for the quoted annotations that it needs. |
| `PYTHONOPTIMIZE=2` | -0.9 | Not kept: it removes assertions, and the docstrings from which commands take their help. |
| `PYTHONNODEBUGRANGES=1` | -0.1 | Not kept. |
| `MALLOC_TRIM_THRESHOLD_=131072` | 0 | Not kept. |
| `PYTHONMALLOC=malloc` | +0.7 | Not kept. |

Even together they would not bring an endpoint to 20 MB, so the target is still missed on gateways and endpoints.

Cells, custody and certificates have since added to every role. This is `VmRSS` in thousands of kB, of one unconnected node 5 s after its start, with Python 3.11:

| Commit | Relay | Gateway | Handheld | Coordinator |
| --- | --- | --- | --- | --- |
| d6b62f8c | 37.2 | 38.9 | 44.4 | 44.2 |
| Before 78e548cf | 41.8 | 44.1 | 48.3 | 49.9 |
| 78e548cf | 39.5 | 41.6 | 48.3 | 49.9 |

Routers had imported SQLite and the message store for one constant. The test for optional modules missed that, because its node exits before it imports its role.
A coordinator still imports the whole radio for three constants of the planner. Moving one of them saved 0.6 MB in a trial.

## Time of the quick tests

`pytest -n 2` ran pinned to two cores, once at each commit, on a busy machine.

| Commit | Change | Passed | Wall time, s | CPU time, s |
| --- | --- | --- | --- | --- |
| 09668550 | | 3,932 | 402 | 686 |
| 1867487e | Node processes load compiled modules, and simulated nodes copy an empty database instead of migrating one | 3,956 | 386 | 652 |
| 0f2c1a8e | Cases of 2 to 8 s, further seeds and the validation of the field cases are `slow` | 3,896 | 308 | 524 |

Most of the gain therefore comes from moving about 110 s of tests to the slow set. No assertion changed. The remaining costs are spread widely.
In a profile of the node tests, the measurement of routers' memory took 14%. It stays, because the check of P3 needs it.
About ten daemon tests wait 4 to 5 s each without using the CPU.

## Cleanup after 09668550

- `tests/` mirrors `src/ridgemesh/`. The moves changed no case.
- The row codec left `messaging/store/messages.py`, proofs left `incident/log.py`, and the creation of members left `provisioning/district.py`.
  `Outbox` and `MembershipUpdater` are single classes of about 600 lines, and were not split.
- A scan for six similar lines found 161 pairs. Nearly all are imports, migrations, decorators or the C++ models of rejected designs. Four constants had copies.
- A scan for names without a reader found two unused definitions in the product, and a reading of all project-independent loops found no replacement by a library.
- The product did not shrink. It has about 88,000 lines of Python, and had 59,000 at d6b62f8c. `incident/` grew from 5,020 lines to 8,200, of which the new search tools have 1,700.
- The code for earlier releases that remains reads their stored data, or serves `district downgrade`.
- A renamed function broke two benchmarks, and no test noticed. `tests/test_layers.py` now resolves the names that benchmarks import or patch.

## Still open

- `radio/` has one access mode instead of three, but still about 300 numeric constants.
- Three layers retry a message, and [the path of a message](../docs/internals/message-path.md#retries) says why each exists.
- "Alert" and "update" each have two meanings, which the glossary separates. Both are in API fields or file names.
