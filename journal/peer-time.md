# Mesh time without a relay

**Problem.** Only relays sent beacons, so handhelds that had never heard one rejected each other's frames. An SOS broadcast needs no mesh
time, but its acknowledgement does.

| Option | Verdict |
| --- | --- |
| Send the acknowledgement in an untimed frame | Rejected on paper: recorded unicast frames would be accepted. |
| Put the time in the SOS broadcast | Rejected on paper: a recording would set a clock back, and other messages would still fail. |
| **Name the recipient in the solicitation; it answers with a beacon that echoes the nonce** | Built. Relays answer such a solicitation as before. |

The older timebase wins, as between relays, so a team converges. A handheld that has a relay neither answers nor adopts such a beacon.
So one that has never heard a relay still cannot exchange messages with one that has a relay now.
