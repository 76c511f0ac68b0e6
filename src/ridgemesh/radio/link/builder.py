"""Assembly of one frame within a given size."""

from collections.abc import Collection, Iterable

from ridgemesh.radio.frame import ACK_BYTES, ACK_COUNT_MAX, ControlType, encode_acks, encode_control
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.link.queue import QueueEntry


class FrameBuilder:
    """The frame acknowledges handhelds and `relays`, or all neighbors if that is None."""

    def __init__(
        self, link: LinkLayer, room_bytes: int, next_hop: int | None, relays: Collection[int] | None
    ) -> None:
        self._link = link
        self._next_hop = next_hop
        self._acks = link.acks.list_acks(relays)
        notices = link.list_proof_notices()
        self._notices = encode_control(ControlType.PROOF_NOTICES, notices) if notices else b""
        self.room_bytes = room_bytes
        self.items = b""
        self.entries: list[QueueEntry] = []

    @property
    def feedback_bytes(self) -> int:
        """The room that `add_feedback` needs for all acknowledgements and proof notices."""
        return bool(self._acks) + ACK_BYTES * len(self._acks) + len(self._notices)

    @property
    def new_feedback_bytes(self) -> int:
        """The room for the acknowledgements that no frame has carried yet."""
        ack_count = sum(not ack.sent_count for ack in self._acks)
        return bool(ack_count) + ACK_BYTES * ack_count

    def add_item(self, item: bytes, reserved_bytes: int = 0) -> bool:
        if len(item) > self.room_bytes - reserved_bytes:
            return False
        self.items += item
        self.room_bytes -= len(item)
        return True

    def add_packets(self, entries: Iterable[QueueEntry], reserved_bytes: int) -> list[QueueEntry]:
        """Add each of `entries` that leaves `reserved_bytes` free, and return the others."""
        remaining_entries = []
        for entry in entries:
            if self.add_item(self._link.encode_entry(entry, self._next_hop), reserved_bytes):
                self._next_hop = entry.next_hop
                self.entries.append(entry)
            else:
                remaining_entries.append(entry)
        return remaining_entries

    def add_feedback(self) -> bool:
        """Add acknowledgements and proof notices, and return whether all had room."""
        if has_notices := self.add_item(self._notices, self.new_feedback_bytes):
            self._link.record_proof_notices()
        acks = self._acks[: max(min((self.room_bytes - 1) // ACK_BYTES, ACK_COUNT_MAX), 0)]
        if acks:
            self.add_item(encode_acks([ack.frame_id for ack in acks]))
        self._link.acks.record_sent(acks)
        return has_notices and len(acks) == len(self._acks)
