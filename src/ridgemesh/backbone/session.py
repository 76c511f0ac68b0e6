"""The life cycle of a node's connection to a hub, in scalar state.

The probe is a path request for the node's own address. An unmodified hub answers it with the stored
announce, on this connection only. That one exchange shows that the uplink is alive, gives the hub's
transport id, and tells whether the hub restored the tunnel.

Other clients' requests for the same address postpone a stock hub's answer without limit. A repeated probe
therefore comes with an echo request: a data packet to the node's own address, which the hub routes back.
That needs the hub's id, which is in the path response for an auxiliary address that no other client knows.

The node's own announce is also a checkpoint. A newer one follows the owner's announces on the same
stream, so a hub that returns the latest checkpoint has received, and still holds, all of them.

The hub list is a priority order. Reconnection starts at index 0 unless that hub fell silent, and a session
on a later hub moves to an earlier one that accepts connections, so nodes with the same list converge.
A federated hub that reports being cut off from most of its peers ranks behind all others for a time.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from enum import StrEnum
from hashlib import sha512
from random import Random
from typing import Any

from ridgemesh.backbone.announce import create_announce, parse_announce
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.packet import (
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    create_path_request,
    create_tunnel_synthesis,
    parse_packet,
)
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import UplinkPort
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.crypto.identity import Identity

CONNECT_TIMEOUT_S = 5.0
BACKOFF_MIN_S = 0.5
BACKOFF_MAX_S = 8.0
# A stock hub answers a path request within 1.4 s.
PROBE_TIMEOUT_S = 3.0
PROBE_IDLE_S = 8.0
SILENCE_TIMEOUT_S = 18.0
# A federated hub sends a keepalive at this interval. After the timeout, a session tests the other hubs.
KEEPALIVE_INTERVAL_S, KEEPALIVE_TIMEOUT_S = 2.0, 3.5
# A timer that is this late shows a paused process, which then gets as long to read its socket.
PAUSE_MIN_S = 1.0
PATH_CHECK_INTERVAL_S = 60.0
PROBE_COUNT_MAX = 6
# Longer than the 65 s for which a tripped ingress limit blocks a new destination.
REGISTRATION_TIMEOUT_S = 75.0
# A hub needs 0.58 s between a connection's first two announces. The rest is margin for network jitter.
ANNOUNCE_INTERVAL_S = 0.7
REANNOUNCE_INTERVAL_S = 6 * 3600.0
HUB_CHECK_INTERVAL_S = 5.0
# The least time on a later hub. It grows while an earlier one accepts connections but does not work.
FAILBACK_MIN_S = 60.0
FAILBACK_MAX_S = 300.0
MINORITY_PENALTY_S = 300.0

_ECHO_PROBE_COUNT_MIN = 3
_ECHO_NONCE_BYTES = 16
_HUB_TEST_TIME_S = 1.0  # In addition to two round trips.


class UplinkState(StrEnum):
    DISCONNECTED = "disconnected"
    CONNECTING = "connecting"
    REGISTERING = "registering"  # Connected, but the hub has not confirmed a path to this node.
    READY = "ready"


class UplinkSession:
    """Keeps `identity` reachable through one of the hubs of `uplink`. It connects on construction.

    The owner forwards the driver's connection events and timer, calls `record_activity` for all received
    bytes, and passes announces for its own address to `receive_own_announce`, and data to `receive_echo`.

    `handle_ready(is_tunnel_restored, now_s)` is called each time `is_ready` becomes true. If
    `is_tunnel_restored` is false, the owner must replay every announce that it made for others.

    `handle_loss(reply_address, now_s)` is called when a federated hub warns that it may have lost the packet
    whose proof has `reply_address`, or the link with that id.

    `get_emission_time_s` returns Unix time, or any counter on a node without a clock. The session raises
    it above every emission time that it has sent or that a hub has returned.

    With `is_paced`, the session registers by path response, which a hub does not rebroadcast. It then sets
    `is_announce_due` until the owner calls `announce_self`.
    """

    def __init__(
        self,
        *,
        identity: Identity,
        uplink: UplinkPort,
        random: Random,
        handle_ready: Callable[[bool, float], None],
        now_s: float,
        get_emission_time_s: Callable[[], float] = lambda: 0,
        app_data: bytes = b"",
        is_paced: bool = False,
        handle_loss: Callable[[bytes, float], None] = lambda reply_address, now_s: None,
    ) -> None:
        self.state = UplinkState.DISCONNECTED
        self.hub_index = 0
        self.hub_id: bytes | None = None  # That of the last hub at which the session was ready.
        self.connection_count = 0
        self.round_trip_s = 0.0  # From the last registration's answered request, with the hub's own delay.
        self.is_announce_due = False
        self._is_paced = is_paced
        self._identity = identity
        self._uplink = uplink
        self._random = random
        self._handle_ready = handle_ready
        self._handle_loss = handle_loss
        self._get_emission_time_s = get_emission_time_s
        self._app_data = app_data
        self._emission_time_s = 0
        self._has_announced = False  # Since the current registration began.
        self._needs_replay = False  # The hub may lack announces even if it returns the latest checkpoint.
        self._probe_count = 0  # Consecutive probes without an answer.
        self._echo_request: BackbonePacket | None = None
        self._echo_hub_id: bytes | None = None  # From another announce on this connection.
        self._backoff_s = BACKOFF_MIN_S
        self._failback_interval_s = FAILBACK_MIN_S
        self._failback_s = now_s  # The earliest time for the next attempt.
        self._failback_hub_index = 0  # The target of the last attempt.
        self._penalty_ends_s: dict[int, float] = {}  # By hub index.
        self._unresponsive_hub_indexes: set[int] = set()  # They accepted a connection, but did not answer.
        self._deadline_s = math.inf  # End of the backoff, connect or registration timeout, or next hub check.
        self._received_at_s = self._probed_at_s = self._announced_at_s = now_s
        self._next_announce_s = now_s
        self._hubs_tested_at_s = math.inf  # Infinite unless this connection has had a keepalive.
        self._read_until_s = -math.inf  # After a pause, no timer closes the connection before this time.
        if uplink.hub_count:
            self._open_connection(now_s)

    @property
    def is_ready(self) -> bool:
        return self.state is UplinkState.READY

    @property
    def is_connected(self) -> bool:
        return self.state is UplinkState.READY or self.state is UplinkState.REGISTERING

    @property
    def next_announce_s(self) -> float:
        """The earliest time at which `send_announce` succeeds, or infinity while not ready."""
        return self._next_announce_s if self.is_ready else math.inf

    def handle_connected(self, now_s: float) -> None:
        self.connection_count += 1
        self._echo_hub_id = self._echo_request = None
        self._received_at_s, self._hubs_tested_at_s = now_s, math.inf
        self._write_packet(create_tunnel_synthesis(self._identity, self._random))
        self._start_registration(now_s)
        self._send_probe(now_s)

    def handle_closed(self, now_s: float) -> None:
        if self.state is not UplinkState.DISCONNECTED:
            self._schedule_connection(0 if self.is_ready else self.hub_index + 1, now_s)

    def record_activity(self, now_s: float, data: bytes = b"") -> None:
        """Record that `data` arrived from the hub. While probes fail, any announce gives the hub's id."""
        self._received_at_s = now_s
        if self._echo_hub_id is None and self._probe_count >= _ECHO_PROBE_COUNT_MIN - 1:
            with suppress(MalformedPacketError):
                packets = map(parse_packet, FrameSplitter().split_packets(data))
                hub_ids = (p.transport_id for p in packets if p.packet_type == PacketType.ANNOUNCE)
                self._echo_hub_id = next(hub_ids, None)

    def receive_own_announce(self, packet: BackbonePacket, now_s: float) -> None:
        """Handle an announce for this node's address. An unsolicited one costs no signature check."""
        if packet.context == Context.LOSS_WARNING and packet.transport_id is None:
            if len(packet.body) == ADDRESS_BYTES:
                self._handle_loss(packet.body, now_s)
            return
        if packet.context == Context.FEDERATION_KEEPALIVE and packet.transport_id is None:
            self._hubs_tested_at_s = -math.inf
            return
        if packet.context == Context.MINORITY_WARNING and packet.transport_id is None:
            self._penalty_ends_s[self.hub_index] = now_s + MINORITY_PENALTY_S
            if self.is_ready and self._deadline_s == math.inf:
                self._deadline_s = now_s
            return
        if not self.is_connected or not self._probe_count or packet.transport_id is None:
            return
        try:
            announce = parse_announce(packet)
        except MalformedPacketError:
            return
        if announce.address != self._identity.address:
            return
        is_latest = announce.emission_time_s >= self._emission_time_s
        self._emission_time_s = max(self._emission_time_s, announce.emission_time_s)
        # Otherwise the path leads through another hub. The next announce is newer and moves it.
        if packet.hop_count == 1:
            self._confirm_path(packet.transport_id, is_latest, now_s)

    def receive_echo(self, body: bytes, now_s: float) -> bool:
        """Return whether `body`, of a data packet for this node's address, is the last echo request."""
        if (request := self._echo_request) is None or body != request.body:
            return False
        self._echo_request = None
        if self.is_connected and request.transport_id:
            self._confirm_path(request.transport_id, False, now_s)
        return True

    def _confirm_path(self, hub_id: bytes, is_latest: bool, now_s: float) -> None:
        """With `is_latest`, the hub has returned the latest checkpoint."""
        self._probe_count = 0
        if self.is_ready:
            return
        start_s = self._deadline_s - REGISTRATION_TIMEOUT_S
        self.round_trip_s = now_s - (self._announced_at_s if is_latest and self._has_announced else start_s)
        is_tunnel_restored = is_latest and not self._needs_replay and self.hub_id in (None, hub_id)
        self._needs_replay = False
        if not self._has_announced and not (is_latest and self.hub_id == hub_id):
            self._publish_address(now_s)  # Other hubs may hold an obsolete path or obsolete app_data.
        self.hub_id = hub_id
        self.state = UplinkState.READY
        self._backoff_s = BACKOFF_MIN_S
        self._unresponsive_hub_indexes.discard(self.hub_index)
        has_penalty = self._has_penalty(self.hub_index, now_s)
        if self.hub_index <= self._failback_hub_index and not has_penalty:
            self._failback_interval_s = FAILBACK_MIN_S
        if self.hub_index or has_penalty:
            self._failback_s = now_s + self._failback_interval_s * self._random.uniform(0.75, 1)
        self._check_preferred_hubs(now_s)
        self._handle_ready(is_tunnel_restored, now_s)

    def send_packet(self, packet: BackbonePacket) -> bool:
        """Send anything but an announce, with HEADER_2 where the hub needs it. Return False if not ready."""
        if not self.is_ready:
            return False
        is_routed = packet.destination_type == DestinationType.SINGLE and packet.packet_type in (
            PacketType.DATA,
            PacketType.LINK_REQUEST,
        )
        self._write_packet(packet.replace_route(packet.hop_count, self.hub_id if is_routed else None))
        return True

    def send_announce(self, packet: BackbonePacket, now_s: float) -> bool:
        """Send an announce or a path response. Return False, sending nothing, before `next_announce_s`."""
        if now_s < self.next_announce_s:
            return False
        self._needs_replay = True
        self._write_announce(packet, now_s)
        return True

    def announce_self(self, now_s: float, is_path_response: bool = False) -> bool:
        """Sign and send a new announce for this node. Return False before `next_announce_s`."""
        if now_s < self.next_announce_s:
            return False
        self._send_own_announce(now_s, is_path_response)
        return True

    def get_timer(self) -> float:
        if not self.is_connected:
            return self._deadline_s
        timer_s = min(self._deadline_s, self._received_at_s + SILENCE_TIMEOUT_S, self._get_probe_time_s())
        return max(min(timer_s, self._get_hub_test_time_s()), self._read_until_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.get_timer():
            return
        if self.state is UplinkState.DISCONNECTED:
            self._open_connection(now_s)
        elif self.is_connected and self._read_until_s < self.get_timer() < now_s - PAUSE_MIN_S:
            self._read_until_s = now_s + PAUSE_MIN_S
        elif self.is_ready and now_s >= self._deadline_s:
            self._check_preferred_hubs(now_s)
        elif now_s >= min(self._deadline_s, self._received_at_s + SILENCE_TIMEOUT_S):
            self._uplink.close_connection()
            # A frozen hub still accepts connections, so a silent one is not the first to be tried.
            self._schedule_connection(0 if self.is_ready and self.hub_index else self.hub_index + 1, now_s)
        elif now_s >= self._get_hub_test_time_s():
            self._leave_silent_hub(now_s)
        else:
            if self.is_ready and self._probe_count >= PROBE_COUNT_MAX:
                self._start_registration(now_s)  # The hub is sending, but has lost the path to this node.
            self._send_probe(now_s)

    def get_status(self) -> dict[str, Any]:
        return {
            "state": self.state.value,
            "hub_index": self.hub_index,
            "hub_id": self.hub_id.hex() if self.hub_id and self.is_ready else None,
            "connection_count": self.connection_count,
        }

    def _check_preferred_hubs(self, now_s: float) -> None:
        """Keep the current connection unless a hub of higher priority has accepted a separate one."""
        has_penalty = [self._has_penalty(index, now_s) for index in range(self._uplink.hub_count)]
        indexes = sorted(range(len(has_penalty)), key=has_penalty.__getitem__)
        if self.hub_index == 0 and not has_penalty[0]:
            self._deadline_s = math.inf
            return
        self._deadline_s = now_s + HUB_CHECK_INTERVAL_S
        reachable_indexes = list(filter(self._uplink.poll_hub, indexes[: indexes.index(self.hub_index)]))
        if now_s < self._failback_s:  # Only a penalty justifies an earlier move.
            reachable_indexes = [
                index
                for index in reachable_indexes
                if has_penalty[self.hub_index] > has_penalty[index]
                and index not in self._unresponsive_hub_indexes
            ]
        if reachable_indexes:
            self._failback_interval_s = min(2 * self._failback_interval_s, FAILBACK_MAX_S)
            self.hub_index = self._failback_hub_index = reachable_indexes[0]
            self._open_connection(now_s)

    def _get_hub_test_time_s(self) -> float:
        result_due_s = self._hubs_tested_at_s + _HUB_TEST_TIME_S + 2 * self.round_trip_s
        return max(self._received_at_s + KEEPALIVE_TIMEOUT_S, result_due_s)

    def _leave_silent_hub(self, now_s: float) -> None:
        """Move only to a hub that has answered during the silence, which may be an outage of the uplink."""
        is_result_current, self._hubs_tested_at_s = self._hubs_tested_at_s > self._received_at_s, now_s
        other_indexes = (index for index in range(self._uplink.hub_count) if index != self.hub_index)
        if (reachable_indexes := list(filter(self._uplink.poll_hub, other_indexes))) and is_result_current:
            self.hub_index = reachable_indexes[0]
            self._open_connection(now_s)

    def _has_penalty(self, hub_index: int, now_s: float) -> bool:
        return now_s < self._penalty_ends_s.get(hub_index, now_s)

    def _get_probe_time_s(self) -> float:
        if self._probe_count:
            return self._probed_at_s + PROBE_TIMEOUT_S
        return min(self._received_at_s + PROBE_IDLE_S, self._probed_at_s + PATH_CHECK_INTERVAL_S)

    def _schedule_connection(self, hub_index: int, now_s: float) -> None:
        if self.state is UplinkState.REGISTERING:
            self._unresponsive_hub_indexes.add(self.hub_index)
        self.hub_index = hub_index % self._uplink.hub_count
        self.state = UplinkState.DISCONNECTED
        self._deadline_s = now_s
        if self.hub_index == 0:
            self._deadline_s += self._backoff_s * self._random.uniform(0.5, 1)
            self._backoff_s = min(2 * self._backoff_s, BACKOFF_MAX_S)

    def _open_connection(self, now_s: float) -> None:
        self.state = UplinkState.CONNECTING
        self._deadline_s = now_s + CONNECT_TIMEOUT_S
        self._uplink.open_connection(self.hub_index)

    def _start_registration(self, now_s: float) -> None:
        self.state = UplinkState.REGISTERING
        self._deadline_s = now_s + REGISTRATION_TIMEOUT_S
        self._has_announced = False
        self._probe_count = 0

    def _send_probe(self, now_s: float) -> None:
        self._probe_count += 1
        self._probed_at_s = now_s
        # The echo of a normal announce also answers a probe. A path request sent with it would displace
        # its rebroadcast, which a second requester would then cancel.
        if not self.is_ready and self._probe_count % 2 == 0:
            self._needs_replay = True
            self._publish_address(now_s)
            if not self._is_paced:
                return
        elif now_s >= max(self._announced_at_s + REANNOUNCE_INTERVAL_S, self.next_announce_s):
            self._publish_address(now_s)
            return
        if self._needs_replay and self.announce_self(now_s, is_path_response=True):  # The checkpoint.
            self._needs_replay = False
        address = self._identity.address
        self._write_packet(create_path_request(address, self._random))
        if (hub_id := self._echo_hub_id or self.hub_id) and self._probe_count >= _ECHO_PROBE_COUNT_MIN:
            nonce = self._random.randbytes(_ECHO_NONCE_BYTES)
            self._echo_request = BackbonePacket(PacketType.DATA, address, nonce, transport_id=hub_id)
            self._write_packet(self._echo_request)
        if not (self.is_ready or self._echo_hub_id) and self._probe_count == _ECHO_PROBE_COUNT_MIN:
            self._request_hub_id(now_s)

    def _request_hub_id(self, now_s: float) -> None:
        """Install the path of the auxiliary address, which the hub does not rebroadcast, and request it."""
        identity = Identity(sha512(b"ridgemesh auxiliary address" + self._identity.private_key).digest())
        self._write_announce(create_announce(identity, 1).to_packet(is_path_response=True), now_s)
        self._write_packet(create_path_request(identity.address, self._random))

    def _publish_address(self, now_s: float) -> None:
        self._announced_at_s = now_s
        self.is_announce_due = True
        self._send_own_announce(now_s, is_path_response=self._is_paced)

    def _send_own_announce(self, now_s: float, is_path_response: bool) -> None:
        self._emission_time_s = max(self._emission_time_s + 1, int(self._get_emission_time_s()))
        self._has_announced = True
        if not is_path_response:
            self.is_announce_due = False
        announce = create_announce(self._identity, self._emission_time_s, self._app_data)
        self._write_announce(announce.to_packet(is_path_response=is_path_response), now_s)

    def _write_announce(self, packet: BackbonePacket, now_s: float) -> None:
        self._next_announce_s = now_s + ANNOUNCE_INTERVAL_S
        self._write_packet(packet)

    def _write_packet(self, packet: BackbonePacket) -> None:
        self._uplink.send_bytes(encode_frame(packet.encode()))
