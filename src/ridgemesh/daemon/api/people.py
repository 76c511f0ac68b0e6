"""The API's routes for the people who carry handhelds, and for roll calls."""

from collections.abc import Callable
from typing import Annotated, Any, TypedDict

from microdot import Request
from msgspec import Meta

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.api.shapes import parse_choice
from ridgemesh.daemon.api.validation import parse_body, parse_hexadecimal
from ridgemesh.incident.accountability import Accountability
from ridgemesh.incident.callouts import get_received_group_message, list_answers
from ridgemesh.incident.search import people, roll_calls
from ridgemesh.incident.search.field_maps import get_team_name, list_handhelds
from ridgemesh.incident.search.people import ROLL_CALL_TEXT, PersonStatus
from ridgemesh.incident.search.roll_calls import PRESENT_DELAY_S
from ridgemesh.messaging.model import PayloadType, get_notice
from ridgemesh.messaging.store.groups import find_last_sent_callout
from ridgemesh.messaging.store.notices import list_deliveries
from ridgemesh.messaging.store.payloads import list_sent_payloads
from ridgemesh.messaging.versioned.kinds import OWN_KEY, RecordKind
from ridgemesh.messaging.versioned.notices import list_records
from ridgemesh.node.names import match_team, resolve_address
from ridgemesh.node.validation import Names, Text


class _PeopleRequest(TypedDict, total=False):
    members: Names
    team: Text
    status: Text
    name: Text
    contact: Text


class _OwnStatusRequest(TypedDict):
    status: Text


class _RollCallRequest(TypedDict, total=False):
    idempotency_key: Annotated[Text, Meta(max_length=64)]


class PeopleApi:
    """Registers its routes on `server`."""

    def __init__(
        self, server: HttpServer, mailbox: Mailbox, read_accountability: Callable[[], Accountability]
    ) -> None:
        self._mailbox = mailbox
        self._context = mailbox.messenger.context
        self._read_accountability = read_accountability
        server.add_api_routes(
            ("GET", "/people", self._list_people),
            ("POST", "/people", self._change_people),
            ("GET", "/own-status", self._get_own_status),
            ("POST", "/own-status", self._report_own_status),
            ("POST", "/roll-calls", self._start_roll_call),
            ("POST", "/roll-calls/<notice_id>/answer", self._answer_roll_call),
        )

    async def _list_people(self, request: Request) -> dict[str, Any]:
        context = self._context
        accountability = self._read_accountability()
        statuses = {status.member.address: status for status in accountability.members}
        overdue_addresses = {address for address, *_ in accountability.list_overdue_people()}
        roll_call = find_last_sent_callout(context.store, ROLL_CALL_TEXT)
        copies = list_deliveries(context.store, get_notice(roll_call)) if roll_call else []
        replies = {copy.recipient: "no_answer" if copy.proven_at_s else "not_reached" for copy in copies}
        roll_call_id = get_notice(roll_call).notice_id if roll_call else b""
        for answer in list_answers(context, roll_call_id) if roll_call else ():
            replies[answer.address] = "present" if answer.arrival_delay_s == PRESENT_DELAY_S else "no_answer"
        records = [
            {
                **self._mailbox.format_peer(address),
                **{key: value for key, value in person._asdict().items() if key != "earlier_roll_call_id"},
                "team": status.member.team if status else "",
                "heard_at_s": status and status.heard_at_s,
                "is_overdue": address in overdue_addresses,
                "roll_call": None if person.earlier_roll_call_id == roll_call_id else replies.get(address),
            }
            for address, person in accountability.people.items()
            for status in [statuses.get(address)]
        ]
        records.sort(key=lambda record: str(record["call_sign"]))
        return {"people": records, "roll_call_at_s": roll_call and roll_call.created_at_s}

    async def _change_people(self, request: Request) -> dict[str, Any]:
        context, values = self._context, parse_body(request, _PeopleRequest)
        if ("team" in values) == bool(values.get("members")):
            raise InputError("a change of people requires either 'members' or 'team'")
        addresses = [resolve_address(name, context.roster) for name in values.get("members", ())]
        if "team" in values:
            handhelds, saved = list_handhelds(context), people.read_people(context.store)
            team = match_team(values["team"], map(get_team_name, handhelds))
            present = {
                address for address, person in saved.items() if person.status is not PersonStatus.SIGNED_OUT
            }
            addresses = [m.address for m in handhelds if get_team_name(m) == team and m.address in present]
            if not addresses:
                raise InputError(f"nobody of team {team!r} is signed in")
        status = _parse_status(values["status"]) if "status" in values else None
        with self._mailbox.open_submission():
            people.change_people(context, addresses, status, values.get("name"), values.get("contact"))
        records = (await self._list_people(request))["people"]
        return {"people": [record for record in records if bytes.fromhex(record["address"]) in addresses]}

    async def _get_own_status(self, request: Request) -> dict[str, Any]:
        person = people.read_people(self._context.store).get(OWN_KEY)
        messages = list_sent_payloads(self._context.store, PayloadType.RECORDS) if person else []
        reports = [m for m in messages if any(r.kind == RecordKind.PERSON for r in list_records(m.content))]
        return {
            "status": person and person.status,
            "changed_at_s": person and person.changed_at_s,
            "delivery": reports[-1].status if reports else None,
        }

    async def _report_own_status(self, request: Request) -> dict[str, Any]:
        status = _parse_status(parse_body(request, _OwnStatusRequest)["status"])
        with self._mailbox.open_submission() as now_s:
            people.report_own_status(self._mailbox.messenger, status, now_s)
        return await self._get_own_status(request)

    async def _start_roll_call(self, request: Request) -> dict[str, Any]:
        key = parse_body(request, _RollCallRequest).get("idempotency_key") if request.body else None
        with self._mailbox.open_submission() as now_s:
            roll_calls.start_roll_call(self._mailbox.messenger, key, now_s)
        return await self._list_people(request)

    async def _answer_roll_call(self, request: Request, notice_id: str) -> dict[str, Any]:
        message = get_received_group_message(self._context.store, parse_hexadecimal("notice_id", notice_id))
        with self._mailbox.open_submission() as now_s:
            roll_calls.answer_roll_call(self._mailbox.messenger, message, now_s)
        return {}


def _parse_status(text: str) -> PersonStatus:
    return PersonStatus(parse_choice("status", text, list(PersonStatus)))
