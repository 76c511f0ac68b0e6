# Running 660 nodes on one machine

Figures are from real processes on a shared 32-core AMD EPYC virtual machine at a load average of about 20.

## Memory

A node may use 30 MB of proportional set size (PSS).

| Option | PSS of a node |
| --- | --- |
| A new interpreter per node | 20.5-21.5 MB (41 MB resident) |
| Fork from a parent that has imported the daemon | median 11.1 MB, highest 11.3 MB |
| The same without `gc.freeze()`, 70 nodes for 50 s | median 11.1 MB, highest 11.6 MB |

The cluster forks. `gc.freeze()` was expected to matter and gained almost nothing in that short run; it stays as a
guard against later full collections, which were not measured. The parent also gives reliable clean-up: it kills its
children when its standard input closes, however the orchestrator ended.

## Observing events

Each endpoint's event stream is read by the blocking API client in a thread.

- First version: each thread also polled for its node's return, five times a second. With 720 nodes stopped, the
  threads starved the event loop of the interpreter lock. The final audit covered about 50 nodes in 100 s.
- Now the event loop polls, and a thread lives only as long as its stream. A 15 s scenario of 720 outsiders takes 23 s
  from start to report.

## Watchdog

With a 1 s timeout, measured from process start:

| Detector | Loop blocked in `sleep` | Native loop holding the interpreter lock |
| --- | --- | --- |
| A thread that counts unanswered heartbeats | ended after 2.1 s | still running after 10 s |
| The thread and a kernel CPU-time timer | ended after 2.2 s | ended after 2.1 s |

Both are used. A wall-clock alarm was not tried, because it would end every process that resumes from a pause.

## The power-loss rig and the checker

The run at 86d01b4 reported one P5 violation: a reply had reached a gateway about 35 s before its power was cut, and was judged right after the boot.
The checker excuses a reply that a crash destroys, but the rig had never told it of any crash. It now records each boot as one, and a second run had six such replies, all excused, and no violation.
That makes the missing record the likely cause of the first report. It does not prove it, because the first run was not judged again.

## A testbed that falls behind

**Problem.** In the first region run, the promise checker took over half of the controller's time, and frames arrived 10 to 100 s late. The report showed 322 of 6,862 messages proven, and no sign that the testbed was the cause.
In the second, a shard was declared lost while it booted its nodes.

| Option | Result |
| --- | --- |
| Remove the expensive checks | Used for that second run. It cannot show that the promises hold. |
| Check in a thread | Not built: it shares the interpreter lock with the radio model. |
| Check a recording afterward | Not built: no progress or violation would be visible during an hour's run. |
| **Forward each observation with its scenario time to a forked checker** | The checker is unchanged, and its backlog delays only the report. |

The maximum lag was already reported, but it missed this case: timers ran on time between reads, while the frames waited in the sockets. The controller therefore also times a round trip through each shard's queue.
A shard's silence now counts only after its nodes have booted, and in the observer's own heartbeats, so that a stalled observer does not blame its peer. None of this has been run on a region yet.

### One machine

A run on one machine kept the checker in the radio model's process. With 661 processes at 12,000/h on eight frequencies (cdafe74d, seed 5002), that process used 0.23 of a core.
A quarter to a third of its busy time verified BLS proofs, at 2 to 7 ms each, and a slot in a cell has a guard of 35 ms. The command now forks the checker there too, and calls a run with several frequencies late from 35 ms.
The demo and the tests keep the checker in their process, because they read it during the run.

The nodes of that district used one core together: 0.4 for the handhelds, 0.3 for the 20 coordinators, 0.17 for the gateways and 0.04 for the relays.
Every coordinator merges every message, so the coordinators' part grows with the square of a region's size.

With the checker apart, three runs in cells had valid timing; [Performance](../docs/performance.md#real-processes) has their figures. Real processes matched the simulator with the model's modem. With `sx126x` at 12,000/h they were 6 points worse, which was not traced.
Two further runs at cfeeb706, with custody on and on an oversubscribed machine, were stopped after 22 minutes. The one with `sx126x` then had 923 of 2,393 messages pending, although its simulation had 99.2% on time. Custody or late processes could explain that.
