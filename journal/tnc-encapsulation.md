# Compact frames on an AX.25 TNC

The radio model carries any bytes, but a real TNC expects AX.25. Each option ran once as real processes: a handheld
and a gateway on two Dire Wolf 1.6 TNCs at 1200 baud, from a cold start to one proven text in each direction.

| Option | Cost per frame | Result |
| --- | --- | --- |
| unchanged frames | none | no proof in 120 s: Dire Wolf discarded six 14-byte frames, as it requires 15 |
| a count byte and zeros up to 15 bytes | 1 byte and the padding | passed in 31 s |
| an AX.25 UI header | 16 bytes | passed in 21 s |

The times include random joining delays and do not rank the options. Dire Wolf checks the length but not the address
fields, so padding is enough. The header stays as an option for TNCs that check more, and for operators who must
identify their station. Both are in the modem driver: a minimum length in the protocol would cost airtime on LoRa too.
