"""What a gateway's backbone side uses of the rest of its node."""

from typing import Protocol

from ridgemesh.core.arena import Region
from ridgemesh.core.radio_packet import Packet
from ridgemesh.gateway.peers.channel import PeerChannel
from ridgemesh.radio.clock import MeshClock


class RadioPort(Protocol):
    """What a gateway uses of its radio network."""

    @property
    def clock(self) -> MeshClock: ...

    @property
    def is_new_root(self) -> bool:
        """Whether this gateway is a root whose uplink has returned in the last few minutes."""

    @property
    def is_dense(self) -> bool:
        """Whether all relays of the district share one channel."""

    @property
    def is_in_cell(self) -> bool:
        """Whether the radio follows a schedule, instead of contending for the channel."""

    @property
    def busy_share(self) -> float:
        """The share of time in which the gateway's channel has lately been in use."""

    @property
    def is_starved(self) -> bool:
        """Whether, after the last frame, a queued reply had waited two minutes for its first transmission."""

    @property
    def queued_bytes(self) -> int: ...

    @property
    def queued_outsider_bytes(self) -> int:
        """The part of `queued_bytes` that outsiders have sent."""

    @property
    def queue_capacity_bytes(self) -> int: ...

    def send_packet(self, packet: Packet, now_s: float) -> bool: ...

    def replace_packet(self, old_packet: Packet, new_packet: Packet, now_s: float) -> bool: ...

    def list_waiting_packets(self, destination: int = 0, includes_bulk: bool = False) -> list[Packet]:
        """Return the queued downward packets that have never been transmitted.

        For a `destination` with a working route, omit those without one.
        """

    def list_mergeable_packets(self) -> list[Packet]:
        """Return the queued downward packets that need another transmission, or probably will."""

    def find_last_relay(self, handheld: int) -> int:
        """Return the relay or gateway that transmits the last hop to `handheld`."""

    def list_route(self, destination: int) -> list[int]:
        """Return the nodes from this gateway to `destination`, both included, or nothing."""

    def has_route(self, short_address: int) -> bool:
        """Return whether the radio remembers where it last heard the handheld, however long ago."""

    def get_working_relay(self, short_address: int) -> int:
        """Return the handheld's last relay, or 0 if the route through it has failed."""

    def remove_route(self, short_address: int, now_s: float) -> list[Packet]:
        """Return the packets for the handheld that the radio has given back."""

    def receive_peer_message(self, peer: int, content: bytes, now_s: float) -> None: ...

    def set_uplink_available(self, is_available: bool, now_s: float) -> None: ...


class UpdatePort(Protocol):
    """The exchange of roster updates and district keys with other backbone members."""

    def handle_uplink_ready(self, now_s: float) -> None: ...

    def record_restart(self, handheld: int, emission_time_s: int, now_s: float) -> None: ...

    def has_valid_tag(self, body: bytes) -> bool: ...

    def receive_body(self, body: bytes, now_s: float) -> None: ...


class NodePort(Protocol):
    @property
    def updates(self) -> UpdatePort | None: ...

    def create_radio(self, channel: PeerChannel, queue_region: Region, now_s: float) -> RadioPort:
        """Called once. The radio reaches other gateways by `channel`, and borrows from the whitelist."""

    def handle_uplink_ready(self, now_s: float) -> None: ...

    def start_broadcast(self, payload: bytes, now_s: float) -> bool:
        """Return whether the group message `payload` was admitted."""

    def receive_plan_order(self, message: bytes, now_s: float) -> None: ...

    def answer_trace_request(self, coordinator: int, request: bytes, now_s: float) -> None: ...
