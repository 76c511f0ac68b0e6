# First use, from the manual alone

A volunteer must get from a roster to a delivered message, the console and a GPX file, before buying radios. A model
that had read no source followed the README and docs/ in a fresh clone. No person has tried it.

| Step | Obstacle | Change |
| --- | --- | --- |
| `demo` | None: exit 0 in 43 s, installation included | |
| The first command of any page | `ridgemesh: command not found`; the README showed only `scripts/uv run` | The README activates the environment. |
| `provision roster.csv district` | It wrote secret keys into the clone, where `git add .` would take them. | The tutorial leaves the clone, and `*.key` is ignored. |
| `run alpha-1`, `--node district/alpha` | Three pages gave three paths, and none was `district/nodes/alpha-1`. | Examples use that path. |
| `send --wait` | `pending (no route)` for ever. The demo has a radio model, but only for its own six nodes. | `ridgemesh channel` |
| The hub | The page said that nodes meet at one, but not that one must be started. | A step of the tutorial |
| `export` | "has no inbox", as a consequence | |

The steps were also spread over four pages. docs/guide/tutorial.md now has them in order, and
`tests/cluster/test_tutorial.py` executes its shell blocks: 35 s for three proven messages, the console's page and the
GPX file, on real processes with the modelled radio.

## Running without radios

Only the last option was built.

| Option | Assessment |
| --- | --- |
| A roster of coordinators only | No code, but it exercises no handheld, relay or gateway. |
| `demo --roster FILE` | One command, but it creates its own keys and directories, so the user learns neither `run` nor `config.toml`. |
| One KISS port per node, with links from a scenario | Any topology, but every `config.toml` needs an edit. `cluster` already covers topologies. |
| One KISS port, one modem per connection | It serves the default modem URL, so provisioned directories run unchanged. A connection does not name its node, so all nodes are in range of each other and relays carry little. |

## Finding a message's path in the code

A developer must find from the manual where a message is filtered, scheduled, retried and replicated. A second model,
which had read no source and no journal, tried that at commit 68ec197. It read the README, `message-path.md`,
`architecture.md`, the index and the glossary, wrote down its answers, and only then opened the code. No person has tried it.

| Question | Answer from the manual | Checked against the code |
| --- | --- | --- |
| Filtered | `BoundaryFilter.receive_bytes`, then `DeliveryRouter.receive_delivery` for members and `gateway/forwarding/inbound.py` for outsiders | Right. The last function, `InboundForwarder.receive_packet`, was not named. |
| Scheduled | `ChannelAccess.get_timer` for the time, and `select_entries` for the content | Right |
| Retried | `LinkLayer`, `Dispatcher` and `Outbox`, with no function | The classes were right. Each retries in `handle_timer`, and `Outbox` has over 30 methods to search. |
| Replicated | `Replica` and `Replicator`, with no function | The classes were right. The functions are `Replica.handle_timer`, `Replica.receive_datagram` and `Replicator.replicate_records`. |

| What confused the reader | Change |
| --- | --- |
| The summary table gave only modules, and up to three in one sentence. | It has one row and one function for each mechanism. `tests/test_docs.py` checks those names. |
| The example filters only the proof. Is a packet from the radio filtered too? | The table says that only packets from the backbone are. |
| "Each waits longer than the one before" put the backbone before the radio hop, unlike the summary. | Both tables follow the message's path. |
| Step 5 used `command` before explaining it, and its "delivery" looked like the status `delivered`. | Step 5 explains both. |
| The README used handheld, relay, gateway, district, backbone and announce without defining them. | Its first paragraph defines five, and the sixth is gone. The glossary gained KISS, MeshCore, RNode and Reticulum. |
| The link to the page was the last words of the README's third row of pages. | It has a row of its own. |

The same model then ran the README's `demo` in a fresh clone, which took 89 s with the installation on two busy cores, and
the tutorial's commands. All of them worked. The tutorial did not say that the nodes' logs hide the prompt, that `console` prints a link, or where
the GPX file goes.
