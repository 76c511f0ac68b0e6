# Forked rosters and duplicate devices

## Problem

An authority that was restored from a backup signed a second "roster 3". Nodes compared only numbers, so both halves
believed that they were current, and one kept accepting a revoked device. Separately, two devices ran from one
directory, and eight emergencies were `delivered` to the wrong one. The offline authority can prevent neither.

## Repairing a fork

Detection takes a 3-byte fingerprint in update messages, and nothing in users' messages. Repair is harder, because both
histories can give one short address to different devices, and both draw the same keys from one chain.

| Option | Result |
| --- | --- |
| Send the whole merged roster | 129 KB for 660 members, or 17 minutes of airtime a hop (computed). Not built. |
| The higher number wins | A longer history could erase a revocation without the authority knowing. Not built. |
| Sign the missing changes onto each history | It cannot resolve a short address that was issued twice. Not built. |
| Sign one abandonment for a whole history | A node further along that history would undo a revocation that the merge never saw. Not built. |
| Sign an abandonment for each exact roster (chosen) | One 133-byte update for each abandoned change. The log already has what an undo needs. |

A randomized test that merges three histories found two faults in the first version: a repeated merge replaced the key
again, and undoing a second abandonment left their count too high.

## Finding a duplicate handheld

`district install` moves a directory instead of copying it, which removes the usual cause. For detection, the hard case
is an idle original in one valley and a copy in another: neither sends anything after it has joined.

| Option | Cost | Result |
| --- | --- | --- |
| Bind the directory to a machine id | none | Cloned cards share the id, and a move to spare hardware is legitimate. Not built. |
| A boot id in each message | 2 bytes a message | Misses the idle original. Not built. |
| An hourly boot id from each handheld | 600 packets an hour beside 4,000 messages | Not built. |
| Compare the emission times of announces | none | A restored disk or a wrong clock looks the same. Not built. |
| After a second boot, ask the district whether another instance runs (chosen) | see below | Needs no wall clock, and costs nothing at a first boot. |

`benchmarks/duplicate_check.py` simulated the default district once for each of three seeds, before the radio layer was
rewritten. One restart cost 80 frames and 31 s of airtime over all 40 routers. Fifty at once cost 68 s, because the
table holds six and the rest go unchecked. A coordinator had the alert 154, 222 and 225 s after the clone's boot.

The check floods, which routing never does, so it has a hard budget of one frame in 50 s at each router. A page sent only
to the handheld's previous relay would be cheaper, but it needs that relay to outlive the clone's claim of the route.

The gateway takes an unrequested announce for a boot. With the earlier gateway, which asked for announces while
handhelds were still joining, that caused false checks in two of three cold starts (80 and 163 frames). With the
gateway's 900 s holdoff there were none.

## Finding a duplicate gateway or coordinator

Backbone packets are free, so these probe their own address. Only the instance that owns the hub's path receives
anything, and the other is the one whose operator is missing messages. It therefore takes the path back after three
missed probes. Two probes 10 s apart are required, because a stalled connection can deliver a dead instance's probes.

## Copies that boot together

The test of a cloned handheld on real processes once saw no alert. Its clone started 10 s after the original, which had not announced yet. In 2,000 simulated runs of that
timing, 21 failed, and in all of them both copies signed their boot announce in the same second. The two announces are then identical, so the gateway sees no restart.
None of the 298 runs failed in which the original had announced first. The test now waits for that announce, and the simultaneous case is a strict expected failure.
A fix needs a random field in the announce's radio form.
