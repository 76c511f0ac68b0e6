# Keeping a duty-cycle limit across restarts

A regional limit applies to any hour. Relays have no battery clock, plain relays write nothing to disk, and a gateway
may come back with an empty one. A limiter that forgets its history at boot exceeds the limit in a crash loop.

Only the last option was built. The other figures are calculated, for 10% at 1 kbit/s.

| Option | Sustained | Silence after a boot | Drawback |
| --- | --- | --- | --- |
| sliding window in memory | 10% | none | each restart allows another 360 s |
| sliding window on flash | 10% | none | a sync before frames; an empty disk means an hour of silence, and a stale one cannot be detected; an overloaded relay spends its hour in 6 minutes and is then silent for 54 |
| a pause of nine airtimes after each frame | just under 10% | one pause | no burst: an acknowledgement waits 12 s after a 141-byte frame |
| token bucket, empty at boot | 9.15% | 19 s | what the buckets hold comes off the sustained rate |

The bucket needs three scalars and no storage, since a restart can only discard credit. Its capacity is 5% of the hour's
allowance for bursts and 2% for emergencies. Neither share has been tuned.

A single bucket with a floor for emergencies would keep a node silent after a boot until the floor had filled: 93 s
instead of 19 s. The reserve is therefore a second bucket that takes a quarter of the refill until it is full.

The limiter acts where a frame is built, not at the modem. A frame dropped at the modem would count as a failed attempt
and make the router suspect a good parent. It builds nothing until the credit covers the longest item, since
acknowledgements would otherwise take each bit of credit and starve the packets.
