"""The connection that a hub opens to a public hub, where it is an ordinary transport node."""

from collections import OrderedDict
from collections.abc import Callable
from hashlib import sha256
from random import Random

from ridgemesh.backbone.hub.tables import Path
from ridgemesh.backbone.packet import BackbonePacket, create_tunnel_synthesis
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.crypto.identity import Identity, generate_identity

_INTERFACE_HASH = sha256(b"ridgemesh upstream").digest()
_ADDRESS_COUNT_MAX = 20_000


class Upstream:
    """Publishes the hub's clients at one announce for each tick, which is below a stock ingress limit."""

    def __init__(self, random: Random) -> None:
        self.connection_id: int | None = None
        self._random = random
        self._identity: Identity | None = None
        self._published_addresses: OrderedDict[bytes, None] = OrderedDict()
        self._new_addresses: OrderedDict[bytes, None] = OrderedDict()
        self._repeated_addresses: list[bytes] = []

    def open_tunnel(self, connection_id: int) -> BackbonePacket:
        """Return the first packet of a new connection. It restores the paths, if the public hub has them."""
        self.connection_id = connection_id
        self._identity = self._identity or generate_identity(self._random)
        self._repeated_addresses = list(self._published_addresses)  # Nothing says whether it has.
        return create_tunnel_synthesis(self._identity, self._random, _INTERFACE_HASH)

    def publish_path(self, path: Path) -> None:
        """Only clients open tunnels, so the paths that a peer has from its own upstream do not return."""
        if path.tunnel_id is not None and path.connection_id != self.connection_id:
            insert_bounded(self._new_addresses, path.announce.address, None, _ADDRESS_COUNT_MAX)

    def pop_due_path(self, select_path: Callable[[bytes], Path | None]) -> Path | None:
        """Return the path to announce in this tick."""
        while self._new_addresses or self._repeated_addresses:
            is_new = bool(self._new_addresses)
            address = self._new_addresses.popitem(last=False)[0] if is_new else self._repeated_addresses.pop()
            insert_bounded(self._published_addresses, address, None, _ADDRESS_COUNT_MAX)
            if (path := select_path(address)) and path.tunnel_id and path.connection_id != self.connection_id:
                return path
        return None
