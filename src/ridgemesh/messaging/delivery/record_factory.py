"""New message records, with order keys that never decrease, whatever the wall clock does.

A key normally consists of the record's creation time and sequence, and then takes no bytes. While the clock
is behind an earlier message, the key continues from that message and is sent explicitly.
"""

from dataclasses import replace

from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.records import (
    CREATED_AT_S_MAX,
    SEQUENCE_COUNT,
    MessageRecord,
    encode_short_location,
    parse_message_record,
)
from ridgemesh.messaging.model import (
    FIX_AGE_S_MAX,
    Content,
    Location,
    Notice,
    NoticeKind,
    OutboxMessage,
    get_notice,
    is_position_report,
)
from ridgemesh.messaging.store.inbox_order import PROMPT_AGE_S_MAX
from ridgemesh.messaging.store.messages import DAMAGED_DETAILS_PREFIX, DAMAGED_TEXT_PREFIX
from ridgemesh.messaging.store.positions import find_last_outbox_fix

_CURRENT_FIX_AGE_S_MAX = 2.0


class RecordFactory:
    def __init__(self, context: MessagingContext) -> None:
        self._context = context
        self._last_key = context.store.get_last_order_key("order_key")
        self._last_fix_key = context.store.get_last_order_key("fix_order_key")
        self._last_fix: Location | None = None
        self._has_drawn_key = False

    def create_record(self, content: Content, is_emergency: bool) -> MessageRecord:
        """Return a new text, notice or point of interest."""
        has_fix = isinstance(content, Notice) and content.location  # It is dated by the record's time.
        context = self._context
        created_at_s = _round_time_s(context.clock.estimate_utc_s() if has_fix else context.get_utc_s())
        record = MessageRecord(created_at_s, 0, is_emergency, content, is_point=isinstance(content, Location))
        if self._context.incident_log:  # The record also follows those of other coordinators.
            self.reload_keys()
        key = self._draw_key(max(created_at_s, self._last_key // SEQUENCE_COUNT + 1))
        # The first key is always random, so that a sender that was restored from a backup repeats no id.
        if self._has_drawn_key and key // SEQUENCE_COUNT > created_at_s:
            key = self._last_key + 1
        self._last_key, self._has_drawn_key = key, True
        if isinstance(content, Notice) and content.location:
            implied_key = record.get_fix_order_key()
            assert implied_key is not None
            fix_key = self._assign_fix_key(implied_key, content.location, content.fix_age_s)
            record = record._replace(fix_order_key=None if fix_key == implied_key else fix_key)
        return _set_order_key(record, key)

    def create_position_report(
        self, location: Location, is_emergency: bool, fix_time_s: float | None, age_s: float | None
    ) -> MessageRecord:
        """Return a new report of this device's position. Without `age_s`, the wall clock gives the age.

        The short form has no sequence. If a restored sender repeats a position with the same time in that
        form, it is the report that the recipient already has.
        """
        time_s = fix_time_s or self._context.get_utc_s()
        record = MessageRecord(_round_time_s(time_s), 0, is_emergency, location)
        is_short = encode_short_location(record, location) is not None
        key = record.get_order_key() if is_short else self._draw_key(record.created_at_s)
        age_s = self._context.get_utc_s() - time_s if age_s is None else age_s
        return _set_order_key(record, self._assign_fix_key(key, location, age_s))

    def repeat_record(self, message: OutboxMessage) -> MessageRecord:
        """Return a record with a new id, but with the time and the keys of `message`."""
        log = self._context.incident_log
        if log and message.author and message.order_key is None:  # Schema 3 left it in the log.
            message = replace(
                message,
                order_key=parse_message_record(log.find_plaintext(message.message_id)).get_order_key(),
            )
        record = _create_stored_record(message)
        return record._replace(
            sequence=self._context.random.randrange(SEQUENCE_COUNT),
            order_key=record.get_order_key() if message.order_key is None else message.order_key,
            fix_order_key=message.fix_order_key,
        )

    def restore_record(self, message: OutboxMessage) -> MessageRecord:
        """Return the record with which `message` was written."""
        record = _create_stored_record(message)
        if is_position_report(message):
            return record if message.fix_order_key is None else _set_order_key(record, message.fix_order_key)
        record = record._replace(is_point=isinstance(message.content, Location))
        if message.fix_order_key != record.get_fix_order_key():
            record = record._replace(fix_order_key=message.fix_order_key)
        return record if message.order_key is None else _set_order_key(record, message.order_key)

    def reserve_keys(self, record: MessageRecord) -> None:
        """Make later keys exceed those of `record`, whose sequence may have been advanced for a new id."""
        self._last_fix_key = max(self._last_fix_key, record.get_fix_order_key() or -1)

    def reload_keys(self) -> None:
        store = self._context.store
        self._last_key = max(self._last_key, store.get_last_order_key("order_key"))
        self._last_fix_key = max(self._last_fix_key, store.get_last_order_key("fix_order_key"))

    def is_prompt(self, message: OutboxMessage) -> bool:
        """Return whether neither its age nor a later fix shows `message` to be old."""
        age_s = self._context.clock.estimate_age_s(message.created_at_s, message.clock_offset_s)
        fix_key = self._last_fix_key if message.fix_order_key is None else message.fix_order_key
        lag_s = (self._last_fix_key - fix_key) / SEQUENCE_COUNT
        return max(age_s + max(0, message.created_at_s - message.written_at_s), lag_s) <= PROMPT_AGE_S_MAX

    def _draw_key(self, time_s: int) -> int:
        return time_s * SEQUENCE_COUNT + self._context.random.randrange(SEQUENCE_COUNT)

    def _assign_fix_key(self, key: int, location: Location, age_s: float) -> int:
        """Return the key of a fix, which its copies for several recipients share.

        Ages decide whether it is the newest, because either fix's time may be from a wrong clock.
        """
        is_dated = _CURRENT_FIX_AGE_S_MAX < age_s != FIX_AGE_S_MAX
        if is_dated and (last_fix := find_last_outbox_fix(self._context.store)):
            elapsed_s = self._context.clock.estimate_age_s(last_fix.created_at_s, last_fix.clock_offset_s)
            lag_s = age_s - elapsed_s - last_fix.fix_age_s % FIX_AGE_S_MAX  # An unknown age adds nothing.
            if lag_s > _CURRENT_FIX_AGE_S_MAX:
                last_key = self._context.store.get_last_order_key("fix_order_key")
                return key if key < last_key else max(0, last_key - round(lag_s) * SEQUENCE_COUNT)
        if (key, location) != (self._last_fix_key, self._last_fix):
            self._last_fix_key, self._last_fix = max(key, self._last_fix_key + 1), location
        return self._last_fix_key


def _create_stored_record(message: OutboxMessage) -> MessageRecord:
    """An SOS that a recovery has marked is repeated without its text, so that it matches an intact copy."""
    content = message.content
    is_sos = isinstance(content, Notice) and content.kind is NoticeKind.SOS
    if is_sos and get_notice(message).text.startswith((DAMAGED_TEXT_PREFIX, DAMAGED_DETAILS_PREFIX)):
        content = replace(get_notice(message), text="")
    return MessageRecord(_round_time_s(message.written_at_s), 0, message.is_emergency, content)


def _round_time_s(time_s: float) -> int:
    return min(max(round(time_s), 0), CREATED_AT_S_MAX)


def _set_order_key(record: MessageRecord, key: int) -> MessageRecord:
    time_s, sequence = divmod(key, SEQUENCE_COUNT)
    return record._replace(sequence=sequence, order_key=None if time_s == record.created_at_s else key)
