"""What a driver gives a node at boot."""

from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import TYPE_CHECKING, Protocol

from ridgemesh.core.arena import DEFAULT_STATE_BUDGET_BYTES
from ridgemesh.core.ports import Flash, ModemPort, RadioParameters, UplinkPort
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.node.membership import Membership

if TYPE_CHECKING:
    from sqlite3 import Connection

    from ridgemesh.messaging.clock import HostPort
    from ridgemesh.messaging.store.deferred_sync import StartSync


class HostControl(Protocol):
    """The host interface for remote commands at a relay or gateway. Each `settings` is TOML."""

    is_on_trial: bool  # The node runs with settings that the next start discards.

    def has_settings(self, settings: str) -> bool:
        """Return whether the node runs with `settings`. Raise `InputError` if it cannot."""

    def prepare_trial(self, settings: str) -> None:
        """Store `settings` for the next start only."""

    def commit_trial(self) -> None: ...

    def restart_node(self) -> None: ...


@dataclass(frozen=True, slots=True)
class EndpointPorts:
    """Resources of a role that has an inbox and an outbox."""

    database: "Connection"
    get_utc_s: Callable[[], float]
    host: "HostPort | None" = None  # None if the driver guarantees a correct UTC and enough storage.
    start_sync: "StartSync | None" = None  # A coordinator's. With None, each commit waits for the disk.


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
    log_flash: Flash | None = None  # gateway
    control: HostControl | None = None  # relay, gateway; with certificates
    get_utc_s: Callable[[], float] = float  # gateway, whose uplink sets its clock. The default returns 0.
    custody_flash: Flash | None = None  # handheld, gateway
    read_presigned_announces: Callable[[int, int], bytes] | None = None  # gateway
    endpoint: EndpointPorts | None = None  # handheld, coordinator, outsider
    is_call_sign_public: bool = False  # handheld, coordinator
    log_alerts: Callable[[set[str]], None] | None = None  # Gets the texts of all alerts after each change.

    @property
    def roster(self) -> Roster | None:
        return self.membership.roster if self.membership else None

    @property
    def display_name(self) -> str | None:
        """The name in this node's announces, which every backbone host can read."""
        return self.membership.call_sign if self.membership and self.is_call_sign_public else None
