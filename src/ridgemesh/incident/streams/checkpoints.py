"""Checkpoints: the log entries that define the current state, sealed and stored at two gateways.

Views do not depend on the order of entries, so a coordinator merges a checkpoint like any other entries, and
has the current state before the history. Only the newest parts of each store are merged first, because they
may end an SOS in the checkpoint. A coordinator reads the newest checkpoint before it writes the next.
"""

import math
from dataclasses import dataclass

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.gateway.log_store.messages import (
    CHUNK_BYTES_MAX,
    CheckpointChunk,
    CheckpointLabel,
    CheckpointProgress,
    ReadCheckpoint,
)
from ridgemesh.gateway.peers.owners import compute_rank
from ridgemesh.incident.log import IncidentLog
from ridgemesh.incident.log_entries import HISTORY_TYPES, compute_message_key, list_outcome_keys
from ridgemesh.incident.streams.links import SendMessage, create_request_id
from ridgemesh.incident.streams.sealing import CHECKPOINT_BYTES_MAX, OutdatedRosterError, Sealer
from ridgemesh.incident.streams.store_reader import Store, StoreReader
from ridgemesh.incident.streams.store_writer import COPY_COUNT
from ridgemesh.incident.streams.stream_log import StreamLog
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.store import current_state, log_rows
from ridgemesh.messaging.store.sos import count_alert_ends

# A checkpoint is due after `_GROWTH_ENTRY_COUNT_MIN` entries, and one entry per `_BYTES_PER_GROWTH_ENTRY` of
# its size. Checkpoints then add at most twice that many bytes per entry.
_GROWTH_ENTRY_COUNT_MIN, _BYTES_PER_GROWTH_ENTRY = 256, 32
_WRITE_WINDOW_BYTES_MAX = 8192
_MERGED_ENTRY_COUNT_MAX = 250  # Per iteration of the event loop.
_TIMEOUT_COUNT_MAX = 3


@dataclass(slots=True)
class _Transfer:
    label: CheckpointLabel
    data: bytes  # For a write, the whole checkpoint. For a read, the bytes received so far.
    is_write: bool
    offset: int = 0
    request_id: int = 0
    deadline_s: float = -math.inf
    failure_count: int = 0


class Checkpoints:
    """Any method may raise `StorageError`."""

    def __init__(
        self,
        context: MessagingContext,
        log: IncidentLog,
        streams: StreamLog,
        sealer: Sealer,
        reader: StoreReader,
        send_message: SendMessage,
    ) -> None:
        self._context, self._log, self._streams = context, log, streams
        self._sealer, self._reader, self._send_message = sealer, reader, send_message
        self._transfers: dict[int, _Transfer] = {}  # By gateway.
        self._known_ids = {0}  # The checkpoints read or written since the boot.
        self._rejected_labels: set[tuple[int, CheckpointLabel]] = set()  # (gateway, label)
        self._unmerged_bodies: list[tuple[bytes, bytes]] = []  # (checkpoint author, body)
        self._merge_due_s = math.inf
        self._state_row_ids: list[int] = []  # The rows whose type is not in `HISTORY_TYPES`.
        self._scanned_row_id = 0
        self._loss_count = 0  # `reader.loss_count` at the last checkpoint.
        self._alert_end_count = 0  # `count_alert_ends` at the last checkpoint.

    @property
    def timer_s(self) -> float:
        merge_due_s = math.inf if self._reader.is_gathering else self._merge_due_s
        return min([merge_due_s, *(transfer.deadline_s for transfer in self._transfers.values())])

    @property
    def is_reading(self) -> bool:
        return bool(self._unmerged_bodies) or any(not t.is_write for t in self._transfers.values())

    def read_newest(self, entry_count_min: int) -> bool:
        """Read the newest checkpoint, if it is unknown and its log had over `entry_count_min` entries."""
        labels = self._list_labels()
        label = max(labels.values(), default=CheckpointLabel())
        if label.checkpoint_id in self._known_ids or label.entry_count <= entry_count_min:
            return False
        if not any(transfer.label == label for transfer in self._transfers.values()):
            holders = (gateway for gateway in labels if labels[gateway] == label)
            gateway = min(holders, key=lambda holder: self._reader.stores[holder].link.round_trip_s)
            self._transfers = {gateway: _Transfer(label, b"", False)}
        return True

    def write_if_due(self) -> None:
        """Write a checkpoint if one is due. Call it periodically on one synchronized coordinator."""
        labels, entry_count = self._list_labels(), self._log.read_head().row_id
        newest = max(labels.values(), default=CheckpointLabel())
        growth_count = max(_GROWTH_ENTRY_COUNT_MIN, newest.size_bytes // _BYTES_PER_GROWTH_ENTRY)
        copy_count = list(labels.values()).count(newest) if newest.checkpoint_id else 0
        alert_end_count = count_alert_ends(self._context.store)
        is_due = entry_count and (
            abs(entry_count - newest.entry_count) >= growth_count
            or copy_count < min(COPY_COUNT, len(labels))
            or self._loss_count != self._reader.loss_count  # The lost records may have been state.
            # A reader would show the SOS as open until it has found its end in the history.
            or (alert_end_count != self._alert_end_count and entry_count != newest.entry_count)
        )
        if not (is_due and labels and self._sealer.has_key) or self._transfers or self.read_newest(-1):
            return
        summaries = {
            g: store.summary for g, store in self._reader.stores.items() if g in labels and store.summary
        }
        gateways = sorted(labels, key=compute_rank)[:COPY_COUNT]
        size_bytes_max = min(summaries[gateway].checkpoint_bytes_max for gateway in gateways)
        checkpoint_id = ((newest.checkpoint_id >> 16) + 1) << 16 | self._context.short_address
        data = self._sealer.seal_checkpoint(
            checkpoint_id, self._list_current_bodies(size_bytes_max * 9 // 10)
        )
        self._known_ids.add(checkpoint_id)
        self._loss_count, self._alert_end_count = self._reader.loss_count, alert_end_count
        label = CheckpointLabel(checkpoint_id, entry_count, len(data))
        self._transfers = {gateway: _Transfer(label, data, True) for gateway in gateways}

    def receive_response(
        self, gateway: int, response: CheckpointChunk | CheckpointProgress, now_s: float
    ) -> None:
        transfer = self._transfers.get(gateway)
        if transfer is None or transfer.request_id != response.request_id:
            return
        offset = transfer.offset
        if isinstance(response, CheckpointProgress):
            transfer.offset = response.size_bytes
        elif response.label != transfer.label:  # The gateway has a newer checkpoint.
            transfer.label = self._check_label(gateway, response.label)
            transfer.data = b""
            transfer.offset = 0
        else:
            transfer.data += response.data
            transfer.offset = len(transfer.data)
        self._reader.stores[gateway].link.record_response(
            response.request_id, transfer.offset - offset, now_s
        )
        transfer.failure_count += transfer.offset <= offset
        transfer.request_id, transfer.deadline_s = 0, now_s
        if transfer.offset >= transfer.label.size_bytes:
            del self._transfers[gateway]
            self._reader.request_poll(gateway, now_s)
            if not transfer.is_write:
                self._open_checkpoint(gateway, transfer, now_s)

    def handle_timer(self, now_s: float) -> None:
        for gateway, transfer in list(self._transfers.items()):
            if now_s < transfer.deadline_s:
                continue
            store = self._reader.stores.get(gateway)
            if store and transfer.request_id:
                transfer.failure_count += 1
                store.link.record_timeout()
                self._reader.request_poll(gateway, now_s)
            if store and transfer.failure_count < _TIMEOUT_COUNT_MAX:
                self._send_window(gateway, store, transfer, now_s)
            else:
                del self._transfers[gateway]
        if now_s >= self._merge_due_s and not self._reader.is_gathering:
            self._merge_due_s = now_s + 1  # The retry time if the merge raises.
            self._streams.merge_entries([], self._unmerged_bodies[:_MERGED_ENTRY_COUNT_MAX])
            del self._unmerged_bodies[:_MERGED_ENTRY_COUNT_MAX]
            self._merge_due_s = now_s + 1e-3 if self._unmerged_bodies else math.inf

    def _list_labels(self) -> dict[int, CheckpointLabel]:
        stores = self._reader.stores.items()
        return {
            gateway: self._check_label(gateway, store.summary.checkpoint)
            for gateway, store in stores
            if store.summary and store.is_responsive and store.summary.checkpoint_bytes_max
        }

    def _check_label(self, gateway: int, label: CheckpointLabel) -> CheckpointLabel:
        """Return `label`, or the empty label if the checkpoint is damaged or forged and must be replaced."""
        is_rejected = label.size_bytes > CHECKPOINT_BYTES_MAX or (gateway, label) in self._rejected_labels
        return CheckpointLabel() if is_rejected else label

    def _open_checkpoint(self, gateway: int, transfer: _Transfer, now_s: float) -> None:
        try:
            bodies = self._sealer.open_checkpoint(transfer.label.checkpoint_id, transfer.data)
            self._unmerged_bodies += ((transfer.data[:ADDRESS_BYTES], body) for body in bodies)
            self._merge_due_s = now_s
        except OutdatedRosterError:
            return
        except MalformedPacketError:
            self._reader.rejected_record_count += 1
            self._rejected_labels.add((gateway, transfer.label))
            self.read_newest(-1)
        else:
            self._known_ids.add(transfer.label.checkpoint_id)

    def _send_window(self, gateway: int, store: Store, transfer: _Transfer, now_s: float) -> None:
        transfer.request_id = request_id = create_request_id(now_s)
        transfer.deadline_s = now_s + store.link.get_timeout_s(self._reader.initial_timeout_s)
        if not transfer.is_write:
            self._send_message(
                gateway, ReadCheckpoint(request_id, transfer.offset, store.link.window_bytes), now_s
            )
            return
        end = min(transfer.offset + min(store.link.window_bytes, _WRITE_WINDOW_BYTES_MAX), len(transfer.data))
        offsets = range(transfer.offset, end, CHUNK_BYTES_MAX)
        for offset in offsets:
            data = transfer.data[offset : offset + CHUNK_BYTES_MAX]
            chunk = CheckpointChunk(request_id * (offset == offsets[-1]), transfer.label, offset, data)
            self._send_message(gateway, chunk, now_s)

    def _list_current_bodies(self, size_bytes_max: int) -> list[bytes]:
        """Return a checkpoint's bodies. A message is included only with its outcomes and its whole group."""
        store = self._context.store
        self._state_row_ids += current_state.list_rows_of_other_kinds(
            store, self._scanned_row_id, HISTORY_TYPES
        )
        self._scanned_row_id = self._log.read_head().row_id
        bodies = [
            row.body
            for row_id in self._state_row_ids
            for row in log_rows.list_rows(store, row_id - 1, row_id)
        ]
        size_bytes = sum(map(len, bodies))
        for message_ids in current_state.iterate_current_message_ids(store):
            keys = [key for m in message_ids for key in (compute_message_key(m), *list_outcome_keys(m))]
            group = [row.body for row in sorted(log_rows.find_rows(store, keys)) if row.body]
            size_bytes += sum(len(body) + 3 for body in group)
            if size_bytes > size_bytes_max:
                break
            bodies += group
        return bodies
