"""What the drivers of LoRa modems share: a set-up dialogue, timing that needs no settings, signal reports."""

import asyncio
from collections.abc import Iterator, Mapping
from enum import IntEnum

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.devices.kiss import SIGNAL_UNITS_PER_DB, KissDecoder
from ridgemesh.daemon.devices.modem import READ_SIZE_BYTES, KissModem
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.node.config import ModemAddress
from ridgemesh.node.modem_timing import RNODE_MTU_BYTES, describe_lora_modem

BOOT_DELAY_S = 2.0  # Opening the port resets many boards.
RESPONSE_TIMEOUT_S = 3.0

_UNANSWERED_POLL_COUNT_MAX = 3


class LoraModem(KissModem):
    """Counts as connected, and so transmits, only after the device has confirmed every setting."""

    firmware_name: str
    _unanswered_poll_count = 0

    def __init__(self, address: ModemAddress, parameters: RadioParameters, driver: NodeDriver) -> None:
        super().__init__(address, parameters, driver)
        assert self.settings.lora is not None
        self._lora = self.settings.lora
        self.parameters = describe_lora_modem(address.scheme, self._lora, parameters)

    async def _configure_radio(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Identify the device and apply the LoRa settings, or raise `OSError`."""
        raise NotImplementedError

    def _encode_request(self, command: int, data: bytes) -> bytes:
        raise NotImplementedError

    def _parse_response(self, command: int, payload: bytes) -> tuple[int, bytes] | None:
        """Return the request that a frame answers and the answer, or raise `OSError` for an error report."""
        raise NotImplementedError

    async def _prepare_device(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await asyncio.sleep(BOOT_DELAY_S)
        await self._configure_radio(reader, writer)
        await super()._prepare_device(reader, writer)

    async def _exchange_commands(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, requests: Mapping[IntEnum, bytes]
    ) -> dict[int, bytes]:
        """Send `requests`, and return the latest response to each command once all are answered."""
        writer.write(b"".join(self._encode_request(*request) for request in requests.items()))
        decoder = KissDecoder(RNODE_MTU_BYTES)
        responses: dict[int, bytes] = {}
        try:
            async with asyncio.timeout(RESPONSE_TIMEOUT_S):
                while not responses.keys() >= requests.keys():
                    if not (data := await reader.read(READ_SIZE_BYTES)):
                        raise ConnectionResetError("closed by the modem during set-up")
                    frames = decoder.decode_frames(data)
                    responses.update(filter(None, (self._parse_response(*frame) for frame in frames)))
        except TimeoutError:
            names = ", ".join(command.name.lower() for command in requests if command not in responses)
            raise TimeoutError(
                f"no {self.firmware_name} response to {names} within {RESPONSE_TIMEOUT_S} s"
            ) from None
        return responses

    async def _poll_device(
        self, requests: Iterator[bytes], interval_s: float, queued_frame_count: int
    ) -> None:
        """Return only by raising `TimeoutError`. A host that was paused has missed at most one answer.

        The device need not answer while it transmits up to `queued_frame_count` frames.
        """
        transmission_s = queued_frame_count * self.parameters.get_airtime_s(self.parameters.mtu_bytes)
        count_max = _UNANSWERED_POLL_COUNT_MAX + int(transmission_s / interval_s)
        self._unanswered_poll_count = 0
        while self._unanswered_poll_count < count_max:
            self._unanswered_poll_count += 1
            self._write_bytes(next(requests))
            await asyncio.sleep(interval_s)
        raise TimeoutError(f"{self.firmware_name} modem has not responded for {count_max * interval_s:g} s")

    def _compute_margin_db(self, snr_byte: bytes, rssi_dbm: int | None) -> float:
        snr_db = int.from_bytes(snr_byte, signed=True) / SIGNAL_UNITS_PER_DB
        return self._lora.compute_margin_db(snr_db, rssi_dbm)
