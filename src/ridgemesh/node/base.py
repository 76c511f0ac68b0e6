"""The calls by which a driver runs a node."""

import math
from typing import TYPE_CHECKING, Any

from ridgemesh.core.errors import InputError
from ridgemesh.node.updates.updater import MembershipUpdater

if TYPE_CHECKING:
    from ridgemesh.messaging.model import MessageEvent


class Node:
    """A node without I/O. Roles override the inputs that they have.

    `now_s` is a monotonic clock with an arbitrary origin, which may change at each boot. After every
    call, the driver calls `take_events`, reads `get_timer` and calls `handle_timer` at that time.
    """

    updater: MembershipUpdater | None = None  # An outsider has none.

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

    def take_events(self) -> "list[MessageEvent]":
        """Return the message events since the previous call, oldest first. Only endpoints have any."""
        return []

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

    def start_command(self, address: bytes, settings: str, now_s: float) -> None:
        """Restart the relay or gateway at `address`, with the TOML `settings` unless that is empty."""
        raise InputError("only a coordinator can send a command")

    def list_commands(self, now_s: float) -> list[dict[str, Any]]:
        return []

    def get_status(self, now_s: float) -> dict[str, Any]:
        """Return a JSON-serializable description of the node's state."""
        raise NotImplementedError
