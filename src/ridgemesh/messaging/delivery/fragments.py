"""The attempts that carry one member message, and the reassembly of long messages."""

from collections import Counter
from dataclasses import dataclass, field

from ridgemesh.crypto.envelope import TAG_BYTES
from ridgemesh.messaging.delivery.records import (
    ENVELOPE_BYTES_MAX,
    FRAGMENT_DATA_BYTES,
    ROUND_COUNT,
    FragmentRecord,
    FragmentStatusRecord,
    QueryRecord,
    encode_record,
    set_variant,
)

FRAGMENT_WINDOW = 4
REASSEMBLY_COUNT_PER_SENDER_MAX = 8

# A query costs an extra round trip if the message was lost and not its proof. It replaces the first
# retries of a long envelope only, and later retries of any envelope that is three times its size.
_QUERY_ENVELOPE_BYTES_MIN = 96
_LATE_QUERY_ENVELOPE_BYTES_MIN = 45
_LATE_QUERY_ATTEMPT_COUNT = 4


class AttemptPlanner:
    """Chooses the records of each attempt: the whole message, a window of fragments, or a query."""

    def __init__(self, id_prefix: bytes, plaintext: bytes, is_emergency: bool, round_number: int) -> None:
        self._id_prefix = id_prefix
        self.plaintext = plaintext
        self._is_emergency = is_emergency
        self._round_number = round_number
        self._envelope_bytes = TAG_BYTES + len(plaintext)
        is_fragmented = self._envelope_bytes > ENVELOPE_BYTES_MAX
        self._fragment_count = -(-len(plaintext) // FRAGMENT_DATA_BYTES) if is_fragmented else 0
        self._send_counts: Counter[int] = Counter()
        self._received_mask = 0
        self._unanswered_count = 0

    def create_records(self, requests_ed25519: bool) -> list[bytes]:
        """With `requests_ed25519`, a routine message asks for that proof if it is a duplicate."""
        self._round_number = (self._round_number + 1) % ROUND_COUNT
        is_query = self._is_query_cheaper()
        self._unanswered_count += 1
        if is_query:
            return [encode_record(QueryRecord(self._id_prefix, self._round_number))]
        if self._fragment_count:
            return self._create_fragments()
        return [set_variant(self.plaintext, self._round_number if self._is_emergency else requests_ed25519)]

    def is_status_current(self, status: FragmentStatusRecord) -> bool:
        """Return whether `status` answers an unanswered attempt: a round trip can outlast several."""
        return (self._round_number - status.round_number) % ROUND_COUNT < self._unanswered_count

    def apply_status(self, status: FragmentStatusRecord) -> bool:
        """Replace the known mask, as a recipient that restarts loses fragments. Return whether it grew."""
        received_mask = status.received_mask % (1 << self._fragment_count)
        has_progressed = received_mask.bit_count() > self._received_mask.bit_count()
        self._received_mask, self._unanswered_count = received_mask, 0
        return has_progressed

    def _is_query_cheaper(self) -> bool:
        if not self._unanswered_count or (self._is_emergency and not self._fragment_count):
            return False
        is_late = self._unanswered_count >= _LATE_QUERY_ATTEMPT_COUNT
        return self._envelope_bytes >= (
            _LATE_QUERY_ENVELOPE_BYTES_MIN if is_late else _QUERY_ENVELOPE_BYTES_MIN
        )

    def _create_fragments(self) -> list[bytes]:
        count = self._fragment_count
        missing_indexes = [index for index in range(count) if not self._received_mask >> index & 1] or [0]
        # Unsent fragments go first, because one that is reported missing may still be in transit.
        indexes = sorted(missing_indexes, key=self._send_counts.__getitem__)[:FRAGMENT_WINDOW]
        self._send_counts.update(indexes)
        records = []
        for index in indexes:
            data = self.plaintext[index * FRAGMENT_DATA_BYTES : (index + 1) * FRAGMENT_DATA_BYTES]
            fragment = FragmentRecord(
                self._id_prefix, self._round_number, index == indexes[-1], index, count, data
            )
            records.append(encode_record(fragment))
        return records


@dataclass(slots=True)
class Reassembly:
    fragment_count: int
    fragments: dict[int, bytes] = field(default_factory=dict)

    @property
    def received_mask(self) -> int:
        return sum(1 << index for index in self.fragments)

    def join_fragments(self) -> bytes | None:
        """Return the encoded message, or None while a fragment is missing."""
        if len(self.fragments) < self.fragment_count:
            return None
        return b"".join(self.fragments[index] for index in range(self.fragment_count))


class ReassemblyTable:
    """Incomplete messages by sender and id prefix, in memory. The least recently extended one is evicted."""

    def __init__(self, count_max: int) -> None:
        self._count_max = count_max
        self._reassemblies: dict[tuple[int, bytes], Reassembly] = {}

    def add_fragment(self, sender: int, fragment: FragmentRecord) -> None:
        reassembly = self._reassemblies.pop((sender, fragment.id_prefix), None)
        if reassembly is None or reassembly.fragment_count != fragment.fragment_count:
            reassembly = Reassembly(fragment.fragment_count)
            sender_keys = [key for key in self._reassemblies if key[0] == sender]
            if len(sender_keys) >= REASSEMBLY_COUNT_PER_SENDER_MAX:
                del self._reassemblies[sender_keys[0]]
            elif len(self._reassemblies) >= self._count_max:
                del self._reassemblies[next(iter(self._reassemblies))]
        reassembly.fragments[fragment.fragment_index] = fragment.data
        self._reassemblies[sender, fragment.id_prefix] = reassembly

    def get_reassembly(self, sender: int, id_prefix: bytes) -> Reassembly | None:
        return self._reassemblies.get((sender, id_prefix))

    def remove_reassembly(self, sender: int, id_prefix: bytes) -> None:
        self._reassemblies.pop((sender, id_prefix), None)
