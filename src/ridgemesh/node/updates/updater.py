"""Applies roster updates and new district keys to a running node, and serves them to other nodes."""

import hmac
import math
import struct
from collections.abc import Iterable
from typing import Any, Protocol

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.crypto.key_chain import KeyGrant, derive_earlier_key, mask_key, unwrap_grant, wrap_grant
from ridgemesh.crypto.roster_changes import (
    UPDATE_BYTES_MAX,
    apply_update,
    encode_revocation,
    get_update,
    undo_changes,
)
from ridgemesh.node.context import NodeContext
from ridgemesh.node.updates.alerts import AlertTable
from ridgemesh.node.updates.messages import (
    CHUNK_HEADER,
    CONFLICT_HEADER,
    NONCE_BYTES,
    PREVIEW,
    REQUEST,
    UpdateMessage,
    UpdateType,
)

# Counted from the publication of a key. Nodes send with the old key while the new one spreads, and then
# accept the old one for as long again, so that a node that restarted meanwhile needs no stored clock.
KEY_SWITCH_AGE_S = 1800
KEY_RETIREMENT_AGE_S = 2 * KEY_SWITCH_AGE_S

_OLD_KEY_COUNT_MAX = 3


class MembershipObserver(Protocol):
    """The node, which passes each change on to its other parts."""

    def handle_membership_change(self, now_s: float) -> None:
        """Handle a change of the roster, of the keys in use, or of the urgency of an update."""

    def handle_alert_change(self, now_s: float) -> None: ...


class MembershipUpdater:
    """Changes `membership` in place, after storing the change, and then calls `observer`.

    A key is accepted only after the roster that starts its epoch. A node that holds a key therefore knows
    every revocation that precedes it, and can be trusted to pass it on.
    """

    STATE_BYTES = UPDATE_BYTES_MAX + AlertTable.STATE_BYTES

    def __init__(
        self, context: NodeContext, arena: Arena, observer: MembershipObserver, now_s: float
    ) -> None:
        assert context.membership is not None
        membership = self.membership = context.membership
        self.identity = context.identity
        self._observer = observer
        self._log_alerts = context.log_alerts
        self.alerts = AlertTable(membership, arena, context.random, self._handle_alert_change, now_s)
        self.expedited_until_s = -math.inf
        self._key_timer_s = math.inf
        self.random = context.random
        self._nonce = b""
        self._buffer = arena.allocate_buffer("roster_update", UPDATE_BYTES_MAX)
        self._undone_signature = b""  # That of the first roster of the history that this node has left.
        self._received_bytes = 0
        self._last_error: str | None = None
        first_key = derive_earlier_key(membership.district_key, membership.key_epoch)
        self.tag_key = hmac.digest(first_key, b"ridgemesh update tag 1", "sha256")
        self._key_published_s = now_s - KEY_SWITCH_AGE_S
        self.send_epoch = membership.key_epoch
        if membership.base_epoch < membership.key_epoch:
            self._key_timer_s = self._key_published_s + KEY_RETIREMENT_AGE_S
        self.timer_s = self._key_timer_s

    @property
    def version(self) -> tuple[int, int]:
        """A key of unknown age does not count, so the node requests a grant and gives none."""
        membership = self.membership
        return membership.roster.number, membership.key_epoch if membership.is_key_age_known else 0

    @property
    def is_excluded(self) -> bool:
        """Whether the district's current roster lacks this node's short address, which ends its updates."""
        return self.membership.is_revoked or self.alerts.is_abandoned

    def list_district_keys(self) -> list[bytes]:
        """Return the accepted keys, starting with the one to send with."""
        keys = self.membership.list_district_keys()
        return keys if self.send_epoch == self.membership.key_epoch else keys[::-1]

    def compute_tag(self, data: bytes) -> bytes:
        """Return a tag that members of every epoch can verify. It excludes only strangers."""
        return hmac.digest(self.tag_key, data, "sha256")

    def expedite_update(self, now_s: float) -> None:
        """Fetch any newer roster and key promptly, because a received message needs them."""
        was_expedited, self.expedited_until_s = now_s < self.expedited_until_s, now_s + KEY_SWITCH_AGE_S
        if not was_expedited:
            self._handle_change(now_s)

    def end_expedited_update(self) -> None:
        self.expedited_until_s = -math.inf

    def get_key_age_s(self, now_s: float) -> float:
        return now_s - self._key_published_s

    def is_behind(self, message: UpdateMessage) -> bool:
        return message.version > self.version and not self.is_excluded

    def is_forked(self, message: UpdateMessage) -> bool:
        """Return whether the sender's roster is not newer than this node's, and is not in its history."""
        return self._differs_from_history(message.version[0], message.fingerprint)

    def create_message(self, message_type: UpdateType, payload: bytes) -> UpdateMessage:
        return UpdateMessage(message_type, self.version, payload, self.membership.roster.get_fingerprint())

    def create_request(self) -> UpdateMessage:
        """Ask for the rest of the next update or, if there is none, for the newest key."""
        self._nonce = self._nonce or self.random.randbytes(NONCE_BYTES)
        payload = REQUEST.pack(self._received_bytes, self._nonce)
        return self.create_message(UpdateType.REQUEST, payload)

    def create_response(
        self, requester: int, request: UpdateMessage, chunk_bytes: int, now_s: float
    ) -> UpdateMessage | None:
        """Return what `requester` lacks next, or None. Only a member that is not revoked gets a key."""
        membership, number = self.membership, request.version[0] + 1
        if self.is_forked(request):
            return self._create_conflict(request.version[0])
        if request.message_type != UpdateType.REQUEST:
            return None
        offset, nonce = REQUEST.unpack(request.payload)
        if update := get_update(membership.roster, number):
            payload = CHUNK_HEADER.pack(number, offset, len(update)) + update[offset : offset + chunk_bytes]
            return self.create_message(UpdateType.UPDATE_CHUNK, payload)
        member = membership.roster.get_member(requester)
        if member is None or request.version >= self.version:
            return None
        age_s = min(round(self.get_key_age_s(now_s)), KEY_RETIREMENT_AGE_S)
        grant = KeyGrant(membership.district_key, membership.key_epoch, membership.base_epoch, age_s)
        payload = wrap_grant(self.identity, member.public_key, grant, nonce)
        return self.create_message(UpdateType.KEY_GRANT, payload)

    def create_preview(self, handhelds: Iterable[int]) -> UpdateMessage:
        """Return the newest key, masked for each of `handhelds` that is not revoked."""
        key, epoch = self.membership.district_key, self.membership.key_epoch
        members = filter(None, map(self.membership.roster.get_member, handhelds))
        items = (
            PREVIEW.pack(m.short_address, mask_key(key, epoch, self.identity, m.public_key)) for m in members
        )
        return self.create_message(UpdateType.KEY_PREVIEW, b"".join(items))

    def receive_preview(self, sender: int, message: UpdateMessage, now_s: float) -> bool:
        """Return whether `message` has a new key for this node.

        It could be a replay, so the key's age is unknown, and only a grant changes the keys of the radio.
        """
        membership, epoch = self.membership, message.version[1]
        masked_key = dict(PREVIEW.iter_unpack(message.payload)).get(membership.short_address)
        member, epoch_count = membership.roster.get_member(sender), epoch - membership.key_epoch
        if not (masked_key and member and 0 < epoch_count <= _OLD_KEY_COUNT_MAX):
            return False
        key = mask_key(masked_key, epoch, self.identity, member.public_key)
        if key == membership.previewed_key or derive_earlier_key(key, epoch_count) != membership.district_key:
            return False
        membership.previewed_key = key
        self._handle_change(now_s)
        return True

    def handle_forked_peer(self, peer: int, message: UpdateMessage, now_s: float) -> None:
        """Raise the alert for a `message` that `is_forked`, unless `create_response` can repair the peer."""
        roster = self.membership.roster
        is_peer_revoked = peer <= len(roster) and roster.get_role(peer) is None
        if not (is_peer_revoked or self.is_excluded or roster.list_abandonments(message.version[0])):
            self.alerts.record_fork(now_s)

    def receive_conflict(self, message: UpdateMessage, now_s: float) -> bool:
        """Handle a CONFLICT, whichever node it answers. Return whether it undid this node's roster."""
        roster = self.membership.roster
        number, fingerprint = CONFLICT_HEADER.unpack_from(message.payload)
        if self.is_excluded or number != roster.number or not self._differs_from_history(number, fingerprint):
            return False
        try:
            return self.apply_abandonment(message.payload[CONFLICT_HEADER.size :], now_s)
        except MalformedPacketError:
            self.alerts.record_fork(now_s)
        except StorageError as error:
            self._last_error = str(error)
        return False

    def receive_response(self, sender: int, message: UpdateMessage, now_s: float) -> bool:
        """Handle a chunk, or a key grant addressed to this node. Return whether it was of use."""
        try:
            if message.message_type == UpdateType.UPDATE_CHUNK:
                return self._receive_chunk(message.payload, now_s)
            member = self.membership.roster.get_member(sender)
            if message.message_type == UpdateType.KEY_GRANT and member and self._nonce:
                grant = unwrap_grant(self.identity, member.public_key, message.payload, self._nonce)
                return self._apply_grant(grant, now_s)
        except (MalformedPacketError, StorageError, struct.error) as error:
            self._last_error = str(error)
        return False

    def apply_update(self, update: bytes, now_s: float) -> None:
        """Apply the next signed update, or raise `MalformedPacketError` or `StorageError`."""
        membership = self.membership
        data = apply_update(membership.roster, update)
        # A revoked node keeps its last roster, so that it still starts and its user can read the inbox.
        if update.startswith(encode_revocation(membership.short_address)):
            membership.is_revoked = True
            if membership.store:
                membership.store.save_revocation(update)
            return
        if self._undone_signature and update.endswith(self._undone_signature):
            raise MalformedPacketError("update belongs to a history that the authority has abandoned")
        self._replace_roster(data)
        self._handle_change(now_s)

    def apply_abandonment(self, abandonment: bytes, now_s: float) -> bool:
        """Return to the common roster, or raise as `apply_update` does. Return False if it lacks the node."""
        membership = self.membership
        common_roster = undo_changes(membership.roster, abandonment)
        if len(common_roster) < membership.short_address:
            self.alerts.record_abandonment(now_s)
            return False
        self._undone_signature = membership.roster.get_signature(common_roster.number + 1)
        self._replace_roster(bytes(common_roster))
        membership.is_key_age_known = False  # The node lacks revocations now, so it must not grant its key.
        self._handle_change(now_s)
        return True

    def apply_authority_grant(self, wrapped_grant: bytes, now_s: float) -> None:
        """Apply this node's key from an update file, or raise as `apply_update` does."""
        authority_public_key = self.membership.roster.authority_public_key
        grant = unwrap_grant(self.identity, authority_public_key, wrapped_grant)
        if grant.epoch == self.membership.key_epoch:
            # The key that a node was provisioned with may be old. The second phase works at any age.
            grant = grant._replace(age_s=KEY_SWITCH_AGE_S)
        else:
            grant = grant._replace(base_epoch=self.send_epoch)
        self._apply_grant(grant, now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self.alerts.remove_obsolete_entries(now_s)
        if now_s < self._key_timer_s:
            return
        membership = self.membership
        self.send_epoch = membership.key_epoch
        self._key_timer_s = self._key_published_s + KEY_RETIREMENT_AGE_S
        if now_s >= self._key_timer_s:
            self._key_timer_s = math.inf
            membership.base_epoch = membership.key_epoch
            try:
                self._save_key(membership.district_key, membership.key_epoch, membership.base_epoch)
            except StorageError as error:  # The next start repeats the second half of the transition.
                self._last_error = str(error)
        self._handle_change(now_s)

    def get_status(self) -> dict[str, Any]:
        membership = self.membership
        return {
            "short_address": membership.short_address,
            "roster_number": membership.roster.number,
            "roster_fingerprint": membership.roster.get_fingerprint().hex(),
            "key_epoch": membership.key_epoch,
            "accepts_old_key": membership.base_epoch < membership.roster.key_epoch,
            "is_revoked": membership.is_revoked,
            "last_update_error": self._last_error,
            "alerts": self.alerts.list_alerts(),
        }

    def _differs_from_history(self, number: int, fingerprint: bytes) -> bool:
        return self.membership.roster.get_fingerprint(number) not in (b"", fingerprint)

    def _create_conflict(self, number: int) -> UpdateMessage:
        roster = self.membership.roster
        # Several abandoned histories can have a roster `number`. The peer's retries try the others.
        abandonment = self.random.choice(roster.list_abandonments(number) or [b""])
        header = CONFLICT_HEADER.pack(number, roster.get_fingerprint(number))
        return self.create_message(UpdateType.CONFLICT, header + abandonment)

    def _replace_roster(self, data: bytes) -> None:
        membership = self.membership
        membership.roster.replace_data(membership.store.save_roster(data) if membership.store else data)
        self._received_bytes = 0

    def _receive_chunk(self, payload: bytes, now_s: float) -> bool:
        number, offset, size_bytes = CHUNK_HEADER.unpack_from(payload)
        data = payload[CHUNK_HEADER.size :]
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
        if not max(self.version[1] + 1, membership.key_epoch) <= grant.epoch <= membership.roster.key_epoch:
            return False
        if derive_earlier_key(grant.key, grant.epoch - membership.key_epoch) != membership.district_key:
            raise MalformedPacketError(f"key of epoch {grant.epoch} is not in the authority's chain")
        own_epoch = self.send_epoch if membership.is_key_age_known else 0
        base_epoch = min(max(grant.base_epoch, own_epoch, grant.epoch - _OLD_KEY_COUNT_MAX), grant.epoch)
        self._save_key(grant.key, grant.epoch, base_epoch)
        membership.district_key, membership.key_epoch = grant.key, grant.epoch
        membership.base_epoch = self.send_epoch = base_epoch
        membership.is_key_age_known, membership.previewed_key = True, b""
        self._key_published_s = now_s - grant.age_s
        self._key_timer_s = self._key_published_s + KEY_SWITCH_AGE_S
        self._handle_change(now_s)
        return True

    def _save_key(self, key: bytes, epoch: int, base_epoch: int) -> None:
        if self.membership.store:
            self.membership.store.save_district_key(key, epoch, base_epoch)

    def _update_timer(self) -> None:
        self.timer_s = min(self._key_timer_s, self.alerts.expiry_s)

    def _handle_alert_change(self, now_s: float) -> None:
        self._update_timer()
        self._observer.handle_alert_change(now_s)
        if self._log_alerts:
            self._log_alerts({alert["text"] for alert in self.alerts.list_alerts()})

    def _handle_change(self, now_s: float) -> None:
        self.alerts.remove_obsolete_entries(now_s)
        self._update_timer()
        self._observer.handle_membership_change(now_s)
