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
