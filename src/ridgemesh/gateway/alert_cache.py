"""Coordinators' encrypted copies of SOS alerts, for a coordinator that starts with an empty log and no peer.

They never reach the radio. `incident/alert_backup.py` is the other end.
"""

import struct
from typing import NamedTuple

from ridgemesh.backbone.member_channel import MemberChannel, MessageType
from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.gateway.forwarding.aggregation import FIRST_ID_BYTES_MAX
from ridgemesh.gateway.whitelist.handheld_cache import ATTRIBUTE_BYTES_MAX
from ridgemesh.gateway.whitelist.hash_table import HashTable

ALERT_BYTES_MAX = 6000  # About 45 alerts with a position and no text.
COPY_LIFETIME_S = 6 * 3600  # It bounds the false alarm after a lost removal.

_TRAILER = struct.Struct(">Hd")  # size of the content, expiry


class _Copy(NamedTuple):
    content: bytes  # The notice id, then ciphertext.
    expires_at_s: float


class AlertCache:
    """Borrows the unused rows of `table` below the `FirstIdCache`, and evicts the oldest copy.

    Records are read from the end, because new addresses overwrite the start. A row that the table gives
    back is zeroed: that ends the list, and a partly zeroed copy fails the coordinator's authentication.
    """

    def __init__(self, table: HashTable, channel: MemberChannel) -> None:
        self._table = table
        self._channel = channel

    def receive_message(self, coordinator: int, content: bytes, now_s: float) -> None:
        """An empty `content` requests all copies. A notice id alone removes one, and more bytes store one."""
        copies = self._load_copies(now_s)
        if not content:
            for copy in copies:
                self._channel.send_message(coordinator, MessageType.ALERT_COPY, copy.content, now_s)
            return
        new_copies = [_Copy(content, now_s + COPY_LIFETIME_S)] if len(content) > NOTICE_ID_BYTES else []
        notice_id = content[:NOTICE_ID_BYTES]
        self._store_copies([copy for copy in copies if not copy.content.startswith(notice_id)] + new_copies)

    def _load_copies(self, now_s: float) -> list[_Copy]:
        """Return the unexpired copies, oldest first."""
        rows, (start, end), copies = self._table.rows, self._get_bounds(), []
        while (end := end - _TRAILER.size) >= start:
            size_bytes, expires_at_s = _TRAILER.unpack_from(rows, end)
            if size_bytes == 0 or end - size_bytes < start:
                break
            if now_s < expires_at_s:
                copies.append(_Copy(bytes(rows[end - size_bytes : end]), expires_at_s))
            end -= size_bytes
        return copies[::-1]

    def _store_copies(self, copies: list[_Copy]) -> None:
        start, end = self._get_bounds()
        data = b"".join(content + _TRAILER.pack(len(content), expiry_s) for content, expiry_s in copies)
        self._table.rows[start:end] = (bytes(end - start) + data)[len(data) :]

    def _get_bounds(self) -> tuple[int, int]:
        used_bytes = self._table.end_offset
        end = max(used_bytes, len(self._table.rows) - ATTRIBUTE_BYTES_MAX - FIRST_ID_BYTES_MAX)
        return max(used_bytes, end - ALERT_BYTES_MAX), end
