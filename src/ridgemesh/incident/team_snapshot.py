"""A coordinator's teams, compared with the records that each member has proven or reported."""

from collections import defaultdict

from ridgemesh.crypto.roster import Member
from ridgemesh.incident.assignments import Assignment, decode_members, read_team_names
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.messaging.store.teams import list_unproven_team_notices
from ridgemesh.messaging.store.versioned import read_held_records, read_records
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.messaging.versioned.kinds import OWN_KEY, MemberField, RecordKind, TeamField
from ridgemesh.messaging.versioned.notices import list_records

OUTDATED = "outdated"

_KINDS = RecordKind.MEMBER, RecordKind.TEAM
_REPORTED_LEAD_S_MAX = 366 * 86_400  # Prevents a handheld from exhausting the sequence numbers.


class TeamSnapshot:
    def __init__(self, context: MessagingContext) -> None:
        store, self._context = context.store, context
        self.names = read_team_names(context)
        self.addresses: defaultdict[str, set[bytes]] = defaultdict(set)
        for address, name in self.names.items():
            self.addresses[name].add(address)
        self.members, self._teams = (read_records(store, kind) for kind in _KINDS)
        self._listed_names = {  # The teams whose list of members is current.
            name
            for name, addresses in self.addresses.items()
            if (team := self._teams.get(name.encode()))
            and {*decode_members(context, team.get_bytes(TeamField.MEMBERS))} == addresses
        }
        self._held = {kind: read_held_records(store, kind) for kind in _KINDS}
        self._unproven: defaultdict[tuple[bytes, str], tuple[VersionedRecord, ...]] = defaultdict(tuple)
        for message in list_unproven_team_notices(store):
            self._unproven[message.recipient, message.status] += list_records(message.content)

    def get_next_sequence(self) -> int:
        """Return the Unix time, or one more than the highest known sequence number if that is greater."""
        utc_s = int(self._context.get_utc_s())
        held = (record.get_sequence() for records in self._held.values() for record in records.values())
        sequences = [sequence for sequence in held if sequence < utc_s + _REPORTED_LEAD_S_MAX]
        sequences += (record.get_sequence() for record in (*self.members.values(), *self._teams.values()))
        return max(utc_s, max(sequences, default=0) + 1)

    def get_held_assignment(self, address: bytes, name: str) -> Assignment:
        keys = zip(_KINDS, (OWN_KEY, name.encode()), strict=True)
        return Assignment(
            *(self._held[kind].get((address, key), VersionedRecord(kind, key)) for kind, key in keys)
        )

    def get_status(self, address: bytes) -> str:
        """Return the delivery status of the member's current records, or `OUTDATED`."""
        member = self.members[address]
        name = member.get_text(MemberField.TEAM)
        expected = Assignment(member, self._teams.get(name.encode(), VersionedRecord(RecordKind.TEAM, b"")))
        states = {MessageStatus.DELIVERED: (state := self.get_held_assignment(address, name))}
        for status in MessageStatus.PENDING, MessageStatus.FAILED:
            states[status] = state = state.merge(self._unproven[address, status])
        if state.list_data() != expected.list_data() or (name and name not in self._listed_names):
            return OUTDATED
        return next(status for status, other in states.items() if other.list_values() == state.list_values())

    def list_failed_releases(self, name: str) -> list[bytes]:
        """Return the members whose notice of removal from the team `name` has failed."""

        def may_be_in_team(member: Member) -> bool:
            failed = self._unproven[member.address, MessageStatus.FAILED]
            names = {member.team, self.get_held_assignment(member.address, name).name}
            return name in names or any(record[:2] == (RecordKind.TEAM, name.encode()) for record in failed)

        members = filter(None, map(self._context.find_member, self.members.keys() - self.names.keys()))
        candidates = (member.address for member in members if may_be_in_team(member))
        return [address for address in candidates if self.get_status(address) == MessageStatus.FAILED]
