"""The API's routes for members and teams."""

from collections.abc import Mapping
from typing import Any

from microdot import Request

from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.api.request_schema import DisbandRequest
from ridgemesh.daemon.api.validation import parse_body
from ridgemesh.daemon.field_schema import TeamRequest
from ridgemesh.daemon.incident_schema import MemberRecord, TeamRecord
from ridgemesh.incident.accountability import Accountability, MemberStatus
from ridgemesh.incident.assignments import (
    Assignment,
    list_assigned_members,
    list_other_assigned_members,
    read_assignments,
)
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.team_changes import TeamService, find_newest_assignment, get_assignment_status
from ridgemesh.incident.team_status import TeamState
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.messaging.store.table_check import verify_tables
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
        assignments = read_assignments(self._context)
        records = [self._format_member(status, assignments) for status in self._read_accountability().members]
        has_command = self._context.list_other_coordinators()
        return {
            "members": records,
            "command": self._mailbox.format_peer(COMMAND_RECIPIENT) if has_command else None,
        }

    async def _list_teams(self, request: Request) -> dict[str, Any]:
        own_assignment = read_assignments(self._context).get(self._context.identity.address)
        teams = {member.address: member.team for member in list_assigned_members(self._context)}
        return {
            "teams": self._format_teams(),
            "own_team": teams.get(self._context.identity.address) or None,
            "own_assignment": own_assignment and self._mailbox.format_message(own_assignment.message),
        }

    async def _save_team(self, request: Request) -> TeamRecord:
        values = parse_body(request, TeamRequest)
        name, addresses = self._resolve_name(values["name"]), None
        if "members" in values:
            addresses = [resolve_address(member, self._context.roster) for member in values["members"]]
        with self._mailbox.open_submission() as now_s:
            self._teams.save_team(name, addresses, values.get("assignment"), now_s)
        return next(
            team for team in self._format_teams() if team["name"] == name and team["assignment"] is not None
        )

    async def _disband_team(self, request: Request) -> dict[str, Any]:
        name = self._resolve_name(parse_body(request, DisbandRequest)["name"])
        with self._mailbox.open_submission() as now_s:
            self._teams.disband_team(name, now_s)
        return {}

    def _resolve_name(self, name: str) -> str:
        """Return the spelling of a present team or one in the roster, or else the new name."""
        teams = sorted({member.team for member in list_other_assigned_members(self._context)})
        teams += sorted({member.team for member in self._context.roster or () if not member.is_revoked})
        matches = (team for team in teams if normalize_name(team) == normalize_name(name))
        return name if name in teams else next(matches, " ".join(name.split()))

    def _read_accountability(self) -> Accountability:
        senders = {self._sos.get_author(alert.message) for alert in self._sos.list_active_alerts()}
        return Accountability(self._context, self._overdue_after_s, senders)

    def _format_member(self, status: MemberStatus, assignments: Mapping[bytes, Assignment]) -> MemberRecord:
        member = status.member
        return MemberRecord(
            address=member.address.hex(),
            call_sign=member.call_sign,
            role=member.role.name.lower(),
            team=member.team,
            heard_at_s=status.heard_at_s,
            state=status.state,
            has_sos=status.has_sos,
            assignment_status=get_assignment_status(assignments, member),
        )

    def _format_teams(self) -> list[TeamRecord]:
        assignments, records = read_assignments(self._context), []
        for team, statuses in self._read_accountability().list_teams():
            newest = find_newest_assignment(assignments, statuses[0].member.team)
            record = TeamRecord(
                name=team.name,
                is_call_sign=not statuses[0].member.team,
                member_count=team.member_count,
                heard_at_s=team.heard_at_s,
                state=team.state,
                overdue_member_count=sum(status.state is TeamState.OVERDUE for status in statuses),
                assignment=newest.notice.text if newest else None,
                assigned_at_s=newest.message.created_at_s if newest else None,
            )
            records.append(record)
        return records
