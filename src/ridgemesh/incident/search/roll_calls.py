"""A roll call: a call-out with a fixed text to everyone who is signed in. Its only answer is "present"."""

from functools import partial

from ridgemesh.core.errors import InputError
from ridgemesh.incident.search.people import ROLL_CALL_TEXT, PersonStatus, read_people
from ridgemesh.incident.search.records import get_incident_log
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    CALLOUT_PREFIX_BYTES,
    Answer,
    InboxMessage,
    Notice,
    NoticeKind,
    get_notice,
)
from ridgemesh.messaging.notices import submit_notice
from ridgemesh.messaging.store.conversations import dismiss_urgent_message
from ridgemesh.messaging.store.groups import find_own_answer

ROLL_CALL_EXPIRY_S = 3600
PRESENT_DELAY_S = 0  # The `arrival_delay_s` that encodes the answer "present".


def start_roll_call(messenger: Messenger, idempotency_key: str | None, now_s: float) -> None:
    context = messenger.context
    get_incident_log(context, "call the roll")
    people = read_people(context.store)
    addresses = (
        address for address, person in people.items() if person.status is not PersonStatus.SIGNED_OUT
    )
    if not (members := sorted(filter(None, map(context.find_member, addresses)))):
        raise InputError("nobody is signed in, so there is nobody to call")
    save_notice = partial(
        messenger.start_group_notice,
        members,
        now_s=now_s,
        expiry_s=ROLL_CALL_EXPIRY_S,
        idempotency_key=idempotency_key,
    )
    submit_notice(messenger, Notice(NoticeKind.CALLOUT, text=ROLL_CALL_TEXT), idempotency_key, save_notice)
    messenger.fanout.save_all_batches(now_s)


def answer_roll_call(messenger: Messenger, roll_call: InboxMessage, now_s: float) -> None:
    """Send the answer, unless it is pending or delivered, and end the alarm."""
    notice = get_notice(roll_call)
    if (notice.kind, notice.text) != (NoticeKind.CALLOUT, ROLL_CALL_TEXT):
        raise InputError(f"group message {notice.notice_id.hex()} is not a roll call")
    answer = Answer(notice.notice_id[:CALLOUT_PREFIX_BYTES], PRESENT_DELAY_S)
    previous = find_own_answer(messenger.store, messenger.context.identity.address, roll_call)
    if not previous or previous.content != answer or previous.status == "failed":
        messenger.send_message(roll_call.sender, answer, now_s, is_private=not roll_call.is_shared)
    dismiss_urgent_message(messenger.store, roll_call.message_id)
