"""A gateway's end of the member channel, and its position among the other gateways."""

from bisect import bisect_left
from collections.abc import Sequence
from random import Random

from ridgemesh.backbone.member_channel import MemberChannel, MessageType
from ridgemesh.backbone.member_codec import PAIRWISE_KEY_BYTES
from ridgemesh.backbone.replay import WINDOW_BYTES
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.arena import Arena
from ridgemesh.core.radio_packet import UPLINK_ADDRESS
from ridgemesh.core.record_cache import KEY_BYTES, RecordCache, TieredRecordCache
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.gateway.forwarding.limiter import SLOT_BYTES, Limit, RateLimiter
from ridgemesh.gateway.peers.messages import MEMBER_KINDS, parse_delivery
from ridgemesh.gateway.whitelist.hash_table import HashTable

ORIGIN_COUNT_MAX = 33  # The default district has 31 other gateways and coordinators.
BORROWED_WINDOW_COUNT_MAX = 300  # A region has 319 peers.
ADJACENT_COUNT_MAX = 16

_CACHED_KEY_COUNT = 4  # Most messages are exchanged with two successors and two predecessors.
# Work that a replayed packet can cause: 1,000 operations at once for each key, then 100 a second.
_WORK_LIMIT = Limit(b"work", 0.02, 0.2)
_WORK_COST_S = 0.0002
_WORK_SLOT_COUNT = 8
# The name, record count and value size of each cache.
_CACHES = (
    ("replay_windows", ORIGIN_COUNT_MAX, WINDOW_BYTES),
    ("peer_keys", _CACHED_KEY_COUNT, PAIRWISE_KEY_BYTES),
    ("adjacent_gateways", ADJACENT_COUNT_MAX, 0),
)


def borrow_window_cache(table: HashTable, end_offset: int) -> RecordCache:
    """Return a cache in the unused rows of `table` before `end_offset`, which is the start of a row.

    Rows and records are multiples of 3 bytes, so a new row never splits a record's key.
    """
    offset_min = end_offset - BORROWED_WINDOW_COUNT_MAX * (KEY_BYTES + WINDOW_BYTES)
    return RecordCache(
        table.rows, WINDOW_BYTES, lambda: max(offset_min, table.end_offset), max(0, end_offset)
    )


class PeerChannel(MemberChannel):
    STATE_BYTES = (
        sum(count * (KEY_BYTES + size) for _, count, size in _CACHES) + _WORK_SLOT_COUNT * SLOT_BYTES
    )

    def __init__(
        self,
        arena: Arena,
        borrowed_windows: RecordCache,
        identity: Identity,
        short_address: int,
        roster: Roster,
        district_key: bytes,
        session: UplinkSession,
        random: Random,
        now_s: float,
    ) -> None:
        windows, keys, self._adjacent_gateways = (
            RecordCache(arena.allocate_buffer(name, count * (KEY_BYTES + value_bytes)), value_bytes)
            for name, count, value_bytes in _CACHES
        )
        super().__init__(
            identity=identity,
            short_address=short_address,
            roster=roster,
            district_key=district_key,
            send_packet=session.send_packet,
            random=random,
            now_s=now_s,
            windows=TieredRecordCache(windows, borrowed_windows),
            keys=keys,
            acquire_work=self.acquire_work,
        )
        self.session = session
        self._work_limiter = RateLimiter(arena, "work_limits", _WORK_SLOT_COUNT)

    def list_ring_neighbors(self, count: int, direction: int) -> list[int]:
        """Return up to `count` gateways after (`direction` 1) or before (-1) this one in roster order."""
        return self.list_peers()[::direction][:count]

    def list_peers(self) -> list[int]:
        """Return the other gateways in roster order, starting after this one."""
        gateways = self.roster.list_short_addresses(Role.GATEWAY)
        own_index = bisect_left(gateways, self.own_short_address)
        return (gateways[own_index:] + gateways[:own_index])[1:]

    def list_adjacent_gateways(self) -> list[int]:
        """Return all peers of a small roster, or else those that last shared a handheld with this one."""
        peers = self.list_peers()
        return peers if len(peers) <= ADJACENT_COUNT_MAX else self._adjacent_gateways.list_keys()

    def add_adjacent_gateway(self, peer: int) -> None:
        self._adjacent_gateways.set_value(peer, b"")

    def send_radio_message(self, peers: Sequence[int], content: bytes, now_s: float) -> None:
        self.send_to_members(peers, MessageType.RADIO, content, now_s)

    def list_home_gateways(self, address: bytes) -> list[int]:
        """Return the two gateways that keep a copy of the announce of the handheld at `address`."""
        gateways = self.roster.list_short_addresses(Role.GATEWAY)
        index, ring_size = int.from_bytes(address[:4]), len(gateways)
        return [gateways[(index + step) % ring_size] for step in range(min(2, ring_size))]

    def is_gateway(self, short_address: int) -> bool:
        return self.roster.get_role(short_address) is Role.GATEWAY

    def acquire_work(self, key: bytes, now_s: float) -> bool:
        """Return whether `key` may cause one more public-key operation or backbone reply."""
        return self._work_limiter.acquire_allowance(_WORK_LIMIT, key, _WORK_COST_S, now_s)

    def _has_age_limit(self, plaintext: bytes) -> bool:
        """An outsider's packet has no outbox here, and the hub's path delivers it at any age too.

        May raise what `parse_delivery` raises.
        """
        if plaintext[0] != MessageType.DELIVERY:
            return True
        packet = parse_delivery(plaintext[1:]).packet
        return packet.kind in MEMBER_KINDS or packet.destination == UPLINK_ADDRESS
