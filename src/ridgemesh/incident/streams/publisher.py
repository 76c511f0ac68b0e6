"""Serves a coordinator's streams to its peers: heartbeats, pushes of its own, and answers to requests."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from zlib import crc32

from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.gateway.log_store.datagrams import CONTENT_BYTES_MAX
from ridgemesh.gateway.log_store.messages import Run
from ridgemesh.incident.streams.links import RequestLink, SendMessage, create_request_id
from ridgemesh.incident.streams.peer_messages import (
    Entries,
    Fetch,
    Heartbeat,
    Inventory,
    InventoryRequest,
    Push,
)
from ridgemesh.incident.streams.stream_log import BUCKET_DIGEST_BYTES, StreamLog, get_bucket_index

HEARTBEAT_INTERVAL_S = 30.0
PEER_TIMEOUT_S = 3 * HEARTBEAT_INTERVAL_S
ROUTINE_DELAY_S = 1.5  # The batching delay of positions and contacts.
# The bytes that an author may push to a peer per heartbeat from that peer. A slower peer fetches instead.
PUSH_CREDIT_BYTES = 16 * CONTENT_BYTES_MAX
PUSH_OVERHEAD_BYTES = 120

# Per interval, for online and for offline peers, so the traffic is linear in the roster size.
_HEARTBEAT_PEER_COUNT_MAX = 20
_PUSH_INTERVAL_S, _PUSH_INTERVAL_PER_PEER_S = 0.02, 0.005
_PUSHED_ENTRY_COUNT_MAX = 100
_TAIL_PROBE_DELAY_S = 8.0  # An empty push after this delay reveals the loss of the last push.
_TAIL_PROBE_PEER_COUNT_MAX = 4  # With more peers, their heartbeats reveal a lost push soon enough.
_FETCH_BYTES_MAX = 65_536


@dataclass(slots=True)
class StreamPeer:
    link: RequestLink = field(default_factory=RequestLink)
    heard_at_s: float = -math.inf
    stream_id: bytes = b""  # The stream of the peer's current incarnation.
    credit_bytes: int = 0
    has_missed_push: bool = False
    heartbeat_sent_at_s: float = -math.inf


class Publisher:
    """`peers` is keyed by short address. `send_bulk` has the lowest priority."""

    def __init__(
        self,
        streams: StreamLog,
        list_peers: Callable[[], list[int]],
        send_message: SendMessage,
        send_bulk: SendMessage,
        random: Random,
    ) -> None:
        self.peers: dict[int, StreamPeer] = {}
        self.acknowledged_end = 1  # A peer has saved this node's stream up to this sequence number.
        self._streams = streams
        self._list_peers = list_peers
        self._send_message, self._send_bulk = send_message, send_bulk
        self._random = random
        self._pushed_end = 1
        self._pushed_at_s = -math.inf
        self._push_due_s = self._heartbeat_due_s = self._waiting_since_s = math.inf
        self._is_urgent = self._requests_acknowledgement = False

    @property
    def timer_s(self) -> float:
        return min(self._push_due_s, self._heartbeat_due_s)

    def list_online_peers(self, now_s: float) -> list[int]:
        """Return the peers heard within the timeout, which grows with a large roster's heartbeat interval."""
        peers = self.peers
        timeout_s = PEER_TIMEOUT_S * math.ceil(len(peers) / _HEARTBEAT_PEER_COUNT_MAX)
        return [p for p in self._list_peers() if p in peers and now_s < peers[p].heard_at_s + timeout_s]

    def compute_digest(self) -> int:
        return crc32(self._streams.get_bucket_digests())

    def select_join_peers(self, now_s: float) -> list[int]:
        """Return all peers, or a sample if many are online, since a hub failure makes all of them rejoin."""
        online = self.list_online_peers(now_s)
        is_many = len(online) > _HEARTBEAT_PEER_COUNT_MAX
        return self._random.sample(online, _HEARTBEAT_PEER_COUNT_MAX // 2) if is_many else self._list_peers()

    def send_join_heartbeats(self, peers: list[int], now_s: float) -> None:
        self._heartbeat_due_s = now_s + HEARTBEAT_INTERVAL_S * self._random.uniform(0.5, 1)
        for address in peers:
            self.send_heartbeat(address, now_s, requests_reply=True, is_joining=True)

    def send_heartbeat(
        self,
        address: int,
        now_s: float,
        answered_id: int = 0,
        requests_reply: bool = False,
        is_joining: bool = False,
    ) -> None:
        streams, peer = self._streams, self.peers.get(address, StreamPeer())
        peer.heartbeat_sent_at_s, peer.has_missed_push = now_s, False
        held = streams.held.get(peer.stream_id)
        heartbeat = Heartbeat(
            create_request_id(now_s) * requests_reply,
            answered_id,
            is_joining,
            streams.own_id[ADDRESS_BYTES:],
            streams.own_end if answered_id or is_joining else self._pushed_end,
            self.compute_digest(),
            peer.stream_id[ADDRESS_BYTES:],
            held.find_first_gap(1) if held else 1,
        )
        self._send_message(address, heartbeat, now_s)

    def schedule_push(self, is_urgent: bool, now_s: float, requests_acknowledgement: bool = False) -> None:
        if self._pushed_end == self._streams.own_end and not requests_acknowledgement:
            return
        interval_s = _PUSH_INTERVAL_S + _PUSH_INTERVAL_PER_PEER_S * len(self.peers)
        due_s = max(now_s + (0 if is_urgent else ROUTINE_DELAY_S), self._pushed_at_s + interval_s)
        self._push_due_s = min(self._push_due_s, due_s)
        self._waiting_since_s = min(self._waiting_since_s, now_s)
        self._is_urgent |= is_urgent
        self._requests_acknowledgement |= requests_acknowledgement

    def receive_heartbeat(self, address: int, heartbeat: Heartbeat, now_s: float) -> None:
        peer = self.peers[address]
        peer.credit_bytes = PUSH_CREDIT_BYTES
        if heartbeat.followed_incarnation == self._streams.own_id[ADDRESS_BYTES:]:
            self.acknowledged_end = max(self.acknowledged_end, min(heartbeat.cursor, self._streams.own_end))
        if heartbeat.answered_id:
            peer.link.record_response(heartbeat.answered_id, 0, now_s)
        if heartbeat.request_id or peer.has_missed_push:
            requests_reply = heartbeat.is_joining  # The reply measures the round trip.
            self.send_heartbeat(address, now_s, heartbeat.request_id, requests_reply)

    def answer_request(self, address: int, request: InventoryRequest | Fetch, now_s: float) -> None:
        streams = self._streams
        if isinstance(request, Fetch):
            entries = streams.read_newest_entries(request.runs, min(request.size_bytes_max, _FETCH_BYTES_MAX))
            indexes = {
                stream_id: i for i, stream_id in enumerate(dict.fromkeys(e.stream_id for e in entries))
            }
            items = [(indexes[stream_id], sequence, body) for stream_id, sequence, body in entries]
            self._send_bulk(address, Entries(request.request_id, list(indexes), items), now_s)
            return
        digests = streams.get_bucket_digests()
        buckets = {
            offset // BUCKET_DIGEST_BYTES
            for offset, (own, other) in enumerate(zip(digests, request.bucket_digests, strict=False))
            if own != other
        }
        runs = [
            Run(stream_id, *bounds)
            for stream_id, held in streams.held.items()
            if get_bucket_index(stream_id) in buckets
            for bounds in held
        ]
        self._send_bulk(address, Inventory(request.request_id, runs), now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._heartbeat_due_s:
            self._heartbeat_due_s = now_s + HEARTBEAT_INTERVAL_S * self._random.uniform(0.9, 1.1)
            self._send_heartbeats(now_s)
        if now_s >= self._push_due_s:
            self._push_entries(now_s)

    def _send_heartbeats(self, now_s: float) -> None:
        online = self.list_online_peers(now_s)
        due = [p for p in online if now_s > self.peers[p].heartbeat_sent_at_s + HEARTBEAT_INTERVAL_S / 2]
        for address in sorted(due, key=lambda p: self.peers[p].heartbeat_sent_at_s)[
            :_HEARTBEAT_PEER_COUNT_MAX
        ]:
            self.send_heartbeat(address, now_s)
        others = sorted(set(self._list_peers()).difference(online))
        for address in self._random.sample(others, min(len(others), _HEARTBEAT_PEER_COUNT_MAX)):
            self.send_heartbeat(address, now_s, requests_reply=True)

    def _push_entries(self, now_s: float) -> None:
        streams = self._streams
        run = Run(streams.own_id, self._pushed_end, streams.own_end)
        request_id = create_request_id(now_s) * self._requests_acknowledgement
        is_urgent, self._is_urgent, self._requests_acknowledgement = self._is_urgent, False, False
        self._push_due_s = now_s + _TAIL_PROBE_DELAY_S if is_urgent else math.inf
        age_ds = round(10 * max(now_s - self._waiting_since_s, 0))
        self._pushed_end, self._pushed_at_s, self._waiting_since_s = streams.own_end, now_s, math.inf
        peers = self.list_online_peers(now_s)
        if run.first_sequence == run.end_sequence and not request_id:
            del peers[_TAIL_PROBE_PEER_COUNT_MAX:]
        is_short = run.end_sequence - run.first_sequence <= _PUSHED_ENTRY_COUNT_MAX
        bodies = streams.read_bodies(run) if is_short and peers else []
        if sum(map(len, bodies)) > PUSH_CREDIT_BYTES:
            bodies = []
        push = Push(request_id, streams.own_id[ADDRESS_BYTES:], run.end_sequence, bodies, age_ds)
        for address in peers:
            peer = self.peers[address]
            peer.has_missed_push = peer.credit_bytes <= 0
            if not peer.has_missed_push:
                peer.credit_bytes -= PUSH_OVERHEAD_BYTES + sum(map(len, bodies))
                self._send_bulk(address, push, now_s)
