"""A handheld's links to other handhelds: discovery, proof of freshness, and exchanges.

    PROBE -> OFFER -> REGISTER -> RECEIPT        BUNDLE -> RECEIPT

Each packet has the sender's token and echoes the target's. Only a packet with a current echo is stored, or
makes its sender an upstream. A probe may be a recording, so it only shows whom to try a bundle on.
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
FAILURE_COUNT_MAX = 7  # After this many consecutive unanswered requests, a neighbor is excluded from routes.
# A token bucket limits all that a handheld sends to others. Emergencies may overdraw it by another burst.
AIRTIME_SHARE, SIDE_AIRTIME_SHARE, AIRTIME_BURST_S = 0.1, 0.35, 10.0

_TOKEN_INTERVAL_S = 600.0
_TOKEN_COUNT = 3
_FRAGMENT_BYTES, _FRAME_OVERHEAD_BYTES = 115, 16
_POLL_INTERVAL_S = 0.3
_QUEUE_TIMEOUT_S = 60.0
_ANSWER_TIMEOUT_RANGE_S = 5.0, 7.0
_SIDE_TIMEOUT_RANGE_S = 2.8, 3.6  # A side channel has no gaps or silences that delay a reply.
# Requests on a side channel often fail during a scan step or at the end of a visit.
_SIDE_FAILURE_WEIGHT = 0.5
_BACKOFF_S, _BACKOFF_MAX_S = 4.0, 32.0  # A shorter backoff collides again with a hidden relay's retries.
_ABSENT_BACKOFF_S, _ABSENT_BACKOFF_MAX_S = 30.0, 600.0  # From `FAILURE_COUNT_MAX` failures. Reset by a probe.
# A retry to a congested handheld collides there with a relay that the sender cannot sense.
_CONGESTED_DELAY_S, _CONGESTED_TIMEOUT_FACTOR, _DELAY_GAIN = 5.0, 2.5, 0.3
_CHANNEL_NOTICE_COUNT = 3
_CONTENDER_LIFETIME_S = 900.0
_REPLY_COUNT_MAX = 32
_INVITATION_INTERVAL_S, _INVITATION_TIMEOUT_S = 6.0, 60.0
_OFFER_LIFETIME_S = 30.0  # Invitations follow an offer for this long, because the first request may be lost.
_OPENING_S = 0.5  # After a visitor's packet, requests to it may be queued for this long.
_VISIT_S = 2.5  # Requests to other neighbors wait for this long.
_VISIT_REQUEST_COUNT = 4  # The maximum of outstanding requests to one neighbor.
_QUEUED_BYTES_MAX = 280  # A further request is queued at the radio only below this backlog.
_VISIT_TIMEOUT_S = 6.0  # A visitor sends its receipts after the last request of any neighbor.


@dataclass(slots=True)
class PeerNeighbor:
    address: int
    token: bytes = b""
    channel: int = 0
    cell_channel: int | None = None
    is_congested: bool = False
    hop_count: int = NO_ROUTE
    heard_s: float = -math.inf
    overheard_s: float = -math.inf  # The time of its last packet to any target.
    failure_count: float = 0
    retry_s: float = -math.inf
    registered_s: float = -math.inf  # When the neighbor last confirmed this node's registration.
    verified_s: float = -math.inf  # When the neighbor last echoed a current token.
    met_s: float = -math.inf  # When the neighbor came into range.
    is_dependent: bool = False  # The neighbor has registered here, so it may route through this node.
    opening_s: float = -math.inf  # The start of an intermittent neighbor's last receive window.

    def get_ready_s(self, now_s: float) -> float:
        """Return the earliest time for a request: in a receive window, or after `_INVITATION_TIMEOUT_S`."""
        is_closed = now_s > self.opening_s + _OPENING_S
        return max(self.retry_s, self.opening_s + _INVITATION_TIMEOUT_S * is_closed)


@dataclass(slots=True)
class _Reply:
    due_s: float
    packet: PeerPacket
    channel: int
    is_emergency: bool
    suppression_count: float = math.inf  # The reply is dropped after this many other offers to its target.


class Request(NamedTuple):
    """An outstanding request to `target`, which awaits a receipt for `key`."""

    target: int
    key: bytes


class _QueuedPacket(NamedTuple):
    packet: Packet
    channel: int | None
    queued_s: float
    cause: Request | _Reply | None


def _record_cell_channel(neighbor: PeerNeighbor, packet: PeerPacket) -> None:
    if packet.peer_type is PeerType.OFFER:
        neighbor.cell_channel = packet.body[0] if packet.body else None


class NeighborLinks:
    """The caller updates `hop_count`, and starts a request only if `can_request` returns True."""

    def __init__(
        self, address: int, radio: NeighborRadio, parameters: RadioParameters, random: Random
    ) -> None:
        self.hop_count = NO_ROUTE
        self.airtime_s = 0.0
        self._address = address
        self._radio = radio
        self._parameters = parameters
        self._random = random
        self._time_scale = compute_time_scale(parameters)
        self._neighbors: OrderedDict[int, PeerNeighbor] = OrderedDict()
        self._contender_times_s: OrderedDict[int, float] = OrderedDict()  # When each was last heard.
        self._tokens: list[tuple[bytes, float]] = []  # (token, creation time), newest first.
        self._replies: list[_Reply] = []
        self._sequence = 0
        self._queue_delay_s = 0.0  # A moving average.
        self._dependents_channel, self._notice_count = -1, 0  # The channel is -1 without dependents.
        self._sent_s = self._budget_ready_s = self._offered_s = self._visit_end_s = -math.inf
        self._airtime_share = min(
            SIDE_AIRTIME_SHARE if radio.has_side_channel else AIRTIME_SHARE,
            parameters.duty_cycle_percent / 200,
        )
        self._burst_period_s = AIRTIME_BURST_S * self._time_scale / self._airtime_share
        self._queued: list[_QueuedPacket] = []  # In the radio's queue.
        self._timeouts_s: dict[Request, float] = {}  # Infinite while the request is queued.
        self._poll_s = math.inf

    def can_send(self, is_emergency: bool, now_s: float) -> bool:
        is_idle = not (self._timeouts_s or self._queued)
        return is_idle and now_s >= self._get_allowed_s(is_emergency)

    def can_request(self, neighbor: PeerNeighbor, key: bytes, is_emergency: bool, now_s: float) -> bool:
        """Requests in a visit are pipelined, because it is short. All other requests are stop-and-wait."""
        if not self._is_visit(neighbor):
            return self.can_send(is_emergency, now_s) and now_s >= self._visit_end_s
        targets = [request.target for request in self._timeouts_s]
        return (
            Request(neighbor.address, key) not in self._timeouts_s
            and targets.count(neighbor.address) < _VISIT_REQUEST_COUNT
            and self._can_append(neighbor.channel)
            and now_s >= self._get_allowed_s(is_emergency)
        )

    def _is_visit(self, neighbor: PeerNeighbor) -> bool:
        return self._radio.is_intermittent or neighbor.opening_s > -math.inf

    def _can_append(self, channel: int) -> bool:
        queued_bytes = sum(len(item.packet.payload) for item in self._queued)
        return queued_bytes < _QUEUED_BYTES_MAX and all(item.channel == channel for item in self._queued)

    def _get_allowed_s(self, is_emergency: bool) -> float:
        return self._budget_ready_s - self._burst_period_s * is_emergency

    def _get_reply_due_s(self, reply: _Reply) -> float:
        return max(reply.due_s, self._get_allowed_s(reply.is_emergency))

    def get_timer(self) -> float:
        if self._queued:
            return self._poll_s
        return min((math.inf, *self._timeouts_s.values(), *map(self._get_reply_due_s, self._replies)))

    def get_neighbor(self, address: int, now_s: float) -> PeerNeighbor | None:
        neighbor = self._neighbors.get(address)
        return neighbor if neighbor and now_s < neighbor.heard_s + REACH_LIFETIME_S else None

    def list_neighbors(self, now_s: float) -> list[PeerNeighbor]:
        """Return the unexpired neighbors with fewer than `FAILURE_COUNT_MAX` failures."""
        neighbors = (self.get_neighbor(address, now_s) for address in self._neighbors)
        return [other for other in neighbors if other and other.failure_count < FAILURE_COUNT_MAX]

    def list_upstreams(self, now_s: float) -> list[PeerNeighbor]:
        """Return the neighbors through which a relay is within `HANDHELD_HOP_COUNT_MAX`, the best first."""
        upstreams = [
            other
            for other in self.list_neighbors(now_s)
            if other.hop_count < HANDHELD_HOP_COUNT_MAX and not (other.hop_count and other.is_dependent)
        ]
        return sorted(upstreams, key=lambda other: (other.hop_count, other.failure_count > 1, other.met_s))

    def count_contenders(self, now_s: float) -> int:
        """Return how many handhelds without a relay share the channel, including this one."""
        return 1 + sum(
            now_s < heard_s + _CONTENDER_LIFETIME_S for heard_s in self._contender_times_s.values()
        )

    def receive_packet(self, sender: int, packet: PeerPacket, now_s: float) -> PeerNeighbor | None:
        """Return the sender's record if `packet` is for this node and is not a replay."""
        if packet.hop_count:
            self._contender_times_s.pop(sender, None)
            insert_bounded(self._contender_times_s, sender, now_s, NEIGHBOR_COUNT_MAX)
        expiry_s = now_s - _TOKEN_COUNT * _TOKEN_INTERVAL_S
        is_current = packet.target == self._address and any(
            token == packet.echo and created_s > expiry_s for token, created_s in self._tokens
        )
        is_intermittent = packet.peer_type is not PeerType.PROBE and packet.flags & PeerFlag.IS_INTERMITTENT
        is_congested = packet.peer_type is not PeerType.PROBE and bool(packet.flags & PeerFlag.IS_CONGESTED)
        known, opening_s = self._neighbors.get(sender), -math.inf
        if is_intermittent and packet.peer_type is PeerType.RECEIPT:  # Receipts alone end a visit.
            opening_s = max(known.opening_s if known else -math.inf, now_s - 2 * _OPENING_S)
        elif is_intermittent:
            opening_s, self._visit_end_s = now_s, now_s + _VISIT_S
        if known:
            known.channel, known.opening_s = packet.channel, opening_s
            known.is_congested, known.overheard_s = is_congested, now_s
            # An audible neighbor that does not reply is busy. Probing for another would add to its load.
            if now_s < known.verified_s + _TOKEN_INTERVAL_S and packet.hop_count == known.hop_count:
                known.failure_count = min(known.failure_count, FAILURE_COUNT_MAX // 2)
                known.retry_s = min(known.retry_s, now_s + _BACKOFF_MAX_S)
            _record_cell_channel(known, packet)
        if not is_current and packet.peer_type is not PeerType.PROBE:
            self._suppress_offers(packet)
            return None
        neighbor = self._neighbors.pop(sender, None) or PeerNeighbor(sender)
        if now_s > neighbor.heard_s + _CONTENDER_LIFETIME_S:
            neighbor.met_s = now_s
        neighbor.token, neighbor.channel, neighbor.heard_s = packet.token, packet.channel, now_s
        neighbor.hop_count = packet.hop_count if is_current else max(neighbor.hop_count, packet.hop_count)
        neighbor.failure_count, neighbor.retry_s, neighbor.opening_s = 0, -math.inf, opening_s
        neighbor.is_congested, neighbor.overheard_s = is_congested, now_s
        _record_cell_channel(neighbor, packet)
        neighbor.verified_s = now_s if is_current else neighbor.verified_s
        insert_bounded(self._neighbors, sender, neighbor, NEIGHBOR_COUNT_MAX)
        return neighbor if is_current else None

    def schedule_offer(
        self, prober: int, probe: PeerPacket, delay_s: float, suppression_count: float, now_s: float
    ) -> None:
        offer, due_s = (
            PeerPacket(PeerType.OFFER, prober, echo=probe.token),
            now_s + delay_s * self._time_scale,
        )
        is_emergency = probe.peer_type is PeerType.PROBE and bool(probe.flags & PeerFlag.HAS_EMERGENCY)
        for item in self._queued if is_emergency else ():  # A search would block these and the offer.
            if not (item.packet.is_emergency or isinstance(item.cause, Request)):
                self._radio.cancel_packet(item.packet)
        self._add_reply(_Reply(due_s, offer, probe.channel, is_emergency, suppression_count))

    def send_reply(
        self, neighbor: PeerNeighbor, peer_type: PeerType, body: bytes, is_emergency: bool, now_s: float
    ) -> None:
        packet = PeerPacket(peer_type, neighbor.address, 0, body, echo=neighbor.token)
        self._add_reply(_Reply(now_s, packet, neighbor.channel, is_emergency))

    def schedule_probe(self, target: int, channel: int, now_s: float) -> None:
        """Ask `target`, which has just been heard, for an offer."""
        due_s = now_s + self._random.uniform(0.5, 2.5) * self._time_scale
        self._add_reply(_Reply(due_s, PeerPacket(PeerType.PROBE, target), channel, False))

    def invite_dependents(self, now_s: float) -> float:
        """Announce a receive window or a channel change to the dependents, and return the next due time."""
        if now_s > self._offered_s + _OFFER_LIFETIME_S and not any(
            o.is_dependent and now_s < o.verified_s + _CONTENDER_LIFETIME_S for o in self._neighbors.values()
        ):
            self._dependents_channel = -1
            return math.inf
        channel = self._radio.get_listening_channel(now_s)
        if self._dependents_channel < 0 or self._notice_count >= _CHANNEL_NOTICE_COUNT:
            self._dependents_channel, self._notice_count = channel, 0
        has_moved = channel != self._dependents_channel
        if not (has_moved or self._radio.is_intermittent):
            return math.inf
        if self.can_send(False, now_s) and now_s >= self._sent_s + _INVITATION_INTERVAL_S:
            self._notice_count += has_moved
            self._transmit_packet(PeerPacket(PeerType.OFFER, 0), self._dependents_channel, False, now_s)
        return self._sent_s + _INVITATION_INTERVAL_S

    def send_probe(self, flags: int, now_s: float) -> None:
        self._transmit_packet(PeerPacket(PeerType.PROBE, 0, flags), None, False, now_s)

    def send_request(
        self, neighbor: PeerNeighbor, packet: PeerPacket, key: bytes, is_emergency: bool, now_s: float
    ) -> None:
        """Send `packet`. The last attempt uses all channels, in case the neighbor has changed its channel."""
        is_last = neighbor.failure_count == FAILURE_COUNT_MAX - self._get_failure_weight(neighbor)
        channel = None if is_last and not self._is_visit(neighbor) else neighbor.channel
        request = Request(neighbor.address, key)
        self._timeouts_s[request] = math.inf
        self._transmit_packet(packet._replace(echo=neighbor.token), channel, is_emergency, now_s, request)

    def finish_requests(self, target: int | None = None, key: bytes | None = None) -> None:
        """End the requests that have this `target` and `key`. None matches any."""
        for request in list(self._timeouts_s):
            if target in (None, request.target) and key in (None, request.key):
                del self._timeouts_s[request]
                for item in self._queued:
                    if item.cause == request:
                        self._radio.cancel_packet(item.packet)

    def handle_timer(self, now_s: float) -> None:
        self._poll_queue(now_s)
        if not self._queued or self._radio.has_side_channel:
            self._check_timeouts(now_s)
        due_replies = [reply for reply in self._replies if self._get_reply_due_s(reply) <= now_s]
        for reply in sorted(due_replies, key=lambda reply: (not reply.is_emergency, reply.due_s)):
            is_batched = self._radio.has_side_channel and reply.packet.peer_type is PeerType.RECEIPT
            if not self._queued or (
                is_batched
                and self._get_reply_due_s(reply) <= now_s
                and all(item.channel == reply.channel for item in self._queued)
            ):
                self._replies.remove(reply)
                self._transmit_packet(reply.packet, reply.channel, reply.is_emergency, now_s, reply)
                if reply.packet.peer_type is PeerType.OFFER and self._radio.is_intermittent:
                    self._offered_s = now_s

    def _poll_queue(self, now_s: float) -> None:
        """Start the timeout of each request that has left the radio's queue."""
        self._poll_s = now_s + _POLL_INTERVAL_S
        for item in list(self._queued):
            is_timed_out = now_s >= item.queued_s + _QUEUE_TIMEOUT_S * self._time_scale
            if is_timed_out or not self._radio.is_queued(item.packet):
                self._radio.cancel_packet(item.packet)
                self._queued.remove(item)
                self._sent_s = now_s
                self._queue_delay_s += _DELAY_GAIN * (now_s - item.queued_s - self._queue_delay_s)
                if isinstance(item.cause, Request) and item.cause in self._timeouts_s:
                    self._timeouts_s[item.cause] = now_s + self._draw_timeout_s(item.cause)

    def _check_timeouts(self, now_s: float) -> None:
        """The requests of one visit fail together, and count once."""
        for target in dict.fromkeys(r.target for r, due_s in self._timeouts_s.items() if now_s >= due_s):
            if neighbor := self._neighbors.get(target):
                neighbor.retry_s = now_s + self._draw_backoff_s(neighbor) * self._time_scale
                neighbor.failure_count += self._get_failure_weight(neighbor)
            self._timeouts_s = {
                request: due_s
                for request, due_s in self._timeouts_s.items()
                if request.target != target or due_s == math.inf
            }

    def _uses_side_channel(self, neighbor: PeerNeighbor) -> bool:
        return self._radio.is_intermittent or neighbor.opening_s > -math.inf or neighbor.channel != 0

    def _get_failure_weight(self, neighbor: PeerNeighbor) -> float:
        is_present = neighbor.failure_count < FAILURE_COUNT_MAX
        return _SIDE_FAILURE_WEIGHT if is_present and self._uses_side_channel(neighbor) else 1

    def _draw_timeout_s(self, request: Request) -> float:
        neighbor = self._neighbors.get(request.target)
        if neighbor and self._is_visit(neighbor):
            return _VISIT_TIMEOUT_S * self._time_scale
        if neighbor and self._uses_side_channel(neighbor):
            is_slow = neighbor.is_congested and not self._radio.is_intermittent and neighbor.hop_count > 0
            factor = _CONGESTED_TIMEOUT_FACTOR if is_slow else 1
            return factor * self._random.uniform(*_SIDE_TIMEOUT_RANGE_S) * self._time_scale
        factor = _CONGESTED_TIMEOUT_FACTOR if neighbor and neighbor.is_congested else 1
        return factor * self._random.uniform(*_ANSWER_TIMEOUT_RANGE_S) * self._time_scale

    def _draw_backoff_s(self, neighbor: PeerNeighbor) -> float:
        failure_count = min(neighbor.failure_count, 2 * FAILURE_COUNT_MAX)
        if failure_count >= FAILURE_COUNT_MAX:
            backoff_s = min(
                _ABSENT_BACKOFF_S * 2 ** (failure_count - FAILURE_COUNT_MAX), _ABSENT_BACKOFF_MAX_S
            )
            return self._random.uniform(backoff_s / 2, backoff_s)
        if neighbor.opening_s > -math.inf and failure_count < FAILURE_COUNT_MAX / 2:
            return 0.0  # The wait for the next invitation serves as the backoff.
        backoff_s = min(_BACKOFF_S * 2**failure_count, _BACKOFF_MAX_S)
        return self._random.uniform(0, backoff_s * self._get_failure_weight(neighbor) ** 2)

    def _add_reply(self, reply: _Reply) -> None:
        """Without visits, a neighbor has one request at a time, so an earlier reply to it is obsolete."""
        key = reply.packet.peer_type, reply.packet.target
        others = [
            other
            for other in self._replies
            if (other.packet.peer_type, other.packet.target) != key
            or (self._radio.has_side_channel and other.packet.body != reply.packet.body)
        ]
        self._replies = [*others, reply][-_REPLY_COUNT_MAX:]

    def _suppress_offers(self, packet: PeerPacket) -> None:
        """Count `packet` against competing offers, including one that is already in the radio's queue."""
        queued = [(item.cause, item.packet) for item in self._queued if isinstance(item.cause, _Reply)]
        for reply in (*self._replies, *(reply for reply, _ in queued)):
            is_competing_offer = packet.peer_type is PeerType.OFFER and packet.target == reply.packet.target
            if is_competing_offer and packet.hop_count <= self.hop_count:
                reply.suppression_count -= 1
        self._replies = [reply for reply in self._replies if reply.suppression_count > 0]
        for reply, queued_packet in queued:
            if reply.suppression_count <= 0:
                self._radio.cancel_packet(queued_packet)

    def _transmit_packet(
        self,
        packet: PeerPacket,
        channel: int | None,
        is_emergency: bool,
        now_s: float,
        cause: Request | _Reply | None = None,
    ) -> None:
        """Queue `packet`.

        A bundle has `sequence` 0, so that fragments of several attempts can be combined.
        """
        if not self._tokens or now_s > self._tokens[0][1] + _TOKEN_INTERVAL_S:
            self._tokens = [(self._random.randbytes(TOKEN_BYTES), now_s), *self._tokens][:_TOKEN_COUNT]
        self._sequence = (self._sequence + 1) % SEQUENCE_COUNT
        if packet.peer_type is not PeerType.PROBE:
            is_congested = self._queue_delay_s > _CONGESTED_DELAY_S * self._time_scale
            if self._radio.has_side_channel:  # Replies may also wait for the airtime budget.
                is_congested |= self._budget_ready_s > now_s - self._burst_period_s / 2
            flags = (
                PeerFlag.IS_INTERMITTENT * self._radio.is_intermittent | PeerFlag.IS_CONGESTED * is_congested
            )
            packet = packet._replace(flags=packet.flags | flags)
        if (
            packet.peer_type is PeerType.OFFER
            and (cell_channel := self._radio.get_cell_channel()) is not None
        ):
            packet = packet._replace(body=bytes([cell_channel]))
        packet = packet._replace(
            hop_count=self.hop_count,
            channel=self._radio.get_listening_channel(now_s),
            sequence=0 if packet.peer_type is PeerType.BUNDLE else self._sequence,
            token=self._tokens[0][0],
        )
        item = _QueuedPacket(packet.create_packet(self._address, is_emergency), channel, now_s, cause)
        self._queued.append(item)
        self._radio.send_to_handhelds(item.packet, channel, packet.peer_type is not PeerType.RECEIPT, now_s)
        size_bytes = len(item.packet.payload)
        frame_count = math.ceil(size_bytes / _FRAGMENT_BYTES)
        airtime_s = frame_count * self._parameters.get_airtime_s(
            size_bytes / frame_count + _FRAME_OVERHEAD_BYTES
        )
        if channel is None and self._radio.has_side_channel:
            airtime_s *= self._parameters.frequency_count
        self.airtime_s += airtime_s
        self._budget_ready_s = max(self._budget_ready_s, now_s - self._burst_period_s)
        self._budget_ready_s += airtime_s / self._airtime_share
        self._poll_s = now_s + _POLL_INTERVAL_S
