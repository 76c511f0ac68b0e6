"""A relay's knowledge of the nodes below it, which it keeps current and passes toward the gateway."""

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import EntryState
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule.survey import (
    SurveyTable,
    create_assumed_survey,
    create_survey_packet,
    encode_survey,
    parse_surveys,
)

_SURVEY_PAYLOAD_BYTES_MAX = 80


class Subtree:
    def __init__(self, own_address: int, roster: Roster, router: RelayRouter, surveys: SurveyTable) -> None:
        self._own_address = own_address
        self._roster = roster
        self._router = router
        self._neighbors = router.neighbors
        self._link = router.link
        self._surveys = surveys
        self._has_unreported_surveys = False

    def store_surveys(self, payload: bytes) -> None:
        for survey in parse_surveys(payload):
            if survey.address != self._own_address:
                self._surveys.put_survey(
                    survey, self._roster.get_role(survey.address) is Role.HANDHELD, needs_report=True
                )
        self._has_unreported_surveys = True

    def assume_survey(self, child: int) -> None:
        """Give `child` a path if it has none. Its own survey then arrives in a slot."""
        if len(self._surveys.get_path(child)) != 2:
            survey = create_assumed_survey(child, self._own_address)
            self._surveys.put_survey(survey, self._roster.get_role(child) is Role.HANDHELD, needs_report=True)
            self._has_unreported_surveys = True

    def find_path(self, address: int) -> list[int]:
        """Return the path to `address`, with an assumed survey if it is an own handheld that has none."""
        if self._router.routes.is_confirmed_child(address):
            self.assume_survey(address)
        return self._surveys.get_path(address)

    def list_attached_parents(self) -> list[int]:
        """Return the parent, or else the next hop, of each handheld in the subtree, and forget the others."""
        parents = {
            handheld: self._own_address if next_hop == handheld else next_hop
            for handheld, next_hop in self._router.routes.list_attached()
        }
        for handheld, parent in self._surveys.list_handheld_parents():
            if handheld in parents:
                parents[handheld] = parent
            elif self._router.routes.get_next_hop(handheld):
                self._surveys.remove_survey(handheld)
        return list(parents.values())

    def mark_surveys_unreported(self) -> None:
        self.list_attached_parents()
        self._surveys.remove_survey(self._neighbors.parent)
        for survey in self._surveys.list_surveys():
            if self._surveys.get_path(survey.address):
                self._surveys.put_survey(
                    survey, self._roster.get_role(survey.address) is Role.HANDHELD, needs_report=True
                )
        self._has_unreported_surveys = True

    def report_surveys(self, now_s: float) -> None:
        surveys = self._surveys.list_surveys(is_unreported=True) if self._has_unreported_surveys else []
        while surveys:
            count = len(surveys)
            while len(payload := b"".join(map(encode_survey, surveys[:count]))) > _SURVEY_PAYLOAD_BYTES_MAX:
                count = min(count - 1, 16)
            if not self._link.enqueue_packets(
                [create_survey_packet(self._own_address, self._neighbors.parent, payload)], True, now_s
            ):
                return
            for survey in surveys[:count]:
                self._surveys.put_survey(
                    survey, self._roster.get_role(survey.address) is Role.HANDHELD, needs_report=False
                )
            del surveys[:count]
        self._has_unreported_surveys = False

    def remove_obsolete_packets(self) -> None:
        """Remove surveys for a former parent, and detach notices for a former child, which ignores them."""
        obsolete = [
            entry
            for entry in self._link.list_entries(EntryState.WAITING)
            if (entry.kind == PacketKind.SURVEY and entry.destination != self._neighbors.parent)
            or (
                entry.kind == PacketKind.ATTACH
                and not entry.is_upward
                and len(self._surveys.get_path(entry.destination)) > 2
            )
        ]
        if obsolete:
            self._link.remove_entries(obsolete)
