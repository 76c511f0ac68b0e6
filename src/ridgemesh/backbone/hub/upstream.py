"""The connection that a hub opens to a public hub, where it is an ordinary transport node."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from enum import IntEnum
from hashlib import sha256
from random import Random

from ridgemesh.backbone.hub.eviction import insert_fairly
from ridgemesh.backbone.hub.tables import Path
from ridgemesh.backbone.packet import BackbonePacket, create_tunnel_synthesis
from ridgemesh.crypto.identity import Identity, generate_identity

_INTERFACE_HASH = sha256(b"ridgemesh upstream").digest()
_ADDRESS_COUNT_MAX = 20_000


class _State(IntEnum):
    NEW = 0
    DUE_AGAIN = 1
    PUBLISHED = 2


@dataclass(slots=True)
class _Publication:
    owner: Hashable
    state: _State = _State.NEW


class Upstream:
    """Publishes one announce per tick, which is below a stock ingress limit, round-robin by client."""

    def __init__(self, random: Random) -> None:
        self.connection_id: int | None = None
        self._random = random
        self._identity: Identity | None = None
        self._publications: dict[bytes, _Publication] = {}
        self._served_owners: set[Hashable] = set()  # The owners already served in this round.

    def open_tunnel(self, connection_id: int) -> BackbonePacket:
        """Return the first packet of a new connection. It restores the paths, if the public hub has them."""
        self.connection_id = connection_id
        self._identity = self._identity or generate_identity(self._random)
        for publication in self._publications.values():  # The public hub may have lost the paths.
            publication.state = min(publication.state, _State.DUE_AGAIN)
        return create_tunnel_synthesis(self._identity, self._random, _INTERFACE_HASH)

    def publish_path(self, path: Path) -> None:
        if self._is_client_path(path):
            address, publication = path.announce.address, _Publication(path.get_owner())
            insert_fairly(self._publications, address, publication, _ADDRESS_COUNT_MAX, lambda p: p.owner)

    def pop_due_path(self, select_path: Callable[[bytes], Path | None]) -> Path | None:
        """Return the path to announce in this tick."""
        due = [item for item in self._publications.items() if item[1].state is not _State.PUBLISHED]
        due.sort(key=lambda item: (item[1].owner in self._served_owners, item[1].state))
        for address, publication in due:
            publication.state = _State.PUBLISHED
            if (path := select_path(address)) and self._is_client_path(path):
                if publication.owner in self._served_owners:
                    self._served_owners.clear()
                self._served_owners.add(publication.owner)
                return path
        self._served_owners.clear()
        return None

    def _is_client_path(self, path: Path) -> bool:
        """Only clients open tunnels, so the paths that a peer has from its own upstream do not return."""
        return path.tunnel_id is not None and path.connection_id != self.connection_id
