"""The driver of an SX1262 or SX1268 LoRa chip on SPI. journal/sx126x.md lists its sources."""
