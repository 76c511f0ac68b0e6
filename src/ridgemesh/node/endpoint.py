"""The common type of the roles that have an inbox and an outbox."""

from typing import TYPE_CHECKING

from ridgemesh.core.radio_packet import UPLINK_ADDRESS
from ridgemesh.node.base import Node
from ridgemesh.node.context import NodeContext

if TYPE_CHECKING:
    from ridgemesh.custody.ports import Custody
    from ridgemesh.incident.messenger import IncidentMessenger
    from ridgemesh.incident.shared_outbox import OutboxArbiter
    from ridgemesh.incident.streams.arbiter import ArbitratingReplica
    from ridgemesh.messaging.model import MessageEvent
    from ridgemesh.messaging.network import NetworkProfile, PacketNetwork

MESH_READING_INTERVAL_S = 60.0


class EndpointNode(Node):
    """A handheld, coordinator or outsider. A call to `messenger` counts as a call to the node."""

    messenger: "IncidentMessenger"
    replica: "ArbitratingReplica | None" = None  # Only a coordinator has one.

    def take_events(self) -> "list[MessageEvent]":
        return self.messenger.take_events()

    def find_custody(self, message_id: bytes) -> "Custody | None":
        """Return the last holder of a copy of the pending message, if any."""
        return self.messenger.custody.find_custody(message_id) if self.messenger.custody else None


def create_messenger(
    context: NodeContext,
    network: "PacketNetwork",
    profile: "NetworkProfile",
    now_s: float,
    arbiter: "OutboxArbiter | None" = None,
) -> "IncidentMessenger":
    # Drivers import this module for every role, and relays must not load SQLite.
    from ridgemesh.incident.messenger import IncidentMessenger
    from ridgemesh.messaging.context import MessagingContext
    from ridgemesh.messaging.store.messages import MessageStore

    ports, membership = context.endpoint, context.membership
    assert ports is not None, f"role {context.role.name} requires endpoint ports"
    messaging_context = MessagingContext(
        identity=context.identity,
        roster=membership.roster if membership else None,
        short_address=membership.short_address if membership else UPLINK_ADDRESS,
        network=network,
        profile=profile,
        store=MessageStore(ports.database),
        random=context.random,
        get_utc_s=ports.get_utc_s,
        group_keys=membership,
        host=ports.host,
        is_own_device_revoked=lambda: membership is not None and membership.is_revoked,
    )
    return IncidentMessenger(messaging_context, now_s, arbiter)
