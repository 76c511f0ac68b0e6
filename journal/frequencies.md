# Several frequencies in the radio model

## When a retune applies

A host may not retune while its frame is on the air, but it cannot know exactly when that is.

| Option | Drawback |
| --- | --- |
| Refuse a retune during a frame | A real process that is a millisecond early would then believe in the wrong frequency. |
| Apply it at once, or at the frame's end, as the firmwares do | A frame that still waits for a clear channel would leave on the new frequency, into another cell. |
| Apply it after the frames that were queued before it | Chosen. Each frame keeps its frequency, and "transmit, then listen elsewhere" needs no timer. A blocked frame delays the retune. |

MeshCore and RNode accept a frequency but do not restart reception. A model of that would be code that no driver reaches, so their models refuse, as a plain TNC does.

## One frequency is unchanged

Every linked frame still reaches every modem, because a later retune can make it a full interferer, and so the random draws are the same.
A district of 70 radios with fading and faults (seed 3001) gave byte-identical traces before and after, with the default modem and with `rnode`.
Four runs of each version took 12.7 to 13.9 and 11.9 to 13.7 CPU seconds.

## The checker and the duty cycle

The checker lets a dequeued reply wait in a gateway's modem until the channel has been clear for 15 s. It counted all neighbors' frames, which with several frequencies
would have excused a lost reply for longer. It now counts those on the gateway's frequency.
The duty cycle stays one budget for each radio. Regulations give each sub-band its own, so that is never too lenient.

## Loss by length

A frame passes with probability (1 − loss)^max(1, n / 64). Whole blocks would put a step at 65 bytes to which a protocol could be tuned,
and without the lower bound a short poll would be more reliable than in the plain model.
