"""What a driver gives a node, and the calls by which it drives the node."""

import hmac
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import TYPE_CHECKING, Any

from ridgemesh.core.arena import DEFAULT_STATE_BUDGET_BYTES
from ridgemesh.core.ports import Flash, ModemPort, RadioParameters, UplinkPort
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Role, Roster

if TYPE_CHECKING:
    from sqlite3 import Connection

    from ridgemesh.messaging.model import MessageEvent


@dataclass(slots=True)
class Membership:
    """The district credentials of every role but an outsider. Updates change them and `roster` in place."""

    roster: Roster
    district_key: bytes = field(repr=False)
    short_address: int
    group_secret: bytes = field(default=b"", repr=False)  # Empty at relays and gateways.

    @property
    def group_key(self) -> bytes:
        """The key of group traffic. Relays lack `group_secret`; revoked members lack `district_key`."""
        assert self.group_secret, "only handhelds and coordinators have a group key"
        return hmac.digest(self.group_secret, b"ridgemesh group key 1" + self.district_key, "sha256")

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


class Node:
    """A node without I/O. Roles override the inputs that they have.

    `now_s` is a monotonic clock with an arbitrary origin, which may change at each boot. After every
    call, the driver reads `get_timer` and calls `handle_timer` at that time.
    """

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

    def get_status(self, now_s: float) -> dict[str, Any]:
        """Return a JSON-serializable description of the node's state."""
        raise NotImplementedError
