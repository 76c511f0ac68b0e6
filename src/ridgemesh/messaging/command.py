"""The keys of messages to `command`, which every coordinator can read and no other member.

Each sender has its own command key. Its generation is the number of revoked coordinators, and each key is the
hash of the next generation's. A coordinator that cannot decrypt a message holds it and fetches the key:

    held -> (random delay) -> asked the other coordinators -> (no grant) -> asked the sender

It defers to any coordinator that asked first, or at the same time from a lower address. The one that obtains
the key passes it to the others, so the radio carries one request. journal/command.md has the alternatives.
An emergency cannot depend on an answer from its sender, so it travels with the wrapped key.
"""

import hmac
import math
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import islice

from ridgemesh.crypto.envelope import MessageKey
from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.key_chain import derive_earlier_key
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, Member, Role
from ridgemesh.crypto.wrapped_keys import COMMAND_KEY_BYTES, unwrap_key, wrap_key
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.messaging.records import ENVELOPE_BYTES_MAX, KEY_ROUND_COUNT, KeyGrantRecord, KeyRequestRecord
from ridgemesh.radio.packet import Packet

_DELAY_MAX_S = 0.5
_PEER_TIMEOUT_S = 1.2  # A first exchange between two coordinators takes three round trips through the hub.
_EMERGENCY_RETRY_S = 10.0
_ROUTINE_RETRY_S = 45.0
_REQUEST_COUNT_MAX = 3  # Since the last packet. A sender that has no proof retries, which starts over.
_WRAPPED_KEY_COUNT_MAX = 48  # Further coordinators get the key from these.
_HELD_PACKET_COUNT_MAX = 24  # Two priorities, three messages in flight each, four fragments a round.


@dataclass(slots=True)
class _Fetch:
    packets: deque[Packet] = field(default_factory=lambda: deque(maxlen=_HELD_PACKET_COUNT_MAX))
    due_s: float = math.inf
    is_awaiting_peers: bool = False
    is_responsible: bool = False  # Other coordinators may have deferred to this one.
    request_count: int = 0

    @property
    def is_emergency(self) -> bool:
        return any(packet.is_emergency for packet in self.packets)

    @property
    def retry_s(self) -> float:
        return _EMERGENCY_RETRY_S if self.is_emergency else _ROUTINE_RETRY_S


class CommandKeys:
    """`send_record(recipient, record, is_emergency, now_s)` sends a record under the pairwise key."""

    def __init__(
        self,
        context: MessagingContext,
        send_record: Callable[[Member, KeyRequestRecord | KeyGrantRecord, bool, float], None],
    ) -> None:
        self.timer_s = math.inf
        self._context = context
        self._send_record = send_record
        self._fetches: dict[Member, _Fetch] = {}
        self._derive_own_key = lru_cache(4)(self._derive_key)
        self._count_revocations = lru_cache(1)(self._count_revoked_coordinators)

    def get_generation(self) -> int:
        assert self._context.roster is not None
        return self._count_revocations(self._context.roster.number)

    def get_send_key(self, generation: int) -> MessageKey:
        return MessageKey(
            self._derive_own_key(generation)[:COMMAND_KEY_BYTES],
            self._context.identity.address,
            COMMAND_RECIPIENT,
        )

    def is_own_key_known(self, generation: int) -> bool:
        """Return whether a coordinator has proven a recent message under the key of `generation`."""
        query = (
            "SELECT 1 FROM outbox WHERE row_id > (SELECT max(row_id) FROM outbox) - 1000"
            " AND recipient = ? AND key_generation = ? AND signature IS NOT NULL LIMIT 1"
        )
        return bool(self._context.store.execute_statement(query, COMMAND_RECIPIENT, generation))

    def wrap_own_key(self, generation: int) -> list[bytes]:
        coordinators = self._context.list_other_coordinators()[:_WRAPPED_KEY_COUNT_MAX]
        pairwise_keys = [self._context.get_pairwise_keys(peer.address).send_key for peer in coordinators]
        key = self._derive_own_key(generation)[:COMMAND_KEY_BYTES]
        return wrap_key(key, generation, pairwise_keys, ENVELOPE_BYTES_MAX)

    def receive_wrapped_keys(self, owner: Member, payload: bytes, now_s: float) -> list[Packet]:
        """Save this coordinator's key from `payload`, and return the held packets that it decrypts."""
        result = unwrap_key(payload, self._context.get_pairwise_keys(owner.address).receive_key)
        if result is None:
            return []
        # The missing half serves only to derive the keys of earlier generations.
        grant = KeyGrantRecord(0, owner.short_address, result[0], result[1].ljust(KEY_BYTES, b"\0"))
        self.save_newer_grants([grant])
        return self.receive_grant(owner, grant, now_s)

    def save_newer_grants(self, grants: list[KeyGrantRecord]) -> None:
        statement = (
            "INSERT INTO command_keys VALUES (?1, ?2, ?3)"
            " ON CONFLICT DO UPDATE SET generation = ?2, key = ?3 WHERE generation < ?2"
        )
        with self._context.store.open_transaction():
            for grant in grants:
                if owner := self._context.get_member(grant.owner):
                    self._context.store.execute_statement(
                        statement, owner.address, grant.generation, grant.key
                    )

    def list_grants(self, after_address: bytes, limit: int) -> dict[bytes, KeyGrantRecord]:
        """Return the next keys that may be passed to a coordinator, by the address of their owner."""
        query = "SELECT * FROM command_keys WHERE sender > ? AND generation <= ? ORDER BY sender"
        rows = self._context.store.execute_statement(query, after_address, self.get_generation())
        grants = (
            (address, KeyGrantRecord(0, owner.short_address, generation, key))
            for address, generation, key in rows
            if (owner := self._context.find_member(address))
        )
        return dict(islice(grants, limit))

    def list_unreadable_emergencies(self) -> list[str]:
        """Return the call signs of the senders whose emergency packets await their keys."""
        return [owner.call_sign for owner, fetch in self._fetches.items() if fetch.is_emergency]

    def generate_receive_keys(self, sender: Member) -> Iterator[MessageKey]:
        grant = self._find_grant(sender)
        return _generate_keys(sender, grant) if grant else iter(())

    def hold_packet(self, sender: Member, packet: Packet, now_s: float) -> None:
        """Keep `packet`, which no known key decrypts, until `receive_grant` returns it."""
        fetch = self._fetches.setdefault(sender, _Fetch())
        if packet not in fetch.packets:
            fetch.packets.append(packet)
        fetch.request_count = 0
        if fetch.due_s == math.inf:
            self._delay_fetch(fetch, now_s)
        elif fetch.due_s > now_s + fetch.retry_s + _DELAY_MAX_S:  # It has become an emergency.
            self._delay_fetch(fetch, now_s + fetch.retry_s)

    def receive_request(
        self, requester: Member, request: KeyRequestRecord, is_emergency: bool, now_s: float
    ) -> None:
        owner = self._context.get_member(request.owner)
        if owner is None or requester.role is not Role.COORDINATOR:
            return
        grant = self._find_grant(owner)
        # With a newer generation, the owner knows of a revocation that this node does not.
        if grant and grant.generation <= self.get_generation():
            self._send_record(
                requester, grant._replace(round_number=request.round_number), is_emergency, now_s
            )
        if request.owner != self._context.short_address:
            fetch = self._fetches.setdefault(owner, _Fetch())
            if not fetch.is_awaiting_peers or requester.short_address < self._context.short_address:
                fetch.is_responsible = False
                self._delay_fetch(fetch, now_s + fetch.retry_s)

    def receive_grant(self, granter: Member, grant: KeyGrantRecord, now_s: float) -> list[Packet]:
        """Save `grant` if it decrypts a held packet, and return the packets that it decrypts."""
        context = self._context
        owner = context.get_member(grant.owner)
        fetch = self._fetches.get(owner) if owner else None
        if owner is None or fetch is None or not (granter == owner or granter.role is Role.COORDINATOR):
            return []
        keys = list(_generate_keys(owner, grant))
        packets = [held for held in fetch.packets if any(key.decrypt_envelope(held.payload) for key in keys)]
        if packets:
            context.store.execute_statement(
                "REPLACE INTO command_keys VALUES (?, ?, ?)", owner.address, grant.generation, grant.key
            )
            for packet in packets:
                fetch.packets.remove(packet)
            if not fetch.packets:
                del self._fetches[owner]
            if (fetch.is_responsible or granter == owner) and grant.generation <= self.get_generation():
                self._send_to_peers(owner, grant, now_s)
        return packets

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        for owner, fetch in list(self._fetches.items()):
            if fetch.due_s <= now_s:
                self._continue_fetch(owner, fetch, now_s)
        self.timer_s = min((fetch.due_s for fetch in self._fetches.values()), default=math.inf)

    def _continue_fetch(self, owner: Member, fetch: _Fetch, now_s: float) -> None:
        request = KeyRequestRecord(self._context.random.randrange(KEY_ROUND_COUNT), owner.short_address)
        if not fetch.packets:
            del self._fetches[owner]
        elif fetch.is_awaiting_peers:
            self._send_record(owner, request, fetch.is_emergency, now_s)
            self._delay_fetch(fetch, now_s + fetch.retry_s)
        elif fetch.request_count < _REQUEST_COUNT_MAX:
            self._send_to_peers(owner, request, now_s)
            fetch.request_count += 1
            fetch.is_awaiting_peers = fetch.is_responsible = True
            fetch.due_s = now_s + _PEER_TIMEOUT_S
        else:
            fetch.due_s = math.inf

    def _delay_fetch(self, fetch: _Fetch, start_s: float) -> None:
        fetch.is_awaiting_peers = False
        fetch.due_s = start_s + self._context.random.uniform(0, _DELAY_MAX_S)
        self.timer_s = min(self.timer_s, fetch.due_s)

    def _send_to_peers(self, owner: Member, record: KeyRequestRecord | KeyGrantRecord, now_s: float) -> None:
        for peer in self._context.list_other_coordinators():
            if peer != owner:
                self._send_record(peer, record, False, now_s)

    def _find_grant(self, owner: Member) -> KeyGrantRecord | None:
        if owner.short_address == self._context.short_address:
            generation = self.get_generation()
            return KeyGrantRecord(0, owner.short_address, generation, self._derive_own_key(generation))
        query = "SELECT generation, key FROM command_keys WHERE sender = ?"
        rows = self._context.store.execute_statement(query, owner.address)
        return KeyGrantRecord(0, owner.short_address, *rows[0]) if rows else None

    def _derive_key(self, generation: int) -> bytes:
        last_key = hmac.digest(self._context.identity.private_key, b"ridgemesh command key 1", "sha256")
        return derive_earlier_key(last_key, MEMBER_COUNT_MAX - generation)

    def _count_revoked_coordinators(self, roster_number: int) -> int:
        """`roster_number` is the key of the result cache."""
        return sum(
            member.is_revoked for member in self._context.roster or () if member.role is Role.COORDINATOR
        )


def _generate_keys(owner: Member, grant: KeyGrantRecord) -> Iterator[MessageKey]:
    """Yield the keys of `grant.generation` and of every earlier generation."""
    key = grant.key
    for _ in range(grant.generation + 1):
        yield MessageKey(key[:COMMAND_KEY_BYTES], owner.address, COMMAND_RECIPIENT)
        key = derive_earlier_key(key, 1)
