"""What a driver gives a node, and the calls by which it drives the node."""

import hmac
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from mmap import mmap
from random import Random
from typing import TYPE_CHECKING, Any, Protocol

from ridgemesh.core.arena import DEFAULT_STATE_BUDGET_BYTES
from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import Flash, ModemPort, RadioParameters, UplinkPort
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.key_chain import derive_earlier_key
from ridgemesh.crypto.roster import Role, Roster

if TYPE_CHECKING:
    from sqlite3 import Connection

    from ridgemesh.messaging.clock import HostPort
    from ridgemesh.messaging.model import MessageEvent
    from ridgemesh.node.updates.updater import MembershipUpdater


class MembershipStore(Protocol):
    """Replaces provisioned data atomically and durably, or raises `StorageError`."""

    def save_roster(self, data: bytes) -> bytes | mmap:
        """Return a view of the stored `data`."""

    def save_district_key(self, key: bytes, epoch: int, base_epoch: int) -> None: ...

    def save_revocation(self, update: bytes) -> None:
        """Record that `update` revoked this node."""


@dataclass(slots=True)
class Membership:
    """The district credentials of every role but an outsider. Updates change them and `roster` in place."""

    roster: Roster
    district_key: bytes = field(repr=False)
    short_address: int
    group_secret: bytes = field(default=b"", repr=False)  # Empty at relays and gateways.
    key_epoch: int = 0  # That of `district_key`.
    base_epoch: int = 0  # That of the oldest key that is still accepted.
    store: MembershipStore | None = None  # The simulator keeps this object instead.
    # False until a peer says whether the district still uses keys before the provisioned `district_key`.
    is_key_age_known: bool = True
    is_revoked: bool = False

    @property
    def group_key(self) -> bytes:
        """The key of group traffic. Relays lack `group_secret`; revoked members lack `district_key`."""
        return self.list_group_keys()[0]

    def get_confidential_group_key(self) -> bytes | None:
        """Return `group_key`, or None while a revoked member may hold it."""
        is_exposed = (
            self.key_epoch < self.roster.key_epoch or self.roster.has_revocation_since_key_replacement()
        )
        return None if is_exposed else self.group_key

    def list_group_keys(self) -> list[bytes]:
        """Return the keys to try on received group traffic, starting with `group_key`."""
        assert self.group_secret, "only handhelds and coordinators have a group key"
        keys = self.list_district_keys()
        return [hmac.digest(self.group_secret, b"ridgemesh group key 1" + key, "sha256") for key in keys]

    def list_district_keys(self) -> list[bytes]:
        """Return the accepted keys, newest first."""
        epoch_counts = range(self.key_epoch - self.base_epoch + 1)
        return [derive_earlier_key(self.district_key, epoch_count) for epoch_count in epoch_counts]

    @property
    def call_sign(self) -> str:
        member = self.roster.get_member(self.short_address)
        assert member is not None, f"short address {self.short_address} is not in the roster"
        return member.call_sign


@dataclass(frozen=True, slots=True)
class EndpointPorts:
    """Resources of a role that has an inbox and an outbox."""

    database: "Connection"
    get_utc_s: Callable[[], float]
    emit_event: Callable[["MessageEvent"], None]
    host: "HostPort | None" = None  # None if the driver guarantees a correct UTC and enough storage.


@dataclass(frozen=True, slots=True)
class NodeContext:
    """Provisioned data and ports. Those that `role` does not use are None."""

    role: Role
    identity: Identity
    random: Random
    membership: Membership | None = None
    radio_parameters: RadioParameters = field(default_factory=RadioParameters)
    state_budget_bytes: int = DEFAULT_STATE_BUDGET_BYTES
    modem: ModemPort | None = None  # handheld, relay, gateway
    uplink: UplinkPort | None = None  # gateway, coordinator, outsider
    flash: Flash | None = None  # gateway
    endpoint: EndpointPorts | None = None  # handheld, coordinator, outsider
    is_call_sign_public: bool = False  # handheld, coordinator

    @property
    def display_name(self) -> str | None:
        """The name in this node's announces, which every backbone host can read."""
        return self.membership.call_sign if self.membership and self.is_call_sign_public else None


class Node:
    """A node without I/O. Roles override the inputs that they have.

    `now_s` is a monotonic clock with an arbitrary origin, which may change at each boot. After every
    call, the driver reads `get_timer` and calls `handle_timer` at that time.
    """

    updater: "MembershipUpdater | None" = None  # An outsider has none.

    def receive_radio_frame(self, frame: bytes, margin_db: float | None, now_s: float) -> None:
        """Handle a frame; `margin_db` is None if the modem sends no signal reports."""

    def handle_modem_ready(self, now_s: float) -> None:
        """Handle the modem's report that a frame has left."""

    def handle_uplink_connected(self, now_s: float) -> None:
        """Handle the success of `UplinkPort.open_connection`."""

    def handle_uplink_closed(self, now_s: float) -> None:
        """Handle a refused, reset or closed connection."""

    def receive_uplink_bytes(self, data: bytes, now_s: float) -> None:
        """Handle the next part of the hub's stream, split at any byte."""

    def get_timer(self) -> float:
        """Return the `now_s` at which `handle_timer` is due, or infinity. This call is cheap."""
        return math.inf

    def handle_timer(self, now_s: float) -> None:
        """Do all work that is due. An early call is harmless."""

    def explain_admission(self, address: bytes, now_s: float) -> dict[str, Any]:
        """Return whether the boundary filter admits the 16-byte `address`, and why."""
        raise InputError("only a gateway filters addresses")

    def list_health_records(self, now_s: float) -> list[dict[str, Any]]:
        """Return the state and the newest report of each relay and gateway."""
        raise InputError("only a coordinator receives health reports")

    def start_trace(self, address: bytes, now_s: float) -> None:
        """Have the gateways report their route to the radio node at `address`, and probe it."""
        raise InputError("only a coordinator can trace a node")

    def list_traces(self, now_s: float) -> list[dict[str, Any]]:
        return []

    def get_status(self, now_s: float) -> dict[str, Any]:
        """Return a JSON-serializable description of the node's state."""
        raise NotImplementedError
