# Showing that a relay or node has failed

## A stopped relay

A coordinator called a relay up for 33 minutes after it stopped, because the only evidence was a missing report, and
reports come every 10 to 15 minutes. These options were compared by calculation; only the last was built.

| Option | Detection | Cost while nothing fails |
| --- | --- | --- |
| Report every 90 s | 3.3 minutes | 7 to 10 times the reports, which took 0.7 to 1.0% of transmitted airtime |
| List every neighbor in every report | up to 15 minutes | 4 bytes a neighbor, on an 8-byte report |
| A neighbor reports the silence at once | 3 minutes on a good link | 72 bytes of state |

A fixed timeout of three missed frames would accuse a live relay once in 125 minutes on each link that delivers 80%.
The timeout is therefore the number of frames whose joint loss has a probability of 1 in 10,000 at the link's last
reception rate: 3.1 at 95%, 5.7 at 80% and 13.3 at 50%. That assumes independent losses, so a long fade can still
cause a false `silent`. Any later evidence of life clears it.

## The API port on a full disk

A node that could not write `api.port` at its start never tried again, so every command said that it was not running.
Retrying alone would leave the commands unusable for as long as the disk is full. The file is now renamed at a stop
and overwritten in place at the next start, which needs no new block on a file system without copy-on-write. The retry
remains for the other cases. The kept file also gives the previous port, so an open console reconnects after a restart.

## The console's idempotency keys

Storing the key under a fingerprint of the request would survive a reload, but could lose a message: after a lost
response to "Copy", the next "Copy", hours later, would count as its retry. The key is stored with the draft and
replaced at each edit instead. An SOS needs no edit, so the console sends it again under a new key if the node answers
with a cancelled alert or one over 10 minutes old.
