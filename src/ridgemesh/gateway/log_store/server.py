"""The gateway's side of the coordinators' requests for the incident log."""

from contextlib import suppress
from random import Random

from ridgemesh.backbone.member_channel import MemberChannel, MessageType
from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import Flash, UplinkPort
from ridgemesh.gateway.log_store.datagrams import encode_datagrams
from ridgemesh.gateway.log_store.messages import Poll, Read, ReadCheckpoint
from ridgemesh.gateway.log_store.store import LogStore, parse_request
from ridgemesh.gateway.peers.owners import OwnerTable


class LogServer:
    __slots__ = ("_channel", "_uplink", "owners", "store")

    def __init__(
        self, arena: Arena, flash: Flash, channel: MemberChannel, uplink: UplinkPort, random: Random
    ) -> None:
        self.owners = OwnerTable(arena, channel.roster)
        self.store = LogStore(flash, channel.roster, 1 + random.getrandbits(31))
        self._channel = channel
        self._uplink = uplink

    def receive_datagram(self, coordinator: int, content: bytes, now_s: float) -> None:
        """May raise `MalformedPacketError`."""
        request = parse_request(content)
        if isinstance(request, Read | ReadCheckpoint) and self._uplink.is_congested():
            return  # Radio traffic has priority. The reader's timeout halves its window.
        is_owner = isinstance(request, Poll) and self.owners.record_poll(coordinator, request.can_own, now_s)
        with suppress(StorageError):
            response = self.store.answer_request(coordinator, request, is_owner)
            for datagram in encode_datagrams(response) if response and request.request_id else ():
                self._channel.send_message(coordinator, MessageType.LOG, datagram, now_s)
