"""Applies roster updates and new district keys to a running node, and serves them to other nodes."""

import hmac
import math
import struct
from collections.abc import Callable
from enum import IntEnum
from typing import Any, NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.crypto.key_chain import KeyGrant, derive_earlier_key, unwrap_grant, wrap_grant
from ridgemesh.crypto.roster import UPDATE_BYTES_MAX, encode_revocation
from ridgemesh.node.base import NodeContext

# Counted from the publication of a key. Nodes send with the old key while the new one spreads, and then
# accept the old one for as long again, so that a node that restarted meanwhile needs no stored clock.
KEY_SWITCH_AGE_S = 1800
KEY_RETIREMENT_AGE_S = 2 * KEY_SWITCH_AGE_S

_OLD_KEY_COUNT_MAX = 3
_NONCE_BYTES = 4
_HEADER = struct.Struct(">BHH")
_REQUEST = struct.Struct(f">B{_NONCE_BYTES}s")  # offset in the next update, nonce
_CHUNK_HEADER = struct.Struct(">HBB")  # number of the resulting roster, offset, size of the whole update


class MessageType(IntEnum):
    ADVERTISEMENT = 0
    REQUEST = 1
    UPDATE_CHUNK = 2
    KEY_GRANT = 3


class UpdateMessage(NamedTuple):
    """`version` is the sender's roster number and the epoch of its newest key."""

    message_type: int
    version: tuple[int, int]
    payload: bytes

    def encode(self) -> bytes:
        return _HEADER.pack(self.message_type, *self.version) + self.payload


def parse_message(data: bytes) -> UpdateMessage:
    if len(data) < _HEADER.size or (
        data[0] == MessageType.REQUEST and len(data) != _HEADER.size + _REQUEST.size
    ):
        raise MalformedPacketError(f"update message has an invalid size of {len(data)} bytes")
    message_type, roster_number, key_epoch = _HEADER.unpack_from(data)
    return UpdateMessage(message_type, (roster_number, key_epoch), data[_HEADER.size :])


class MembershipUpdater:
    """Changes `membership` in place, after storing the change, and then calls each of `listeners`.

    A key is accepted only after the roster that starts its epoch. A node that holds a key therefore knows
    every revocation that precedes it, and can be trusted to pass it on.
    """

    STATE_BYTES = UPDATE_BYTES_MAX

    def __init__(self, context: NodeContext, arena: Arena, now_s: float) -> None:
        assert context.membership is not None
        membership = self.membership = context.membership
        self.identity = context.identity
        self.listeners: list[Callable[[float], None]] = []
        self.is_revoked = False
        self.timer_s = math.inf
        self.random = context.random
        self._nonce = b""
        self._buffer = arena.allocate_buffer("roster_update", self.STATE_BYTES)
        self._received_bytes = 0
        self._last_error: str | None = None
        first_key = derive_earlier_key(membership.district_key, membership.key_epoch)
        self._tag_key = hmac.digest(first_key, b"ridgemesh update tag 1", "sha256")
        self._key_published_s = now_s - KEY_SWITCH_AGE_S
        self.send_epoch = membership.key_epoch
        if membership.base_epoch < membership.key_epoch:
            self.timer_s = self._key_published_s + KEY_RETIREMENT_AGE_S

    @property
    def version(self) -> tuple[int, int]:
        return self.membership.roster.number, self.membership.key_epoch

    def subscribe_to_keys(self, set_district_keys: Callable[[list[bytes]], None]) -> None:
        """Call `set_district_keys` now and after each change. The first key is the one to send with."""
        self.listeners.append(lambda now_s: set_district_keys(self._list_district_keys()))
        set_district_keys(self._list_district_keys())

    def compute_tag(self, data: bytes) -> bytes:
        """Return a tag that members of every epoch can verify. It excludes only strangers."""
        return hmac.digest(self._tag_key, data, "sha256")

    def is_behind(self, message: UpdateMessage) -> bool:
        return message.version > self.version and not self.is_revoked

    def create_request(self) -> UpdateMessage:
        """Ask for the rest of the next update or, if there is none, for the newest key."""
        self._nonce = self._nonce or self.random.randbytes(_NONCE_BYTES)
        payload = _REQUEST.pack(self._received_bytes, self._nonce)
        return UpdateMessage(MessageType.REQUEST, self.version, payload)

    def create_response(
        self, requester: int, request: UpdateMessage, chunk_bytes: int, now_s: float
    ) -> UpdateMessage | None:
        """Return what `requester` lacks next, or None. Only a member that is not revoked gets a key."""
        membership, number = self.membership, request.version[0] + 1
        offset, nonce = _REQUEST.unpack(request.payload)
        if update := membership.roster.get_update(number):
            payload = _CHUNK_HEADER.pack(number, offset, len(update)) + update[offset : offset + chunk_bytes]
            return UpdateMessage(MessageType.UPDATE_CHUNK, self.version, payload)
        member = membership.roster.get_member(requester)
        if member is None or request.version >= self.version:
            return None
        age_s = min(round(now_s - self._key_published_s), KEY_RETIREMENT_AGE_S)
        grant = KeyGrant(membership.district_key, membership.key_epoch, membership.base_epoch, age_s)
        payload = wrap_grant(self.identity, member.public_key, grant, nonce)
        return UpdateMessage(MessageType.KEY_GRANT, self.version, payload)

    def receive_response(self, sender: int, message: UpdateMessage, now_s: float) -> bool:
        """Handle a chunk, or a key grant addressed to this node. Return whether it was of use."""
        try:
            if message.message_type == MessageType.UPDATE_CHUNK:
                return self._receive_chunk(message.payload, now_s)
            member = self.membership.roster.get_member(sender)
            if message.message_type == MessageType.KEY_GRANT and member and self._nonce:
                grant = unwrap_grant(self.identity, member.public_key, message.payload, self._nonce)
                return self._apply_grant(grant, now_s)
        except (MalformedPacketError, StorageError, struct.error) as error:
            self._last_error = str(error)
        return False

    def apply_update(self, update: bytes, now_s: float) -> None:
        """Apply the next signed update, or raise `MalformedPacketError` or `StorageError`."""
        membership = self.membership
        data = membership.roster.apply_update(update)
        # A revoked node keeps its last roster, so that it still starts and its user can read the inbox.
        if update.startswith(encode_revocation(membership.short_address)):
            self.is_revoked = True
            return
        membership.roster.replace_data(membership.store.save_roster(data) if membership.store else data)
        self._received_bytes = 0
        self._notify_listeners(now_s)

    def apply_authority_grant(self, wrapped_grant: bytes, now_s: float) -> None:
        """Apply this node's key from an update file, or raise as `apply_update` does."""
        authority_public_key = self.membership.roster.authority_public_key
        self._apply_grant(unwrap_grant(self.identity, authority_public_key, wrapped_grant), now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        membership = self.membership
        self.send_epoch = membership.key_epoch
        self.timer_s = self._key_published_s + KEY_RETIREMENT_AGE_S
        if now_s >= self.timer_s:
            self.timer_s = math.inf
            membership.base_epoch = membership.key_epoch
            try:
                self._save_key(membership.district_key, membership.key_epoch, membership.base_epoch)
            except StorageError as error:  # The next start repeats the second half of the transition.
                self._last_error = str(error)
        self._notify_listeners(now_s)

    def get_status(self) -> dict[str, Any]:
        membership = self.membership
        return {
            "short_address": membership.short_address,
            "roster_number": membership.roster.number,
            "key_epoch": membership.key_epoch,
            "accepts_old_key": membership.base_epoch < membership.roster.key_epoch,
            "is_revoked": self.is_revoked,
            "last_update_error": self._last_error,
        }

    def _receive_chunk(self, payload: bytes, now_s: float) -> bool:
        number, offset, size_bytes = _CHUNK_HEADER.unpack_from(payload)
        data = payload[_CHUNK_HEADER.size :]
        end = offset + len(data)
        if number != self.membership.roster.number + 1:
            return False
        if size_bytes <= self._received_bytes:
            self._received_bytes = 0  # An earlier chunk was forged.
        if not offset <= self._received_bytes < end <= size_bytes <= UPDATE_BYTES_MAX:
            return False
        self._buffer[offset:end] = data
        self._received_bytes = end % size_bytes
        if end == size_bytes:
            self.apply_update(bytes(self._buffer[:end]), now_s)
        return True

    def _apply_grant(self, grant: KeyGrant, now_s: float) -> bool:
        membership = self.membership
        if not membership.key_epoch < grant.epoch <= membership.roster.key_epoch:
            return False
        if derive_earlier_key(grant.key, grant.epoch - membership.key_epoch) != membership.district_key:
            raise MalformedPacketError(f"key of epoch {grant.epoch} is not in the authority's chain")
        base_epoch = min(
            max(grant.base_epoch, self.send_epoch, grant.epoch - _OLD_KEY_COUNT_MAX), grant.epoch
        )
        self._save_key(grant.key, grant.epoch, base_epoch)
        membership.district_key, membership.key_epoch = grant.key, grant.epoch
        membership.base_epoch = self.send_epoch = base_epoch
        self._key_published_s = now_s - grant.age_s
        self.timer_s = self._key_published_s + KEY_SWITCH_AGE_S
        self._notify_listeners(now_s)
        return True

    def _save_key(self, key: bytes, epoch: int, base_epoch: int) -> None:
        if self.membership.store:
            self.membership.store.save_district_key(key, epoch, base_epoch)

    def _list_district_keys(self) -> list[bytes]:
        keys = self.membership.list_district_keys()
        return keys if self.send_epoch == self.membership.key_epoch else keys[::-1]

    def _notify_listeners(self, now_s: float) -> None:
        for listener in self.listeners:
            listener(now_s)
