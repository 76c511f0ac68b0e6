"""The common type of the roles that have an inbox and an outbox."""

from typing import TYPE_CHECKING

from ridgemesh.node.base import Node

if TYPE_CHECKING:
    from ridgemesh.messaging.messenger import Messenger


class EndpointNode(Node):
    """A handheld, coordinator or outsider. After a call to `messenger`, the driver rereads `get_timer`."""

    messenger: "Messenger"
