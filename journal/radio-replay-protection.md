# Replay protection on the radio

## Problem

A recorded frame must teach nothing, even to a relay with no clock and an empty disk. Each header byte costs
8 ms on every frame, and a gateway has about 11 KB for its whole radio layer.

## Options

These were compared by arithmetic; only the last was built.

| option | bytes per frame | state | drawback |
| --- | --- | --- | --- |
| Counter per sender, challenge per neighbor after boot | 4 + 1 to 4 | 6 bytes x up to 140 neighbors heard | One handshake per pair. A restarted gateway needs about 100, and two teammates need one before talking. Counters must survive an empty disk. |
| UTC from handhelds in the tag | 4 | recent tags | A relay cannot tell a replayed time from a current one, and one wrong clock splits the network. |
| Mesh time in the tag, joined by nonce echo | 4 | 768 bytes of tags | A frame stays valid for up to 28 s, and a frame that waits over 10 s in a modem may be rejected. |

## Choice

Mesh time. One handshake per boot covers all neighbors, every overheard frame can be verified, and a
schedule needs a shared clock anyway. A beacon's timestamp plus the least possible delay is a lower bound on
the sender's time, so "take the maximum" converges without a master and carrier-sense delay cannot bias it.

The first draft sealed a challenge under the candidate timebase, which needed candidate state that replayed
beacons could displace. An untimed solicitation needs none, and doubles as parent discovery.

## How nodes change their timebase

For up to 400 s after a change of timebase, beacons carry a *handover nonce*, so that the neighbors follow without asking. It is the 4-byte BLAKE2s of the previous id and that timebase's time div 16 s.

A handheld without a working relay accepts any beacon's timebase. A recording can then mislead it, but only until its frames go unacknowledged.
A handheld whose relays work but lack an uplink joins another timebase only from a beacon that echoes its nonce.

A handheld without a relay agrees on a timebase with another handheld when it has a packet for that one, or hears a packet for itself that it cannot verify.
It names the other as the target of a solicitation, and the other echoes the nonce in a beacon. Its root is the sender's relay, whose timebase then wins, or 0.
