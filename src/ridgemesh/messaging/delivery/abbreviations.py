"""Short forms of routine texts and position reports, which omit the digits that the recipient already knows.

The recipient completes the time from its clock, and a position from the sender's newest one. The envelope's
tag covers the whole record, so a wrong completion fails authentication. The recipient then answers with
`REJECTION`, and gets the whole record. Abbreviations are never stored.
"""

import math
from collections import OrderedDict
from collections.abc import Sequence

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import InputError
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.location_codec import create_location, quantize_location
from ridgemesh.messaging.delivery.records import (
    CREATED_AT_S_MAX,
    ID_PREFIX_BYTES,
    MESSAGE_HEADER_BYTES,
    SEQUENCE_COUNT,
    EnvelopeHeader,
    FragmentStatusRecord,
    MessageRecord,
    encode_compressed_text,
    encode_record,
    parse_record,
    split_envelope_header,
)
from ridgemesh.messaging.model import Location, OutboxMessage
from ridgemesh.messaging.store.inbox_order import PROMPT_AGE_S_MAX
from ridgemesh.messaging.store.positions import find_newest_location, list_fixes_since_proof
from ridgemesh.messaging.track_report import TrackReport, is_trackable

INTERIM_HEADER = EnvelopeHeader(is_repetition=True).encode()
REJECTION = FragmentStatusRecord(bytes(ID_PREFIX_BYTES), 0, 0)
SUSPENSION_S = 3600.0  # A pair whose clocks disagree takes one more round trip in this time.

_REJECTION_INTERVAL_S = 28.0  # Below the shortest timeout, so that each retry is answered.
_TIME_COUNT = 2048
_CLOCK_LEAD_S_MAX = 600  # The rest of `_TIME_COUNT` covers a late attempt, its transit, and a slow clock.
_ACCURACY_COUNT = 67
# A text's first two bits are set. Each position is below 0xBF in its first byte, which the envelope reserves.
_TEXT_HEADER_BYTES = 3
_TEXT_HEADER_MIN = 0xC00000
# By size in bytes: the moduli of latitude and longitude, in units of 1e-5 degrees, and of altitude in meters.
_LOCATION_MODULI = {6: (1_740, 1_740, 500), 7: (13_900, 13_900, 2_000), 10: (18_000_001, 36_000_001, 10_000)}
_GLOBAL_BYTES = max(_LOCATION_MODULI)
# An interim track report is a location of this size and the trail, padded to a size that no position has.
_INTERIM_LOCATION_BYTES = 7
_GLOBAL_ORIGIN = Location(0, 0, 4_500)  # The center of the ranges of `_GLOBAL_BYTES`.
_UNPROVEN_FIX_COUNT_MAX = 8
_PEER_COUNT_MAX = 1024


def abbreviate_record(plaintext: bytes, utc_s: float, references: Sequence[Location | None]) -> bytes | None:
    """Return the shortest form of `plaintext` that expands correctly with each of `references`, if any."""
    record = parse_record(split_envelope_header(plaintext)[1])
    if not isinstance(record, MessageRecord):
        return None
    forms = []
    if isinstance(record.content, str):
        header = _TEXT_HEADER_MIN + record.sequence * _TIME_COUNT + record.created_at_s % _TIME_COUNT
        forms.append(header.to_bytes(_TEXT_HEADER_BYTES) + plaintext[MESSAGE_HEADER_BYTES:])
    elif isinstance(record.content, Location):
        for size_bytes, moduli in _LOCATION_MODULI.items():
            number, values = 0, (*quantize_location(record.content), record.created_at_s)
            for value, modulus in zip(values, (*moduli, _ACCURACY_COUNT, _TIME_COUNT), strict=True):
                number = number * modulus + value % modulus
            forms.append(number.to_bytes(size_bytes))
    if isinstance(record.content, TrackReport):
        forms = [form + record.content.trail for form in forms if len(form) == _INTERIM_LOCATION_BYTES]
        forms = [form + bytes(len(form) in _LOCATION_MODULI) for form in forms]
    for form in forms:
        if all(expand_record(form, utc_s, reference) == plaintext for reference in references or [None]):
            return form
    return None


def expand_record(abbreviation: bytes, utc_s: float, reference: Location | None) -> bytes | None:
    """Return the record that `abbreviation` stands for at `utc_s` and near `reference`, or None."""
    earliest_s = min(max(round(utc_s) + _CLOCK_LEAD_S_MAX - _TIME_COUNT, 0), CREATED_AT_S_MAX - _TIME_COUNT)
    header = int.from_bytes(abbreviation[:_TEXT_HEADER_BYTES])
    if header >= _TEXT_HEADER_MIN:
        created_at_s = _restore_value(header, _TIME_COUNT, earliest_s)
        sequence = header // _TIME_COUNT % SEQUENCE_COUNT
        return encode_compressed_text(created_at_s, sequence, abbreviation[_TEXT_HEADER_BYTES:])
    trail = None
    if len(abbreviation) not in _LOCATION_MODULI and len(abbreviation) > _INTERIM_LOCATION_BYTES:
        abbreviation, trail = abbreviation[:_INTERIM_LOCATION_BYTES], abbreviation[_INTERIM_LOCATION_BYTES:]
    moduli = _LOCATION_MODULI.get(len(abbreviation))
    origin = _GLOBAL_ORIGIN if len(abbreviation) == _GLOBAL_BYTES else reference
    if moduli is None or origin is None:
        return None
    number, time_digit = divmod(int.from_bytes(abbreviation), _TIME_COUNT)
    number, accuracy_m = divmod(number, _ACCURACY_COUNT)
    values = [accuracy_m]
    for modulus, center in reversed(list(zip(moduli, quantize_location(origin), strict=False))):
        number, digit = divmod(number, modulus)
        values.insert(0, _restore_value(digit, modulus, center - modulus // 2))
    try:
        location = create_location(values)
    except InputError:
        return None
    record = MessageRecord(_restore_value(time_digit, _TIME_COUNT, earliest_s), 0, False, location)
    if trail is None:
        return encode_record(record)
    if not is_trackable(location):
        return None
    report = TrackReport(location.lat, location.lon, location.altitude_m, accuracy_m, trail.rstrip(b"\0"))
    return INTERIM_HEADER + encode_record(record._replace(content=report))


def _restore_value(residue: int, modulus: int, minimum: int) -> int:
    return minimum + (residue - minimum) % modulus


def _start_interval(times_s: OrderedDict[bytes, float], peer: bytes, duration_s: float, now_s: float) -> bool:
    """Return False, and change nothing, if the previous interval of `peer` has not ended."""
    if now_s < times_s.get(peer, -math.inf) + duration_s:
        return False
    insert_bounded(times_s, peer, now_s, _PEER_COUNT_MAX)
    return True


class Abbreviator:
    """Supplies the clock and the reference positions, at both ends."""

    def __init__(self, context: MessagingContext) -> None:
        self._context = context
        self._suspension_times_s: OrderedDict[bytes, float] = OrderedDict()  # By recipient.
        self._rejection_times_s: OrderedDict[bytes, float] = OrderedDict()  # By sender.

    def acquire_rejection(self, sender: bytes, now_s: float) -> bool:
        """Return whether an envelope from `sender` that failed authentication is answered."""
        return _start_interval(self._rejection_times_s, sender, _REJECTION_INTERVAL_S, now_s)

    def suspend_abbreviations(self, recipient: bytes, now_s: float) -> bool:
        """Return False if they are already suspended."""
        return _start_interval(self._suspension_times_s, recipient, SUSPENSION_S, now_s)

    def _is_suspended(self, recipient: bytes, now_s: float) -> bool:
        return now_s < self._suspension_times_s.get(recipient, -math.inf) + SUSPENSION_S

    def abbreviate_interim_report(self, recipient: bytes, plaintext: bytes, now_s: float) -> bytes | None:
        """Any interim report since the last proof may be the reference. Each was near the proven fix too."""
        references = list_fixes_since_proof(self._context.store, recipient, _UNPROVEN_FIX_COUNT_MAX)
        if not references or self._is_suspended(recipient, now_s):
            return None
        return abbreviate_record(plaintext, self._context.get_utc_s(), references)

    def abbreviate_record(self, message: OutboxMessage, plaintext: bytes, now_s: float) -> bytes | None:
        if self._is_suspended(message.recipient, now_s):
            return None
        store, utc_s = self._context.store, self._context.get_utc_s()
        # Old messages are sent whole, so after a rejection they would overtake the newest position.
        if store.has_pending_message(message.recipient, written_before_s=utc_s - PROMPT_AGE_S_MAX):
            return None
        references = []
        if isinstance(message.content, Location):
            references = list_fixes_since_proof(store, message.recipient, _UNPROVEN_FIX_COUNT_MAX)
        return abbreviate_record(plaintext, utc_s, references)

    def expand_record(self, sender: bytes, abbreviation: bytes) -> bytes | None:
        reference = find_newest_location(self._context.store, sender)
        return expand_record(abbreviation, self._context.get_utc_s(), reference)
