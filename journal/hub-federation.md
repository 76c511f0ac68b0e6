# Hub federation

## Problem

Built-in hubs opened no connection to each other. A coordinator that reached only the spare hub showed "Connected" while an emergency to it
waited on the first. The target: with three hubs, the loss or partition of one loses nothing and delays no proof by over 60 s.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| Connect hubs as Reticulum does, each a client of the next | Members register with path responses, which are not rebroadcast. Ingress control holds new paths for minutes, and a path does not move without a newer announce. |
| Flood packets that have no local path | It needs no path exchange, but a gateway that fails over must replay 50 announces at 0.7 s each, after 18 s of detection. |
| Nodes tell a hub their hub list | It needs no option, but any stranger could make a public hub connect to any address. |
| Any client may subscribe to a hub's paths | It needs no authentication, but shows strangers which handhelds share a gateway. |
| Exchange paths and tunnels among listed hubs | Chosen. |

A hub accepts a peer whose secret hashes to the id that a listed address returned, so operators distribute no key. The federation counts as one
hop because stock hubs and clients check a link's hop count against the announce, and a node's hub can change at any time.

A hub that loses its peers but keeps its clients would split the district. Closing its connections was rejected, because the last surviving
hub cannot tell that case from its own. It sends a notice instead, and a node moves only if another hub accepts a connection.

## What went wrong

- A peer that is not yet accepted is an ordinary client, and got rebroadcasts. It installed them as its own paths, which led nowhere. A unit
  test found this. Two of the first six runs on real processes had a message that was never proven; that did not recur after this fix, but
  the cause was not traced.
- With a frozen hub, a message between two coordinators was still unproven after 49 s in 2 of 4 runs. The dispatcher made its last attempt after 10.5 s, to save
  airtime that such a message does not use, and the outbox then paused its flow. It now repeats for 82 s.
- A frozen hub accepts connections, so starting again at the first hub costs a second silence of 18 s. A session now skips the hub that fell silent.
- The first test compared proof times at 1 kbit/s with and without the fault. Collisions alone moved single messages by over 100 s, minutes
  after the fault, and its third hub had no clients. The test now uses a 50 kbit/s radio, and a third of the nodes prefer each hub.

## Results

docs/performance.md has the current figures. Members meet the 60 s target. Outsiders miss it, because gateways keep no copy of an LXMF packet and
its sender waits 2 minutes or more: the test is a strict expected failure. On a draft of the contention radio, with its longer timers, 7 of 27 runs
missed it, by up to 396 s. About half of those losses came from the voluntary return to the first hub, which a federation does not need. Two remedies
remain untried: staying on a healthy federated hub, and having a gateway that reconnects tell the handhelds whose proofs it awaits.
