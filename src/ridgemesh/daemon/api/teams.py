"""The API's routes for members and teams."""

from typing import Any

from microdot import Request

from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.api.request_schema import DisbandRequest
from ridgemesh.daemon.api.tracks import find_search_start_s
from ridgemesh.daemon.api.validation import parse_body
from ridgemesh.daemon.field_schema import TeamRequest
from ridgemesh.daemon.incident_schema import ConcurrentAssignment, MemberRecord, TeamRecord
from ridgemesh.incident.accountability import Accountability, MemberStatus
from ridgemesh.incident.assignments import (
    list_assigned_members,
    list_other_assigned_members,
    read_assignment,
    read_team,
    read_team_names,
)
from ridgemesh.incident.search.field_maps import FieldMaps
from ridgemesh.incident.search.people import PersonStatus
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.incident.team_snapshot import TeamSnapshot
from ridgemesh.incident.team_status import TeamState
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.messaging.store.table_check import verify_tables
from ridgemesh.messaging.store.teams import find_received_team_notice, read_assignment_times_s
from ridgemesh.messaging.versioned.core import Value
from ridgemesh.messaging.versioned.kinds import MemberField, TeamField
from ridgemesh.node.names import normalize_name, resolve_address


class TeamApi:
    """Registers its routes on `server`."""

    def __init__(self, server: HttpServer, mailbox: Mailbox, overdue_after_s: float) -> None:
        self._mailbox = mailbox
        self._context = mailbox.messenger.context
        self._overdue_after_s = overdue_after_s
        self._teams = TeamService(mailbox.messenger)
        self._sos = SosService(mailbox.messenger)
        server.add_api_routes(
            ("GET", "/members", self._list_members),
            ("GET", "/teams", self._list_teams),
            ("POST", "/teams", self._save_team),
            ("POST", "/teams/disband", self._disband_team),
        )

    async def _list_members(self, request: Request) -> dict[str, Any]:
        verify_tables(self._context.store, "contacts", "logged_contacts")
        snapshot = TeamSnapshot(self._context)
        records = [self._format_member(status, snapshot) for status in self.read_accountability().members]
        has_command = self._context.list_other_coordinators()
        return {
            "members": records,
            "command": self._mailbox.format_peer(COMMAND_RECIPIENT) if has_command else None,
        }

    async def _list_teams(self, request: Request) -> dict[str, Any]:
        own = read_assignment(self._context)
        message = find_received_team_notice(self._context.store, own.name, own.text) if own.name else None
        teams = {member.address: member.team for member in list_assigned_members(self._context)}
        accountability = self.read_accountability()
        return {
            "teams": self._format_teams(accountability),
            "out_count": sum(person.is_out for person in accountability.people.values()),
            "overdue_people": [
                {**self._mailbox.format_peer(address), "name": name, "silent_since_s": since_s}
                for address, name, since_s in accountability.list_overdue_people()
            ],
            "sos_names": {
                status.member.address.hex(): person.name
                for status in accountability.members
                if status.has_sos
                and (person := accountability.people.get(status.member.address))
                and person.status is not PersonStatus.SIGNED_OUT
            },
            "search_start_s": find_search_start_s(self._context),
            "own_team": teams.get(self._context.identity.address) or None,
            "own_assignment": message and self._mailbox.format_message(message),
        }

    async def _save_team(self, request: Request) -> TeamRecord:
        values = parse_body(request, TeamRequest)
        name, addresses = self._resolve_name(values["name"]), None
        if "members" in values:
            addresses = [resolve_address(member, self._context.roster) for member in values["members"]]
        with self._mailbox.open_submission() as now_s:
            self._teams.save_team(name, addresses, values.get("assignment"), now_s)
            FieldMaps(self._context).send_updates(self._mailbox.messenger, now_s)
        return next(
            team
            for team in self._format_teams(self.read_accountability())
            if team["name"] == name and team["assignment"] is not None
        )

    async def _disband_team(self, request: Request) -> dict[str, Any]:
        name = self._resolve_name(parse_body(request, DisbandRequest)["name"])
        with self._mailbox.open_submission() as now_s:
            self._teams.disband_team(name, now_s)
            FieldMaps(self._context).send_updates(self._mailbox.messenger, now_s)
        return {}

    def _resolve_name(self, name: str) -> str:
        """Return the spelling of a present team or one in the roster, or else the new name."""
        teams = sorted({member.team for member in list_other_assigned_members(self._context)})
        teams += sorted({member.team for member in self._context.roster or () if not member.is_revoked})
        matches = (team for team in teams if normalize_name(team) == normalize_name(name))
        return name if name in teams else next(matches, " ".join(name.split()))

    def read_accountability(self) -> Accountability:
        senders = {self._sos.get_author(alert.message) for alert in self._sos.list_active_alerts()}
        return Accountability(self._context, self._overdue_after_s, senders)

    def _format_member(self, status: MemberStatus, snapshot: TeamSnapshot) -> MemberRecord:
        member = status.member
        record = snapshot.members.get(member.address)
        overridden = record.list_overridden_values(MemberField.TEAM) if record else []
        is_assigned = record and member.address in snapshot.names
        return MemberRecord(
            address=member.address.hex(),
            call_sign=member.call_sign,
            role=member.role.name.lower(),
            team=member.team,
            heard_at_s=status.heard_at_s,
            state=status.state,
            has_sos=status.has_sos,
            assignment_status=snapshot.get_status(member.address) if is_assigned else None,
            concurrent_teams=[str(value.data) for value in overridden],
        )

    def _format_teams(self, accountability: Accountability) -> list[TeamRecord]:
        context, records = self._context, []
        names = set(read_team_names(context).values())
        times_s = read_assignment_times_s(context.store, is_sent=context.incident_log is not None)
        for team, statuses in accountability.list_teams():
            name = statuses[0].member.team
            saved = read_team(context, name if name in names else "")
            text = saved.get_text(TeamField.ASSIGNMENT)
            overridden = saved.list_overridden_values(TeamField.ASSIGNMENT)
            record = TeamRecord(
                name=team.name,
                is_call_sign=not statuses[0].member.team,
                member_count=team.member_count,
                heard_at_s=team.heard_at_s,
                state=team.state,
                overdue_member_count=sum(status.state is TeamState.OVERDUE for status in statuses),
                assignment=text if name in names else None,
                assigned_at_s=times_s.get((name, text)) if name in names else None,
                concurrent_assignments=list(map(self._format_concurrent_assignment, overridden)),
            )
            records.append(record)
        return records

    def _format_concurrent_assignment(self, value: Value) -> ConcurrentAssignment:
        author = self._context.find_value_author(value)
        return ConcurrentAssignment(assignment=str(value.data), sent_by=author.call_sign if author else None)
