"""A gateway's detection of failed peers, which the backbone shows long before the radio does."""

from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.tables import AddressTable

PEER_COUNT_MAX = 16

_TIMEOUT_S = 22  # A gateway with an uplink sends its peers a message every 10 s.
_TIME_MODULUS = 256


class _Peer(NamedTuple):
    address: int
    heard_s: int  # Modulo _TIME_MODULUS.


class PeerLiveness:
    """A full table follows no further peer."""

    def __init__(self, arena: Arena) -> None:
        self._peers = AddressTable(arena, "radio_peer_liveness", PEER_COUNT_MAX, "B", _Peer)

    def record_message(self, peer: int, now_s: float) -> None:
        if not self._peers.is_full or self._peers.get_record(peer):
            self._peers.put_record(_Peer(peer, int(now_s) % _TIME_MODULUS))

    def take_silent_peers(self, now_s: float) -> list[int]:
        peers = [peer for peer, heard_s in self._peers if (now_s - heard_s) % _TIME_MODULUS > _TIMEOUT_S]
        for peer in peers:
            self._peers.remove_record(peer)
        return peers
