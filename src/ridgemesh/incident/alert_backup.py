"""Keeps the log entry of each SOS that has not ended at gateways, and fetches those entries after a start.

A coordinator with an empty log and no peer then shows the alerts without any airtime, even if the channel
is overloaded or the sender's battery is empty. `gateway/alert_cache.py` is the other end.
"""

import math
from collections import Counter, OrderedDict
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from itertools import islice

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError, NotFoundError, StorageError
from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.crypto.command_key import unwrap_command_keys
from ridgemesh.crypto.envelope import TAG_BYTES, Label, MessageKey
from ridgemesh.gateway.alert_cache import ALERT_COUNT_MAX
from ridgemesh.incident.log import ALARM_AGE_S_MAX
from ridgemesh.incident.log_entries import MessageEntry, compute_message_key, parse_entry
from ridgemesh.incident.messages import DATA_BYTES_MAX
from ridgemesh.incident.messenger import IncidentMessenger
from ridgemesh.incident.replica import Replica
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.sos_repeats import truncate_notice
from ridgemesh.messaging.delivery.records import encode_record, parse_message_record
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Notice, NoticeKind, get_notice
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.log_rows import list_bodies
from ridgemesh.messaging.store.sos import list_ended_alert_ids

REFRESH_INTERVAL_S = 60.0  # It repairs a lost datagram or a restarted gateway.

# A request is repeated this long after the previous one, for a gateway that was reconnecting.
_REQUEST_DELAYS_S = (10.0, 30.0, 60.0, 60.0)
_REQUEST_INTERVAL_S = 300.0  # Afterward, for a gateway that was off. It may also have missed a removal.
_REMOVAL_COUNT = 3
_END_KINDS = (NoticeKind.SOS_CANCEL, NoticeKind.SOS_CLOSE)
_END_AGE_S_MAX = 8 * 3600  # Gateways have dropped the copy of an older end.
_SENDER_ALERT_COUNT_MAX = 2  # So that one handheld cannot evict the others' alerts.
_BODY_BYTES_MAX = DATA_BYTES_MAX - NOTICE_ID_BYTES - TAG_BYTES


def _fit_entry(body: bytes) -> bytes:
    """Truncate a text that exceeds one datagram. Like a repetition, the result has another message id."""
    if len(body) > _BODY_BYTES_MAX and isinstance(entry := parse_entry(body), MessageEntry):
        plaintext = encode_record(truncate_notice(parse_message_record(entry.plaintext)))
        copies = [(sha256(entry.copies[0][0]).digest(), COMMAND_RECIPIENT)]
        return entry._replace(copies=copies, plaintext=plaintext).encode()
    return body


def compute_end_id(notice_id: bytes) -> bytes:
    """Return the id under which gateways keep the cancellation or closure of the SOS `notice_id`."""
    return sha256(notice_id).digest()[:NOTICE_ID_BYTES]


def _parse_notice(body: bytes) -> Notice | None:
    """Return the notice of an entry that is a closure, or else is addressed to `command`."""
    match entry := parse_entry(body):
        case MessageEntry(copies=[(_, recipient)]):
            notice = parse_message_record(entry.plaintext).content
            if isinstance(notice, Notice) and (
                recipient == COMMAND_RECIPIENT or notice.kind is NoticeKind.SOS_CLOSE
            ):
                return notice
    return None


class AlertBackup:
    """`send_datagram(content, now_s)` sends an `ALERT_COPY` message to every gateway.

    It waits while `replica` is joining, because the peers may know that an alert has ended.
    """

    def __init__(
        self,
        messenger: IncidentMessenger,
        replica: Replica,
        send_datagram: Callable[[bytes, float], None],
        now_s: float,
    ) -> None:
        assert messenger.context.roster is not None
        self._messenger = messenger
        self._context = messenger.context
        self._roster = messenger.context.roster
        self._roster_fingerprint = self._roster.get_fingerprint()
        self._replica = replica
        self._send_datagram = send_datagram
        self._request_due_s = self._refresh_due_s = math.inf
        self._request_delays_s = iter(_REQUEST_DELAYS_S)
        self._notice_count = messenger.alert_notice_count
        self._checked_at_s = now_s
        # For each alert that gateways may hold, how many removals are still to be sent once it has ended.
        self._removal_counts: dict[bytes, int] = {}
        self._end_bodies: OrderedDict[bytes, bytes] = OrderedDict()  # From gateways, by notice id.
        self._evicted_end_ids: set[bytes] = set()  # Notice ids. Their ends have made room for newer entries.

    def handle_uplink_ready(self, now_s: float) -> None:
        self._request_due_s = self._refresh_due_s = now_s
        self._request_delays_s = iter(_REQUEST_DELAYS_S)

    def handle_membership_change(self, now_s: float) -> None:
        """A new roster can have another command key, or another gateway."""
        if self._roster_fingerprint != self._roster.get_fingerprint():
            self._roster_fingerprint = self._roster.get_fingerprint()
            self.handle_uplink_ready(now_s)

    def get_timer(self) -> float:
        if self._replica.is_joining:
            return math.inf
        is_changed = self._notice_count != self._messenger.alert_notice_count
        return self._checked_at_s if is_changed else min(self._request_due_s, self._refresh_due_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.get_timer():
            return
        if now_s >= self._request_due_s:
            self._request_due_s = now_s + next(self._request_delays_s, _REQUEST_INTERVAL_S)
            self._send_datagram(b"", now_s)
        is_refresh_due = now_s >= self._refresh_due_s
        if is_refresh_due:
            self._refresh_due_s = now_s + REFRESH_INTERVAL_S
        self._notice_count, self._checked_at_s = self._messenger.alert_notice_count, now_s
        with suppress(StorageError, MalformedPacketError):
            self._update_gateways(is_refresh_due, now_s)

    def receive_copy(self, content: bytes) -> None:
        """Merge the entry in a gateway's reply. After a `StorageError`, the next request tries again.

        A revoked coordinator has the earlier keys, so no entry but an SOS is accepted under those.
        """
        if self._replica.is_joining:  # A request follows.
            return
        copy_id, envelope = content[:NOTICE_ID_BYTES], content[NOTICE_ID_BYTES:]
        for key_index, key in enumerate(self._derive_keys()):
            if decrypted := key.decrypt_envelope(envelope):
                with suppress(StorageError, MalformedPacketError):
                    self._receive_entry(copy_id, decrypted[0], is_newest_key=key_index == 0)

    def _receive_entry(self, copy_id: bytes, body: bytes, is_newest_key: bool) -> None:
        """An end is merged only with its SOS, which another gateway may send before or after it."""
        if (notice := _parse_notice(body)) is None:
            return
        notice_id = notice.notice_id
        if notice.kind is NoticeKind.SOS and copy_id == notice_id:
            self._replica.merge_entries(list(filter(None, [self._end_bodies.get(notice_id), body])))
            self._removal_counts[notice_id] = _REMOVAL_COUNT
        elif notice.kind not in _END_KINDS or copy_id != compute_end_id(notice_id):
            return
        elif is_newest_key:
            insert_bounded(self._end_bodies, notice_id, body, ALERT_COUNT_MAX)
            if notice_id in self._removal_counts:
                self._replica.merge_entries([body])
        else:  # The next update replaces it with this log's end, under the newest key.
            with suppress(NotFoundError):
                if SosService(self._messenger).get_alert(notice_id).end:
                    self._removal_counts[notice_id] = _REMOVAL_COUNT

    def _send_end(self, notice_id: bytes, now_s: float) -> None:
        """Store the end of an SOS, because a gateway that is off now will return with its copy."""
        if end := SosService(self._messenger).get_alert(notice_id).end:
            for body in list_bodies(self._context.store, [compute_message_key(end.message_id)]):
                for key in self._derive_keys()[:1]:
                    envelope = key.encrypt_envelope(body, Label.PROMPT)
                    self._send_datagram(compute_end_id(notice_id) + envelope, now_s)

    def _evict_oldest_ends(self, free_count: int, now_s: float) -> None:
        """Keep `free_count` ends, because a full gateway could evict the copy of an active SOS instead."""
        oldest_s = self._context.clock.get_steady_s() - _END_AGE_S_MAX
        end_times_s = {}
        if len(list_ended_alert_ids(self._context.store, oldest_s)) > free_count:
            for alert in SosService(self._messenger).list_ended_alerts(_END_AGE_S_MAX):
                assert alert.end is not None
                end_times_s[get_notice(alert.message).notice_id] = get_steady_time_s(alert.end)
        evicted_ids = sorted(end_times_s, key=lambda notice_id: -end_times_s[notice_id])[free_count:]
        for notice_id in evicted_ids:
            if notice_id not in self._evicted_end_ids:
                self._send_datagram(compute_end_id(notice_id), now_s)
        self._evicted_end_ids = set(evicted_ids)

    def _update_gateways(self, is_refresh_due: bool, now_s: float) -> None:
        """Send the changes since the last call, or everything if `is_refresh_due`."""
        bodies = self._read_alert_entries()
        self._evict_oldest_ends(ALERT_COUNT_MAX - len(bodies), now_s)
        for notice_id, count in list(self._removal_counts.items()):
            if notice_id not in bodies and (is_refresh_due or count == _REMOVAL_COUNT):
                self._send_datagram(notice_id, now_s)
                self._removal_counts[notice_id] = count - 1
                if notice_id not in self._evicted_end_ids:
                    with suppress(NotFoundError):  # The log may have rejected a gateway's copy.
                        self._send_end(notice_id, now_s)
        self._removal_counts = {key: count for key, count in self._removal_counts.items() if count}
        due_ids = [key for key in reversed(bodies) if is_refresh_due or key not in self._removal_counts]
        if keys := self._derive_keys() if due_ids else []:
            for notice_id in due_ids:
                envelope = keys[0].encrypt_envelope(bodies[notice_id], Label.PROMPT)
                self._send_datagram(notice_id + envelope, now_s)
                self._removal_counts[notice_id] = _REMOVAL_COUNT

    def _read_alert_entries(self) -> dict[bytes, bytes]:
        """Return a log entry by notice id, newest first, with the acknowledged alerts last."""
        context, store, service = self._context, self._context.store, SosService(self._messenger)
        oldest_s = context.clock.get_steady_s() - ALARM_AGE_S_MAX
        bodies, alert_counts = {}, Counter[bytes]()
        for alert in sorted(service.list_active_alerts(), key=lambda alert: bool(alert.acknowledgements)):
            notice_id, sender = get_notice(alert.message).notice_id, service.get_author(alert.message)
            if get_steady_time_s(alert.message) < oldest_s:
                continue
            message_ids = [alert.message.message_id, *(copy.message_id for copy in alert.deliveries)]
            entries = list_bodies(store, list(map(compute_message_key, message_ids)))
            if any(entries) and alert_counts[sender] < _SENDER_ALERT_COUNT_MAX:
                alert_counts[sender] += 1
                bodies[notice_id] = _fit_entry(entries[0])
        return dict(islice(bodies.items(), ALERT_COUNT_MAX))

    def _derive_keys(self) -> list[MessageKey]:
        """Return the newest first, which no revoked coordinator has."""
        context, roster = self._context, self._roster
        keys = unwrap_command_keys(
            context.identity, context.short_address, roster.authority_public_key, roster.list_command_keys()
        )
        return [MessageKey(key.private_bytes_raw(), COMMAND_RECIPIENT, COMMAND_RECIPIENT) for key in keys]
