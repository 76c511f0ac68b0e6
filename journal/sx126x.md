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
