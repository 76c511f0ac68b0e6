"""Long texts as numbered LXMF messages. Other clients show each part; ridgemesh endpoints join them."""

import struct
from collections import OrderedDict
from random import Random
from typing import NamedTuple

from ridgemesh.backbone import lxmf
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.crypto.identity import Identity

# The recipient's stamp cost may be unknown at submission, so every message reserves a stamp's bytes.
SINGLE_TEXT_BYTES_MAX = lxmf.OPPORTUNISTIC_CONTENT_BYTES_MAX - lxmf.STAMP_OVERHEAD_BYTES

_FIELD_CUSTOM_META = 0xFD
_FORMAT_TAG = b"rm\1"
_HEADER = struct.Struct(">3s8sBB")  # format tag, group id, index, part count
_FIELD_BYTES = 4 + _HEADER.size
_PART_TEXT_BYTES_MAX = SINGLE_TEXT_BYTES_MAX - _FIELD_BYTES - len("(10/20) ")
_WORD_BYTES_MAX = 24  # A part ends at a space if one is within this distance of the size limit.
_PART_COUNT_MAX = 32
_TIMESTAMP_STEP_S = 0.001  # Clients sort by timestamp.


class Part(NamedTuple):
    group_id: bytes
    part_index: int
    part_count: int
    text: bytes

    @property
    def is_last(self) -> bool:
        return self.part_index == self.part_count - 1


def create_text_messages(
    identity: Identity, recipient: bytes, text: str, utc_s: float, random: Random
) -> list[lxmf.LxmfMessage]:
    """Return the messages that carry `text`. The last has the timestamp `utc_s` and identifies the whole."""
    data = text.encode()
    if len(data) <= SINGLE_TEXT_BYTES_MAX:
        return [lxmf.create_message(identity, recipient, utc_s, data)]
    chunks, group_id = _split_text(data), random.randbytes(8)
    return [
        lxmf.create_message(
            identity,
            recipient,
            utc_s - (len(chunks) - 1 - index) * _TIMESTAMP_STEP_S,
            _format_label(index, len(chunks)) + chunk,
            fields={_FIELD_CUSTOM_META: _HEADER.pack(_FORMAT_TAG, group_id, index, len(chunks))},
        )
        for index, chunk in enumerate(chunks)
    ]


def parse_part(message: lxmf.LxmfMessage) -> Part | None:
    """Return the part in `message`, or None if it is a message of its own."""
    header = message.fields.get(_FIELD_CUSTOM_META)
    if not isinstance(header, bytes) or len(header) != _HEADER.size:
        return None
    format_tag, group_id, index, part_count = _HEADER.unpack(header)
    if format_tag != _FORMAT_TAG or not index < part_count <= _PART_COUNT_MAX:
        return None
    return Part(group_id, index, part_count, message.content.removeprefix(_format_label(index, part_count)))


class PartAssembler:
    """Holds the verified parts of the latest `group_count_max` texts in memory."""

    def __init__(self, group_count_max: int) -> None:
        self._group_count_max = group_count_max
        self._groups: OrderedDict[tuple[bytes, bytes, int], dict[int, bytes]] = OrderedDict()

    def add_part(self, source: bytes, part: Part) -> str | None:
        """Return the whole text if `part` is the last one and no other is missing."""
        key = source, part.group_id, part.part_count
        texts = self._groups.get(key, {}) | {part.part_index: part.text}
        insert_bounded(self._groups, key, texts, self._group_count_max)
        if not part.is_last or len(texts) < part.part_count:
            return None
        return b"".join(texts[index] for index in range(part.part_count)).decode(errors="replace")


def _format_label(index: int, part_count: int) -> bytes:
    return b"(%d/%d) " % (index + 1, part_count)


def _split_text(data: bytes) -> list[bytes]:
    chunks = []
    while len(data) > _PART_TEXT_BYTES_MAX:
        chunk = data[:_PART_TEXT_BYTES_MAX].decode(errors="ignore").encode()  # Whole characters only.
        end = chunk.rfind(b" ", -_WORD_BYTES_MAX) + 1 or len(chunk)
        chunks.append(data[:end])
        data = data[end:]
    return [*chunks, data]
