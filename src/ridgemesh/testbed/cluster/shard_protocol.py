"""What the machines of a cluster agree on: the assignment of nodes, and the messages between them.

Shard 0 is the controller. Every other shard has one TCP connection to it, which carries msgpack arrays of a
`ShardMessageType` and its arguments. Each shard reads the scenario itself, so the controller sends only the
start signal and what the modems receive.
"""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import dataclass
from enum import IntEnum, auto
from functools import cached_property
from hashlib import sha256
from typing import Any

import msgpack

from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.scenario.model import Scenario

HEARTBEAT_INTERVAL_S = 1
MISSED_HEARTBEAT_COUNT_MAX = 15
JOIN_TIMEOUT_S = 600

_READ_SIZE_BYTES = 2**16


class ShardMessageType(IntEnum):
    HEARTBEAT = auto()  # the sender's clock
    HEARTBEAT_ECHO = auto()  # that clock
    STARTED = auto()  # The sender's nodes are running, so its silence now means that it is lost.
    # To the controller:
    JOIN = auto()  # shard index, `ShardPlan.digest`
    POWER_ON = auto()  # node name
    POWER_OFF = auto()  # node name
    CONFIGURE_ACCESS = auto()  # node name, then as `SimulatedModem.configure_access`
    TRANSMIT_FRAME = auto()  # node name, frame
    TUNE_FREQUENCY = auto()  # node name, frequency
    RECORD = auto()  # a call of the `Recorder`, from `encode_recorder_call`
    FINISH = auto()  # the fields of `ProcessMetrics`
    # From the controller:
    REFUSE = auto()  # reason
    START = auto()
    RECEIVE_FRAME = auto()  # node name, frame, margin
    MODEM_READY = auto()  # node name
    CARRIER = auto()  # node name, then as `CarrierObserver.handle_carrier`


@dataclass(frozen=True)
class ShardPlan:
    scenario: Scenario
    shard_count: int  # Includes the controller.
    controller_address: TcpAddress

    @cached_property
    def digest(self) -> bytes:
        return sha256(repr((self.scenario, self.shard_count)).encode()).digest()

    def list_names(self, shard_index: int) -> list[str]:
        """Return the nodes of a shard other than 0. Each gets an equal share of each role, from all areas."""
        roles = self.scenario.roles
        return sorted(roles, key=roles.__getitem__)[shard_index - 1 :: self.shard_count - 1]


class ShardConnection:
    """Either end of a connection. Messages of one event loop turn share a write."""

    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, scheduler: RealTimeScheduler
    ) -> None:
        self._reader = reader
        self._writer = writer
        self._packer = msgpack.Packer()
        self._unsent_messages: list[bytes] = []
        self._scheduler = scheduler
        self._loop = asyncio.get_running_loop()
        self._missed_count = 0
        self._missed_count_max = JOIN_TIMEOUT_S // HEARTBEAT_INTERVAL_S
        self._echo_count = self._late_echo_count = 0

    @property
    def late_share(self) -> float:
        """The share of heartbeats after the warm-up whose round trip exceeded the tolerance of both ways."""
        return self._late_echo_count / max(1, self._echo_count)

    def send_message(self, message_type: ShardMessageType, *arguments: object) -> None:
        if not self._unsent_messages:
            asyncio.get_running_loop().call_soon(self._flush_messages)
        self._unsent_messages.append(self._packer.pack([message_type.value, *arguments]))

    async def receive_messages(self) -> AsyncIterator[list[Any]]:
        """Yield messages until the connection ends, misses too many heartbeats, or has invalid msgpack."""
        unpacker = msgpack.Unpacker()
        try:
            while data := await self._reader.read(_READ_SIZE_BYTES):
                self._missed_count = 0
                self._scheduler.advance_clock()
                unpacker.feed(data)
                for message in unpacker:
                    match message:
                        case [ShardMessageType.HEARTBEAT, sent_s]:
                            self.send_message(ShardMessageType.HEARTBEAT_ECHO, sent_s)
                        case [ShardMessageType.HEARTBEAT_ECHO, float(sent_s)]:
                            self._record_round_trip(self._loop.time() - sent_s)
                        case [ShardMessageType.STARTED]:
                            self._missed_count_max = MISSED_HEARTBEAT_COUNT_MAX
                        case _:
                            yield message
        except (OSError, ValueError, msgpack.UnpackException):
            return

    async def send_heartbeats(self) -> None:
        """Count the timeout in this end's own heartbeats, so that a local stall is not blamed on the peer."""
        while not self._writer.is_closing():
            self.send_message(ShardMessageType.HEARTBEAT, self._loop.time())
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            self._missed_count += 1
            if self._missed_count > self._missed_count_max:
                self._writer.transport.abort()

    def _record_round_trip(self, round_trip_s: float) -> None:
        if self._scheduler.is_measuring:
            self._echo_count += 1
            self._late_echo_count += round_trip_s > 2 * self._scheduler.lag_tolerance_s

    def close(self) -> None:
        self._flush_messages()
        self._writer.close()

    def _flush_messages(self) -> None:
        if not self._writer.is_closing():
            self._writer.write(b"".join(self._unsent_messages))
        self._unsent_messages.clear()
