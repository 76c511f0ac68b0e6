"""A handheld's links to other handhelds: discovery, proof of freshness, and one exchange at a time.

    PROBE -> OFFER -> REGISTER -> OFFER        BUNDLE -> RECEIPT

Each packet has the sender's token and echoes the target's. Only a packet with a current echo changes a route
or is stored. Any other gets at most an offer.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import Packet
from ridgemesh.custody.ports import NeighborRadio
from ridgemesh.custody.reach import REACH_LIFETIME_S
from ridgemesh.custody.wire import NO_ROUTE, SEQUENCE_COUNT, TOKEN_BYTES, PeerFlag, PeerPacket, PeerType
from ridgemesh.radio.clock import compute_time_scale

HANDHELD_HOP_COUNT_MAX = 2
NEIGHBOR_COUNT_MAX = 64
FAILURE_COUNT_MAX = 4  # With this many unanswered requests in a row, a neighbor is no route.

_TOKEN_INTERVAL_S = 600.0
_TOKEN_COUNT = 3
_POLL_INTERVAL_S = 0.5
_QUEUE_TIMEOUT_S = 60.0
_ANSWER_TIMEOUT_RANGE_S = 6.0, 9.0
_BACKOFF_S, _BACKOFF_MAX_S = 1.5, 120.0
_CROWD_MEMORY_S = 900.0
_REPLY_COUNT_MAX = 32
# The number of other handhelds' offers to a prober after which one with a route, or a carrier, keeps silent.
_ROUTE_OFFER_COUNT, _CARRIER_OFFER_COUNT = 2, 8


@dataclass(slots=True)
class PeerNeighbor:
    address: int
    token: bytes = b""
    channel: int = 0
    hop_count: int = NO_ROUTE
    heard_s: float = -math.inf
    failure_count: int = 0
    retry_s: float = -math.inf
    registered_s: float = -math.inf  # When it last confirmed this node's registration.


@dataclass(slots=True)
class _Reply:
    due_s: float
    packet: PeerPacket
    channel: int
    is_emergency: bool
    rival_count_max: float = math.inf  # It is dropped after this many other offers to its target.


class Request(NamedTuple):
    """It awaits a receipt for `key`, or an offer if that is empty."""

    target: int
    key: bytes


class _Sighting(NamedTuple):
    first_s: float
    last_s: float


class NeighborLinks:
    """Its owner keeps `hop_count` current, and starts a request only while `is_idle`."""

    def __init__(
        self, address: int, radio: NeighborRadio, parameters: RadioParameters, random: Random
    ) -> None:
        self.hop_count = NO_ROUTE
        self.request: Request | None = None
        self.airtime_s = 0.0
        self._address = address
        self._radio = radio
        self._parameters = parameters
        self._random = random
        self._time_scale = compute_time_scale(parameters)
        self._neighbors: OrderedDict[int, PeerNeighbor] = OrderedDict()
        self._sightings: OrderedDict[int, _Sighting] = OrderedDict()  # Of handhelds without a route.
        self._tokens: list[tuple[bytes, float]] = []  # The newest first, each with its creation time.
        self._replies: list[_Reply] = []
        self._sequence = 0
        self._queued_packet: Packet | None = None
        self._is_request_queued = False
        self._poll_s = self._timeout_s = self._queue_timeout_s = math.inf

    @property
    def is_idle(self) -> bool:
        return self.request is None and self._queued_packet is None

    def get_timer(self) -> float:
        if self._queued_packet:
            return self._poll_s
        return min((self._timeout_s, *(reply.due_s for reply in self._replies)))

    def get_neighbor(self, address: int, now_s: float) -> PeerNeighbor | None:
        neighbor = self._neighbors.get(address)
        return neighbor if neighbor and now_s < neighbor.heard_s + REACH_LIFETIME_S else None

    def list_neighbors(self, now_s: float) -> list[PeerNeighbor]:
        """Return the handhelds that have answered lately."""
        neighbors = (self.get_neighbor(address, now_s) for address in self._neighbors)
        return [other for other in neighbors if other and other.failure_count < FAILURE_COUNT_MAX]

    def list_upstreams(self, now_s: float) -> list[PeerNeighbor]:
        """Return the neighbors through which a relay is within `HANDHELD_HOP_COUNT_MAX`, the best first."""
        upstreams = [
            other for other in self.list_neighbors(now_s) if other.hop_count < HANDHELD_HOP_COUNT_MAX
        ]
        return sorted(
            upstreams, key=lambda other: (other.hop_count, other.failure_count > 1, -other.registered_s)
        )

    def count_crowd(self, now_s: float) -> int:
        """Return how many handhelds without a route share the channel, including this one."""
        return 1 + sum(now_s < sighting.last_s + _CROWD_MEMORY_S for sighting in self._sightings.values())

    def list_newcomers(self, since_s: float, now_s: float) -> list[int]:
        """Return the handhelds that came into range after `since_s`, the latest heard first."""
        return [
            address
            for address, sighting in reversed(self._sightings.items())
            if sighting.first_s > since_s and now_s < sighting.last_s + _CROWD_MEMORY_S
        ]

    def remove_neighbor(self, address: int) -> None:
        self._neighbors.pop(address, None)

    def receive_packet(self, sender: int, packet: PeerPacket, now_s: float) -> PeerNeighbor | None:
        """Return the sender's record if `packet` is for this node and is no recording."""
        if packet.hop_count:
            previous = self._sightings.pop(sender, None)
            is_known = previous and now_s < previous.last_s + _CROWD_MEMORY_S
            sighting = _Sighting(previous.first_s if previous and is_known else now_s, now_s)
            insert_bounded(self._sightings, sender, sighting, NEIGHBOR_COUNT_MAX)
        if packet.target != self._address:
            self._suppress_offers(sender, packet)
            return None
        expiry_s = now_s - _TOKEN_COUNT * _TOKEN_INTERVAL_S
        if not any(token == packet.echo and created_s > expiry_s for token, created_s in self._tokens):
            return None
        neighbor = self._neighbors.pop(sender, None) or PeerNeighbor(sender)
        neighbor.token, neighbor.channel, neighbor.hop_count = packet.token, packet.channel, packet.hop_count
        neighbor.heard_s, neighbor.failure_count, neighbor.retry_s = now_s, 0, -math.inf
        insert_bounded(self._neighbors, sender, neighbor, NEIGHBOR_COUNT_MAX)
        return neighbor

    def schedule_offer(
        self, prober: int, probe: PeerPacket, flags: int, delay_range_s: tuple[float, float], now_s: float
    ) -> None:
        is_optional = not (flags or probe.target or probe.flags & PeerFlag.IS_URGENT)
        has_route = self.hop_count < HANDHELD_HOP_COUNT_MAX
        rival_count_max = (
            (_ROUTE_OFFER_COUNT if is_optional else math.inf) if has_route else _CARRIER_OFFER_COUNT
        )
        offer = PeerPacket(PeerType.OFFER, prober, flags, echo=probe.token)
        due_s = now_s + self._random.uniform(*delay_range_s) * self._time_scale
        self._add_reply(_Reply(due_s, offer, probe.channel, False, math.inf if flags else rival_count_max))

    def send_reply(
        self, neighbor: PeerNeighbor, peer_type: PeerType, body: bytes, is_emergency: bool, now_s: float
    ) -> None:
        packet = PeerPacket(peer_type, neighbor.address, 0, body, echo=neighbor.token)
        self._add_reply(_Reply(now_s, packet, neighbor.channel, is_emergency))

    def send_probe(self, target: int, flags: int, now_s: float) -> None:
        self._transmit_packet(PeerPacket(PeerType.PROBE, target, flags), None, False, now_s)

    def send_request(
        self, neighbor: PeerNeighbor, packet: PeerPacket, key: bytes, is_emergency: bool, now_s: float
    ) -> None:
        """After an unanswered request, the neighbor may be listening on another channel."""
        channel = None if neighbor.failure_count == FAILURE_COUNT_MAX - 1 else neighbor.channel
        self.request, self._is_request_queued = Request(neighbor.address, key), True
        self._transmit_packet(packet._replace(echo=neighbor.token), channel, is_emergency, now_s)

    def finish_request(self) -> None:
        if self._queued_packet and self._is_request_queued:
            self._radio.cancel_packet(self._queued_packet)
        self.request, self._is_request_queued, self._timeout_s = None, False, math.inf

    def handle_timer(self, now_s: float) -> None:
        if self._queued_packet:
            if now_s < self._queue_timeout_s and self._radio.is_queued(self._queued_packet):
                self._poll_s = now_s + _POLL_INTERVAL_S
                return
            self._radio.cancel_packet(self._queued_packet)
            self._queued_packet = None
            if self._is_request_queued:
                self._is_request_queued = False
                self._timeout_s = now_s + self._random.uniform(*_ANSWER_TIMEOUT_RANGE_S) * self._time_scale
        if self.request and now_s >= self._timeout_s:
            if neighbor := self._neighbors.get(self.request.target):
                backoff_s = min(_BACKOFF_S * 2 ** min(neighbor.failure_count, 8), _BACKOFF_MAX_S)
                neighbor.failure_count += 1
                neighbor.retry_s = now_s + self._random.uniform(0, backoff_s) * self._time_scale
            self.finish_request()
        if due_replies := [reply for reply in self._replies if reply.due_s <= now_s]:
            reply = min(due_replies, key=lambda reply: (not reply.is_emergency, reply.due_s))
            self._replies.remove(reply)
            self._transmit_packet(reply.packet, reply.channel, reply.is_emergency, now_s)

    def _add_reply(self, reply: _Reply) -> None:
        """A neighbor has one request at a time, so an earlier reply to it is obsolete."""
        key = reply.packet.peer_type, reply.packet.target
        others = [other for other in self._replies if (other.packet.peer_type, other.packet.target) != key]
        self._replies = [*others, reply][-_REPLY_COUNT_MAX:]

    def _suppress_offers(self, sender: int, packet: PeerPacket) -> None:
        for reply in self._replies:
            is_rival = packet.peer_type is PeerType.OFFER and packet.target == reply.packet.target
            if is_rival and packet.hop_count <= self.hop_count:
                reply.rival_count_max -= 1
        self._replies = [reply for reply in self._replies if reply.rival_count_max > 0]

    def _transmit_packet(
        self, packet: PeerPacket, channel: int | None, is_emergency: bool, now_s: float
    ) -> None:
        """A bundle has no sequence, so that the fragments of several attempts can complete it."""
        if not self._tokens or now_s > self._tokens[0][1] + _TOKEN_INTERVAL_S:
            self._tokens = [(self._random.randbytes(TOKEN_BYTES), now_s), *self._tokens][:_TOKEN_COUNT]
        self._sequence = (self._sequence + 1) % SEQUENCE_COUNT
        packet = packet._replace(
            hop_count=self.hop_count,
            channel=self._radio.listening_channel,
            sequence=0 if packet.peer_type is PeerType.BUNDLE else self._sequence,
            token=self._tokens[0][0],
        )
        self._queued_packet = packet.create_packet(self._address, is_emergency)
        self._radio.send_to_handhelds(self._queued_packet, channel, now_s)
        self.airtime_s += self._parameters.get_airtime_s(len(self._queued_packet.payload))
        self._poll_s = now_s + _POLL_INTERVAL_S
        self._queue_timeout_s = now_s + _QUEUE_TIMEOUT_S * self._time_scale
