"""Applies roster updates and new district keys to a running node, and serves them to other nodes."""

import hmac
import math
import struct
from collections import OrderedDict
from collections.abc import Iterable
from copy import deepcopy
from typing import Any, Protocol

from ridgemesh.core.arena import Arena
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.crypto.key_chain import (
    KEY_EPOCH_MAX,
    UNKNOWN_EPOCH,
    WRAPPED_GRANT_BYTES,
    KeyAges,
    KeyGrant,
    derive_earlier_key,
    encode_key_ages,
    mask_key,
    unwrap_grant,
    wrap_grant,
)
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.crypto.roster_changes import (
    UPDATE_BYTES_MAX,
    apply_update,
    encode_revocation,
    get_update,
    undo_changes,
)
from ridgemesh.crypto.roster_format import ChangeType
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.context import NodeContext
from ridgemesh.node.updates.alerts import AlertTable
from ridgemesh.node.updates.key_schedule import KEY_RETIREMENT_AGE_S, KEY_SWITCH_AGE_S, KeySchedule
from ridgemesh.node.updates.membership_writer import MembershipWriter
from ridgemesh.node.updates.messages import (
    CHUNK_HEADER,
    CONFLICT_HEADER,
    NONCE_BYTES,
    PAGE_REQUEST,
    PREVIEW,
    REQUEST,
    REQUEST_TYPES,
    KeyPhase,
    UpdateMessage,
    UpdateType,
    parse_key_phase,
)
from ridgemesh.node.updates.revocation_pages import encode_page, parse_page

_PREVIEW_EPOCH_COUNT_MAX = 3
_GRANT_BYTES_MIN = 80  # Fills the smallest MTU, with 16 revoked short addresses.
_UNLISTED_REVOCATIONS = 0xFF
_LATER_CHUNK_COUNT_MAX = 1024
_CHECKPOINT_INTERVAL_S = 300.0  # A restart discards at most this much of a key's age.


def _list_stored_ages(schedule: KeySchedule, now_s: float) -> KeyAges:
    ages = schedule.list_ages(now_s)
    return ages if len(ages) > 1 else ()


class MembershipObserver(Protocol):
    """The node, which passes each change on to its other parts."""

    def handle_membership_change(self, now_s: float) -> None:
        """Handle a change of the roster, of the keys in use, or of the urgency of an update."""

    def handle_alert_change(self, now_s: float) -> None: ...


class MembershipUpdater:
    """Changes `membership` in place, stores the change, and then calls `observer`.

    A node passes a key on only if it knows every revocation that precedes it, either from its roster or from
    the early grant that brought the key ahead of that roster.
    """

    STATE_BYTES = UPDATE_BYTES_MAX + AlertTable.STATE_BYTES

    PUBLIC_TYPES: tuple[UpdateType, ...] = (UpdateType.UPDATE_CHUNK,)  # Every node in range uses these.

    phase: KeyPhase
    timer_s: float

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
        self._unlisted_epoch = 0  # That of the last early grant with `_UNLISTED_REVOCATIONS`.
        self._page_start_address = 0  # The revocations before that epoch are known up to this address.
        self._is_handheld, self._is_router = context.role is Role.HANDHELD, context.role in ROUTER_ROLES
        self._writer = MembershipWriter(membership, self._is_router)
        self._later_chunks: OrderedDict[tuple[int, int], bytes] = OrderedDict()  # By number and offset.
        self._last_error: str | None = None
        first_key = derive_earlier_key(membership.district_key, membership.key_epoch)
        self.tag_key = hmac.digest(first_key, b"ridgemesh update tag 1", "sha256")
        self._schedule = KeySchedule(min(dict(membership.key_ages), default=membership.base_epoch))
        self._schedule.merge_ages((*membership.key_ages, (membership.key_epoch, 0)), now_s)
        # The time before this start is unknown, so the keys before the stored one may be retired already.
        # Only a router goes on sending with them, because its handhelds may still lack the stored one.
        self._boot_epoch, self._boot_retirement_s = membership.key_epoch, now_s + KEY_SWITCH_AGE_S
        self._send_epoch_min = 0 if self._is_router else membership.key_epoch
        self._checkpoint_due_s = now_s + _CHECKPOINT_INTERVAL_S
        self._update_phase(now_s)

    @property
    def version(self) -> tuple[int, int]:
        """A key that is withheld or of unknown age does not count, so the node requests a grant."""
        membership = self.membership
        has_key = membership.is_key_age_known and not membership.is_key_withheld
        return membership.roster.number, membership.key_epoch if has_key else 0

    @property
    def is_excluded(self) -> bool:
        """Whether the district's current roster lacks this node's short address, which ends its updates."""
        return self.membership.is_revoked or self.alerts.is_abandoned

    @property
    def is_roster_blocked(self) -> bool:
        """Whether this router has just failed to store a roster, and requests an early grant instead."""
        return self._writer.is_roster_blocked

    def list_district_keys(self) -> list[bytes]:
        """Return the accepted keys, starting with the one to send with."""
        send_key = self.membership.derive_district_key(self.membership.send_epoch)
        return [send_key, *(key for key in self.membership.list_district_keys() if key != send_key)]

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
        return self._schedule.get_newest_age_s(now_s)

    def is_behind(self, message: UpdateMessage) -> bool:
        """Return whether the sender has a roster, a key or a key's age that this node lacks."""
        number, key_epoch = self.membership.roster.number, self.membership.key_epoch
        if self.is_excluded or message.version[0] < number:
            return False
        if self.is_roster_blocked:
            # Another grant of `_unlisted_epoch` would not list the revocations either.
            epoch = 0 if message.version[1] == self._unlisted_epoch else message.version[1]
            message = message._replace(version=(number, epoch))
        if message.version > self.version and message.version >= (number, key_epoch):
            return True
        if message.message_type != UpdateType.ADVERTISEMENT:
            return False
        phase = parse_key_phase(message.payload)
        return phase.send_epoch > key_epoch or (
            message.version == (number, key_epoch) and phase.is_ahead_of(self.phase)
        )

    def offers_early_key(self, message: UpdateMessage) -> bool:
        """Return whether the sender has a newer key, and an older roster that lists this node."""
        membership, (number, epoch) = self.membership, message.version
        roster = membership.roster
        if self.is_excluded or number >= roster.number or epoch <= membership.key_epoch:
            return False
        entries = filter(None, map(roster.read_log_entry, range(number + 1, roster.number + 1)))
        addition_count = sum(change_type == ChangeType.ADDITION for change_type, _, _ in entries)
        return membership.short_address <= len(roster) - addition_count

    def is_ahead(self, advertisement: UpdateMessage) -> bool:
        """Return whether the sender lacks something, given that this node is not behind it."""
        phase = parse_key_phase(advertisement.payload)
        return advertisement.version != self.version or self.phase.is_ahead_of(phase)

    def is_forked(self, message: UpdateMessage) -> bool:
        """Return whether the sender's roster is not newer than this node's, and is not in its history."""
        return self._differs_from_history(message.version[0], message.fingerprint)

    def create_message(self, message_type: UpdateType, payload: bytes) -> UpdateMessage:
        return UpdateMessage(message_type, self.version, payload, self.membership.roster.get_fingerprint())

    def create_advertisement(self) -> UpdateMessage:
        return self.create_message(UpdateType.ADVERTISEMENT, self.phase.encode())

    def create_request(self) -> UpdateMessage:
        """Ask for the rest of the next update or, if there is none, for the newest key."""
        self._nonce = self._nonce or self.random.randbytes(NONCE_BYTES)
        payload = REQUEST.pack(self._received_bytes, self._nonce)
        message_type = UpdateType.EARLY_KEY_REQUEST if self.is_roster_blocked else UpdateType.REQUEST
        return self.create_message(message_type, payload)

    def create_early_request(self, key_epoch: int) -> UpdateMessage:
        """Ask for the key of `key_epoch` ahead of the roster, or for revocations that its grant omitted."""
        if key_epoch == self._unlisted_epoch and self._needs_revocation_pages():
            return self._create_page_request()
        return self.create_request()._replace(message_type=UpdateType.EARLY_KEY_REQUEST)

    def create_response(
        self,
        requester: int,
        request: UpdateMessage,
        chunk_bytes: int,
        now_s: float,
        grant_bytes: int = _GRANT_BYTES_MIN,
    ) -> UpdateMessage | None:
        """Return what `requester` lacks next, or None. Only a member that is not revoked gets a key."""
        membership, number = self.membership, request.version[0] + 1
        if self.is_forked(request):
            return self.create_conflict(request.version[0])
        if request.message_type not in REQUEST_TYPES.keys() - {UpdateType.CERTIFICATE_REQUEST}:
            return None
        if request.message_type == UpdateType.REVOCATION_PAGE_REQUEST:
            return self._create_page(requester, request, grant_bytes)
        offset, nonce = REQUEST.unpack(request.payload)
        is_early = request.message_type == UpdateType.EARLY_KEY_REQUEST
        if not is_early and (chunk := self.create_chunk(number, offset, chunk_bytes)):
            return chunk
        member = self._get_entitled_member(requester)
        has_key = membership.key_epoch > 0 and not membership.is_key_withheld
        is_requester_ahead = request.version > (membership.roster.number, membership.key_epoch)
        if (
            member is None
            or not has_key
            or (is_requester_ahead and request.version[1] >= membership.key_epoch)
        ):
            return None
        message_type, prefix, grant = UpdateType.KEY_GRANT, b"", self._create_grant(now_s)
        if is_early or membership.key_epoch > membership.roster.key_epoch:
            free_bytes = grant_bytes - WRAPPED_GRANT_BYTES - len(encode_key_ages(grant.intermediate_ages))
            message_type, prefix = UpdateType.EARLY_KEY_GRANT, self._encode_revocations(number, free_bytes)
        payload = wrap_grant(self.identity, member.public_key, grant, nonce + prefix)
        return self.create_message(message_type, prefix + payload)

    def create_chunk(self, number: int, offset: int, chunk_bytes: int) -> UpdateMessage | None:
        """Return a part of the update that leads to roster `number`, or None if the log lacks it."""
        update = get_update(self.membership.roster, number)
        if update is None:
            return None
        payload = CHUNK_HEADER.pack(number, offset, len(update)) + update[offset : offset + chunk_bytes]
        return self.create_message(UpdateType.UPDATE_CHUNK, payload)

    def create_preview(self, handhelds: Iterable[int]) -> UpdateMessage:
        """Return the newest key, masked for each of `handhelds` that is not revoked."""
        key, epoch = self.membership.district_key, self.membership.key_epoch
        members = filter(None, map(self._get_entitled_member, handhelds))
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
        if not (masked_key and member and 0 < epoch_count <= _PREVIEW_EPOCH_COUNT_MAX):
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
        except StorageError:  # The writer reports it until a write succeeds.
            pass
        return False

    def receive_response(self, sender: int, message: UpdateMessage, now_s: float) -> bool:
        """Handle a chunk, or a key grant addressed to this node. Return whether it was of use."""
        try:
            if message.message_type == UpdateType.UPDATE_CHUNK:
                return self._receive_chunk(message.payload, now_s)
            if message.message_type == UpdateType.REVOCATION_PAGE and self._needs_revocation_pages():
                return self._receive_page(message.payload, now_s)
            member = self.membership.roster.get_member(sender)
            if message.message_type == UpdateType.KEY_GRANT and member and self._nonce:
                grant = unwrap_grant(self.identity, member.public_key, message.payload, self._nonce)
                return self._apply_grant(grant, now_s)
            if message.message_type == UpdateType.EARLY_KEY_GRANT and member and self._nonce:
                return self._receive_early_grant(member, message.payload, now_s)
        except (MalformedPacketError, struct.error) as error:
            self._last_error = str(error)
        except StorageError:  # The writer reports it until a write succeeds.
            pass
        return False

    def apply_update(self, update: bytes, now_s: float) -> None:
        """Apply the next signed update, or raise `MalformedPacketError` or, at a router, `StorageError`."""
        membership = self.membership
        data = apply_update(membership.roster, update)
        # A revoked node keeps its last roster, so that it still starts and its user can read the inbox.
        if update.startswith(encode_revocation(membership.short_address)):
            membership.is_revoked = True
            self._writer.save_revocation(update, now_s)
            self._update_timer()
            return
        if self._undone_signature and update.endswith(self._undone_signature):
            raise MalformedPacketError("update belongs to a history that the authority has abandoned")
        self._replace_roster(data, now_s)
        self._handle_change(now_s)

    def apply_abandonment(self, abandonment: bytes, now_s: float) -> bool:
        """Return to the common roster, or raise as `apply_update` does. Return False if it lacks the node."""
        membership = self.membership
        common_roster = undo_changes(membership.roster, abandonment)
        if len(common_roster) < membership.short_address:
            self.alerts.record_abandonment(now_s)
            return False
        self._undone_signature = membership.roster.get_signature(common_roster.number + 1)
        self._replace_roster(bytes(common_roster), now_s)
        membership.is_key_withheld, self._page_start_address = True, 0
        self._handle_change(now_s)
        return True

    def apply_snapshot(self, data: bytes, now_s: float) -> None:
        raise MalformedPacketError(
            "this node does not use certificates; restart it with RIDGEMESH_CERTIFICATES=1"
        )

    def apply_authority_grant(self, wrapped_grant: bytes, now_s: float) -> None:
        """Apply this node's key from an update file, or raise as `apply_update` does."""
        authority_public_key = self.membership.roster.authority_public_key
        grant = unwrap_grant(self.identity, authority_public_key, wrapped_grant)
        # The file may have been published at another node long ago.
        self._apply_grant(grant._replace(base_epoch=UNKNOWN_EPOCH), now_s)

    def retry_writes(self, now_s: float) -> None:
        """Store what is only in memory now, instead of at the next scheduled attempt."""
        self._writer.flush_writes(now_s)
        self._update_timer()

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self.alerts.remove_obsolete_entries(now_s)
        self._writer.handle_timer(now_s)
        self._advance_schedule(now_s)

    def get_status(self) -> dict[str, Any]:
        membership = self.membership
        return {
            "short_address": membership.short_address,
            "roster_number": membership.roster.number,
            "roster_fingerprint": membership.roster.get_fingerprint().hex(),
            "key_epoch": membership.key_epoch,
            "accepts_old_key": membership.base_epoch < max(membership.key_epoch, membership.roster.key_epoch),
            "is_revoked": membership.is_revoked,
            "is_saved": self._writer.is_saved,
            "last_update_error": self._writer.error or self._last_error,
            "alerts": self.alerts.list_alerts(),
        }

    def _differs_from_history(self, number: int, fingerprint: bytes) -> bool:
        return self.membership.roster.get_fingerprint(number) not in (b"", fingerprint)

    def create_conflict(self, number: int) -> UpdateMessage:
        roster = self.membership.roster
        # Several abandoned histories can have a roster `number`. The peer's retries try the others.
        abandonment = self.random.choice(roster.list_abandonments(number) or [b""])
        header = CONFLICT_HEADER.pack(number, roster.get_fingerprint(number))
        return self.create_message(UpdateType.CONFLICT, header + abandonment)

    def _replace_roster(self, data: bytes, now_s: float) -> None:
        try:
            self._writer.replace_roster(data, now_s)
        finally:
            self._update_timer()
        self._received_bytes = 0
        self._update_pending_revocations()

    def _update_pending_revocations(self, revocations: Iterable[int] = ()) -> None:
        """Add `revocations`, or remove all once the roster has every change that precedes the key.

        Only a member with the new key vouches for them, so they affect only grants and routing, which
        such a member can disrupt anyway.
        """
        membership = self.membership
        addresses = membership.pending_revocations.union(revocations) - {membership.short_address}
        is_key_early = membership.key_epoch > membership.roster.key_epoch
        membership.pending_revocations = addresses if is_key_early else frozenset()
        if self._is_router:
            membership.roster.suspended_addresses = membership.pending_revocations

    def _receive_chunk(self, payload: bytes, now_s: float) -> bool:
        """A handheld keeps the later chunks that it overhears, so that it requests only those it missed."""
        roster, (number, offset, _) = self.membership.roster, CHUNK_HEADER.unpack_from(payload)
        if self._is_handheld and (number, offset) > (roster.number + 1, self._received_bytes):
            insert_bounded(self._later_chunks, (number, offset), payload, _LATER_CHUNK_COUNT_MAX)
        is_useful = self._apply_chunk(payload, now_s)
        while payload := self._later_chunks.pop((roster.number + 1, self._received_bytes), b""):
            self._apply_chunk(payload, now_s)
        return is_useful

    def _apply_chunk(self, payload: bytes, now_s: float) -> bool:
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

    def _get_entitled_member(self, short_address: int) -> Member | None:
        # A member joins with the key of its epoch. One that lacks it is a revoked member in a merge.
        if self.membership.roster.is_added_after_epoch(short_address, self.membership.key_epoch):
            return None
        is_revoked = short_address in self.membership.pending_revocations
        return None if is_revoked else self.membership.roster.get_member(short_address)

    def _list_revocations(self, first_number: int) -> list[int]:
        """Return the sorted short addresses of those revoked from roster `first_number` on."""
        roster = self.membership.roster
        entries = filter(None, map(roster.read_log_entry, range(first_number, roster.number + 1)))
        addresses = {index for change_type, index, _ in entries if change_type == ChangeType.REVOCATION}
        pending = self.membership.pending_revocations
        addresses.update(
            address for address in pending if address > len(roster) or roster.get_signed_role(address)
        )
        return sorted(addresses)

    def _encode_revocations(self, first_number: int, free_bytes: int) -> bytes:
        addresses = self._list_revocations(first_number)
        if 1 + 2 * len(addresses) > free_bytes:
            return bytes([_UNLISTED_REVOCATIONS])
        return struct.pack(f">B{len(addresses)}H", len(addresses), *addresses)

    def _needs_revocation_pages(self) -> bool:
        membership = self.membership
        is_key_early = self._unlisted_epoch == membership.key_epoch > membership.roster.key_epoch
        return self._is_router and membership.is_key_withheld and is_key_early

    def _create_page_request(self) -> UpdateMessage:
        payload = PAGE_REQUEST.pack(self._unlisted_epoch, self._page_start_address)
        return self.create_message(UpdateType.REVOCATION_PAGE_REQUEST, payload)

    def _create_page(self, requester: int, request: UpdateMessage, page_bytes: int) -> UpdateMessage | None:
        membership, (epoch, start_address) = self.membership, PAGE_REQUEST.unpack(request.payload)
        has_key = epoch <= membership.key_epoch and not membership.is_key_withheld
        if not (has_key and self._get_entitled_member(requester)):
            return None
        addresses = [item for item in self._list_revocations(request.version[0] + 1) if item >= start_address]
        page = encode_page(membership.derive_district_key(epoch), request.encode(), addresses, page_bytes)
        return self.create_message(UpdateType.REVOCATION_PAGE, page)

    def _receive_page(self, payload: bytes, now_s: float) -> bool:
        try:
            self._page_start_address, addresses = parse_page(
                self.membership.district_key, self._create_page_request().encode(), payload
            )
        except MalformedPacketError:  # An overheard chunk may have changed the roster since the request.
            return False
        self._update_pending_revocations(addresses)
        self.membership.is_key_withheld = self._page_start_address != 0
        self._handle_change(now_s)
        return True

    def _receive_early_grant(self, sender: Member, payload: bytes, now_s: float) -> bool:
        (count,) = struct.unpack_from("B", payload)
        addresses = None if count == _UNLISTED_REVOCATIONS else struct.unpack_from(f">x{count}H", payload)
        offset = 1 + 2 * len(addresses or ())
        grant = unwrap_grant(
            self.identity, sender.public_key, payload[offset:], self._nonce + payload[:offset]
        )
        is_useful = self._apply_key(grant, addresses, now_s)
        if is_useful and addresses is None and self.membership.is_key_age_known:
            self._unlisted_epoch, self._page_start_address = grant.epoch, 0
        return is_useful

    def _create_grant(self, now_s: float) -> KeyGrant:
        key, epoch = self.membership.district_key, self.membership.key_epoch
        if not self.membership.is_key_age_known:
            return KeyGrant(key, epoch, UNKNOWN_EPOCH)
        ages = self._schedule.list_ages(now_s)
        return KeyGrant(key, epoch, ages[0][0], ages[-1][1], ages[1:-1])

    def _apply_grant(self, grant: KeyGrant, now_s: float) -> bool:
        return grant.epoch <= self.membership.roster.key_epoch and self._apply_key(grant, (), now_s)

    def _apply_key(self, grant: KeyGrant, revocations: Iterable[int] | None, now_s: float) -> bool:
        """Return whether `grant` had a key for this node, or changed its phase.

        `revocations` are those before the key that this node's roster lacks, or None if they are unknown.
        """
        membership = self.membership
        if not membership.key_epoch <= grant.epoch <= KEY_EPOCH_MAX:
            return False
        if derive_earlier_key(grant.key, grant.epoch - membership.key_epoch) != membership.district_key:
            raise MalformedPacketError(f"key of epoch {grant.epoch} is not in the authority's chain")
        is_age_known = membership.is_key_age_known or grant.base_epoch != UNKNOWN_EPOCH
        schedule = self._merge_grant(grant, now_s) if is_age_known else KeySchedule(grant.epoch)
        is_new = (grant.epoch, is_age_known) != (membership.key_epoch, membership.is_key_age_known)
        if not (is_new or membership.is_key_withheld):
            self._schedule = schedule
            return self._advance_schedule(now_s)
        base_epoch = schedule.find_epoch(KEY_RETIREMENT_AGE_S, now_s)
        if membership.is_key_age_known:
            base_epoch = max(base_epoch, membership.base_epoch)
        ages = _list_stored_ages(schedule, now_s)
        membership.district_key, membership.key_epoch = grant.key, grant.epoch
        membership.base_epoch, membership.key_ages = base_epoch, ages
        if not membership.is_key_age_known:
            self._boot_epoch = 0  # The provisioned key may have been published only just now.
        membership.is_key_age_known, membership.is_key_withheld = is_age_known, revocations is None
        self._writer.save_key(now_s)
        self._update_pending_revocations(revocations or ())
        membership.previewed_key = b""
        self._schedule, self._send_epoch_min = schedule, 0
        self._checkpoint_due_s = now_s + _CHECKPOINT_INTERVAL_S
        self._update_phase(now_s)
        self._handle_change(now_s)
        return True

    def _merge_grant(self, grant: KeyGrant, now_s: float) -> KeySchedule:
        ages = (*grant.intermediate_ages, (grant.epoch, grant.age_s))
        if grant.base_epoch != UNKNOWN_EPOCH:
            ages = ((grant.base_epoch, KEY_RETIREMENT_AGE_S), *ages)
        if max(dict(ages)) > grant.epoch:
            raise MalformedPacketError(f"grant of epoch {grant.epoch} has the age of a later key")
        schedule = deepcopy(self._schedule) if self.membership.is_key_age_known else KeySchedule(0)
        schedule.merge_ages(ages, now_s)
        return schedule

    def _advance_schedule(self, now_s: float) -> bool:
        """Follow the schedule, even if it cannot be stored. Return whether the keys in use changed."""
        membership, previous_phase = self.membership, self.phase
        self._update_phase(now_s)
        ages = _list_stored_ages(self._schedule, now_s)
        is_changed = self.phase != previous_phase or dict(ages).keys() != dict(membership.key_ages).keys()
        if is_changed or (ages and now_s >= self._checkpoint_due_s):
            membership.key_ages, self._checkpoint_due_s = ages, now_s + _CHECKPOINT_INTERVAL_S
            self._writer.save_key(now_s)
        self._update_timer()
        if is_changed:
            self._handle_change(now_s)
        return is_changed

    def _update_phase(self, now_s: float) -> None:
        membership, schedule = self.membership, self._schedule
        schedule.remove_retired_epochs(now_s)
        base_epoch = schedule.find_epoch(KEY_RETIREMENT_AGE_S, now_s)
        send_epoch = schedule.find_epoch(KEY_SWITCH_AGE_S, now_s)
        boot_epoch = self._boot_epoch if now_s >= self._boot_retirement_s else 0
        membership.base_epoch = max(membership.base_epoch, base_epoch, boot_epoch)
        membership.send_epoch = max(membership.base_epoch, send_epoch, self._send_epoch_min)
        self.phase = KeyPhase(membership.base_epoch, base_epoch, send_epoch, membership.send_epoch)
        self._key_timer_s = schedule.find_next_change_s(now_s)
        if membership.base_epoch < self._boot_epoch:
            self._key_timer_s = min(self._key_timer_s, self._boot_retirement_s)
        self._update_timer()

    def _update_timer(self) -> None:
        checkpoint_due_s = self._checkpoint_due_s if self.membership.key_ages else math.inf
        self.timer_s = min(
            self._key_timer_s, checkpoint_due_s, self.alerts.expiry_s, self._writer.retry_due_s
        )

    def _handle_alert_change(self, now_s: float) -> None:
        self._update_timer()
        self._observer.handle_alert_change(now_s)
        if self._log_alerts:
            self._log_alerts({alert["text"] for alert in self.alerts.list_alerts()})

    def _handle_change(self, now_s: float) -> None:
        self.alerts.remove_obsolete_entries(now_s)
        self._update_timer()
        self._observer.handle_membership_change(now_s)
