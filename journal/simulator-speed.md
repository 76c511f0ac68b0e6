# Simulator speed

## Problem

A run of the default district at 1,000 messages/h must take under 3 minutes, with every gateway filtering
every announce. Times are CPU seconds on a busy machine, from single runs unless a range is given.

## Measurements

| Run | Frames | Time |
| --- | --- | --- |
| First complete stack, whose joining traffic never settled | 135,616 | 344 s |
| The same at 200 messages/h | 110,194 | 284 s |
| After joining was fixed (2bc5afe), two runs | about 13,800 | 87-102 s |
| Testbed alone: nodes that only send empty frames, three runs | 48,249 | 24-25 s |
| The same with direct dispatch of received frames, three runs | 48,249 | 22-25 s |

The wrong guess was that the 22 million announces would dominate. The filter takes 12 s. Run time follows
radio frames, because each reaches about 40 neighbors. In the 87 s run, `radio` took 21 s, `gateway` 18 s,
`testbed` 17 s, `crypto` 16 s (10 s of it verifying signatures) and `backbone` 8 s.

## Choice

Announces are signed once per process, and one byte string per 0.2 s goes to all gateways. Direct dispatch
gained less than the noise and was dropped. Garbage collection takes under 1% and is left alone.
