"""What the messaging layer requires of the network below it."""

from dataclasses import dataclass, replace
from typing import Protocol

from ridgemesh.core.radio_packet import Packet

POLL_INTERVAL_S = 1.0

_PROFILE_GATEWAY_COUNT = 12  # The gateway count for which `BACKBONE_PROFILE` is sized.


class PacketNetwork(Protocol):
    """Best-effort packet delivery: the radio network, or a backbone endpoint's uplink."""

    def get_retry_timeout_s(self, destination: int) -> float:
        """Return how long a sender should leave a lost packet to the network's own repair."""

    @property
    def has_uplink(self) -> bool: ...

    @property
    def congestion_level(self) -> float:
        """0 on an idle channel. Each step doubles the backoff."""

    @property
    def busy_share(self) -> float:
        """The recent share of time in which the channel was in use."""

    @property
    def answer_window_share(self) -> float:
        """The share of a broadcast's proof window over which the answers of this node's cell must spread."""

    @property
    def paces_senders(self) -> bool:
        """Whether the network schedules the senders, so that a slow proof does not indicate contention."""

    def can_reach(self, destination: int, now_s: float) -> bool: ...

    def send_packet(self, packet: Packet, now_s: float) -> bool:
        """Return False if `packet` was not accepted."""

    def has_many_emergencies(self, now_s: float) -> bool:
        """Return whether the emergencies of several other nodes are using the same channel now."""

    def get_overload_age_s(self, now_s: float) -> float:
        """Return how long ago this node last saw its channel or a relay in range overloaded, or infinity."""

    def expect_proof(self, packet: Packet) -> None:
        """Note that a proof answers the queued `packet`, which the caller then cancels."""

    def is_queued(self, packet: Packet) -> bool: ...

    def cancel_packet(self, packet: Packet) -> None: ...


@dataclass(frozen=True, slots=True)
class NetworkProfile:
    """Limits that depend on the kind of network. Windows count messages in flight."""

    window_min: int
    window_initial: int
    window_max: int
    probe_window_min: int  # Recipients that stopped answering use the probe window instead.
    probe_window_max: int
    emergency_window: int
    reassembly_count_max: int
    unverified_count_max: int  # LXMF messages held until their senders' keys arrive.
    lookup_timeout_s: float
    link_count_max: int
    is_radio: bool  # Lookups use airtime, and a gateway expands address prefixes.


RADIO_PROFILE = NetworkProfile(
    window_min=4,
    window_initial=4,
    window_max=4,
    probe_window_min=2,
    probe_window_max=2,
    emergency_window=8,
    reassembly_count_max=32,
    unverified_count_max=4,
    lookup_timeout_s=28,
    link_count_max=16,
    is_radio=True,
)
BACKBONE_PROFILE = NetworkProfile(
    window_min=12,
    window_initial=24,
    window_max=96,
    probe_window_min=6,
    probe_window_max=48,
    emergency_window=64,
    reassembly_count_max=512,
    unverified_count_max=256,
    lookup_timeout_s=4,
    link_count_max=256,
    is_radio=False,
)


def create_backbone_profile(gateway_count: int) -> NetworkProfile:
    """Scale the windows with `gateway_count`, because each gateway's radio has its own capacity.

    The messages for a few saturated trees would otherwise hold every slot. See journal/region.md.
    """
    profile, scale = BACKBONE_PROFILE, max(gateway_count / _PROFILE_GATEWAY_COUNT, 1)
    return replace(
        profile,
        window_min=round(scale * profile.window_min),
        window_initial=round(scale * profile.window_initial),
        window_max=round(scale * profile.window_max),
    )
