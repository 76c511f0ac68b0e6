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

## Outsiders' packets

Members met the 60 s target from the start. Outsiders missed it in 5 of 27 simulated runs, by up to 128 s, because nobody keeps a copy of an LXMF
packet and its sender waits one or two minutes. Of the eight late messages, three were sent into a silent hub or peer link. Five were lost two
minutes after the fault's end, when nodes return to their preferred hub.

| Option | Result |
| --- | --- |
| Stay on a healthy federated hub | Not built. It covers only the five, and a node cannot tell whether the other hubs of its list belong to the federation. |
| Hubs or gateways keep a copy | Not built. A recipient may drop an identical packet, so a copy cannot replace a lost proof. |
| Tell the sender, which makes a new attempt | Chosen. |

Two events cover every loss. If the sender's own connection has changed, it knows that its unproven packets are lost, because a proof returns only
on the connection of its packet. Otherwise its hub sees the route to the recipient change, and warns it. The warning waits until the new route
works, so the repetition is not lost too. A gateway passes either event to the handheld in 8 bytes.

The repetition leaves no earlier than 38 s after the lost attempt. A gateway takes a copy within 36 s for a stock client's retry, and a recipient
proves a message only once in 20 s. The wait also lets a proof that was not lost arrive.

| Simulated, 50 kbit/s radio | Before | After |
| --- | --- | --- |
| Runs with a proof delayed by over 60 s, seeds 1-3 | 5 of 27, up to 128 s | 0 of 27, up to 39 s |
| The same on seeds 4-6, which were first run afterward | not run | 0 of 27, up to 38 s |
| One message sent at the moment of the fault, and unproven after 60 s | 22 of 24 | 0 of 24 |

The two events were not measured apart. A stock client gets no warning, and depends on its own retries.
