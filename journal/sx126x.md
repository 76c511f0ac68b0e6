# A modem that can retune: an SX126x on SPI

No hardware was used. Cells need a modem that receives after a retune, and neither supported firmware restarts reception then.

| Option | Drawback |
| --- | --- |
| Patch MeshCore or RNode | Users would have to build and flash our fork, for each board. |
| Stock MeshCore, with an exchange that always transmits after a retune | It changes the cell protocol, and no source confirms that a frequency written during reception applies. |
| Drive the chip from the Linux host | Chosen. Each step is one documented command. The cost is that the host's scheduling becomes part of the radio's timing. |

## Sources

The data sheet itself was not available, only its first page. These were opened:

| Source | Used for |
| --- | --- |
| Semtech's `Lora-net/sx126x_driver` (ba61312): `sx126x.c`, `sx126x.h`, `sx126x_regs.h` | Opcodes, argument layouts, flags, modes, error bits and registers. The airtime formula. The three corrections from the data sheet's chapter 15. Calibration needs the RC standby mode, and DIO1 stays high until all flags are cleared. |
| Excerpts of later copies of that driver | The image calibration's unit of 4 MHz |
| RadioLib (011e8c0): `SX1262.cpp`, and excerpts of its constants | The amplifier's settings, and the range of 150 to 960 MHz |
| lora-rs pull request 401 | Standby, frequency, reception as the order of a retune. It took 0.5 ms on an SX1276. |
| RadioLib issue 67; Meshtastic pull request 2349 | Carrier sense from the preamble and header flags, each with a timeout |

Assumed, and so what `ridgemesh modem-check` has to show: 0.13 ms for a change of mode, 3.5 ms for a boot or a calibration, 5 ms for the oscillator,
and 5 symbols to detect a preamble. The emulated chip accepts settings only in standby, which may be stricter than the real one.
It shares no constant with the driver, but one reading lies behind both, so a misreading would pass every test.

Semtech's formula showed that ours was 8 bits too long at SF5 and SF6.

## Carrier sense

Channel activity detection also finds a frame whose preamble was missed, but it leaves reception, and so loses a frame that is just starting. The interrupt flags cost nothing,
but are blind to a frame that began during a transmission or another reception. The model has that blindness. To bound what activity detection could gain, it was also run with the ideal sense of rule 2.
These are single simulated runs on one frequency, with `--field` at 3,500/h and 20 measured minutes; each cell has the on-time share and the collisions.

| Seed | Flags (chosen) | Ideal sense | `meshcore`, whose model has the ideal sense |
| --- | --- | --- | --- |
| 1101 | 99.0%, 43,000 | 98.8%, 35,000 | 98.8%, 36,000 |
| 1102 | 99.2%, 68,000 | 99.0%, 55,000 | 99.1%, 58,000 |
| 1103 | 75.6%, 138,000 | 78.2%, 86,000 | 78.0%, 92,000 |

Blindness adds a quarter or more to the collisions, but changes the result only in a district that has already collapsed. MeshCore senses by the same flags, so its model is optimistic by about as much.

## How a process reaches the emulated chip

| Option | Drawback |
| --- | --- |
| The chip inside the node's process | `ridgemesh run` would need a hook into the testbed. |
| Each read of BUSY and each transfer as a round trip to the testbed | A retune would take a dozen round trips through a loaded event loop. |
| Transfers on a pseudo-terminal, where only reads wait for an answer | Chosen. The server waits for BUSY, so only the tests in virtual time cover the driver's own wait. |

On the emulated chip at 2 MHz, a retune takes 0.6 ms of transfers and waits. Between two processes on a loaded machine, `modem-check` had a median delay of 20 ms
without a retune and 31 ms with one, against limits of 62 and 72 ms. That includes the model's own latency and retune time.

## A check that can fail

If both modems ignore every retune, all exchanges still succeed, on frequency 0. `modem-check` therefore also sends a reply that must not arrive.
Its tests inject six faults, and each fails exactly the checks that it should.

## Cells on this modem

These are single simulated runs at aa2cb9a8, with `--field --frequencies 8 --plan-cells --coordinators 2` at 10,000/h to named coordinators, and 30 measured minutes. None had a violation.

| Seed | On time | Median time to proof |
| --- | --- | --- |
| 3401 | 99.8% | 23 s |
| 3402 | 89.0% | 24 s |
| 3403 | 99.8% | 23 s |
| 3401, with a latency of 15-25 ms in place of the assumed 1-11 ms | 99.7% | 23 s |
| 3402, with the testbed's own modem | 89.6% | 26 s |

The model first assumed 1-11 ms, which no source or measurement supports. It now has the 15-25 ms of the other modems. The assumed latency did not carry the result, and the miss on 3402 is not the modem's. Its cause was not traced.

A district of 60 handhelds and 7 relays (seed 3002, 1,500/h, 7 measured minutes, at ee8178ac) also ran as real processes, with the driver on an emulated chip at every radio.
All 172 messages were on time, with a median of 18.4 s and a p99 of 47 s, against 18.1 and 45 s in the simulator. Both gateways broke P3's limit on objects beside the buffers,
with 63,904 bytes at one of them against 63,488. That measurement excludes the modem's driver. The simulator had 63,136, and 61,920 at 67129ed5, which was not run again on processes.

## With the later scheduler

These seeds tuned nothing. Each is one simulated run at 4ff781b4, with `--field --command --coordinators 2`, almost no backbone load and 900 measured seconds, after 1,800 s of warm-up. With eight frequencies, a coordinator's plan and a latency of 15-25 ms, seeds 4001-4005 had 99.96%, 100%, 99.96%, 99.84% and 99.92% on time at 10,000 an hour, with medians of 16 to 19 s and no violation.
Two of the hardest tuning districts (5001 and 5004) had 97.2% and 97.3%, at an earlier commit and with a given plan. Their late messages were in one saturated branch, whose relays spent only 1-2% of their time on the modem's latency, so nothing was tuned for this modem.
