"""A relay's knowledge of the nodes below it, which it keeps current and passes toward the gateway."""

from collections.abc import Iterable

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.packet import UPLINK_ADDRESS, PacketKind
from ridgemesh.radio.queue import EntryState
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule.survey import (
    Survey,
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

    def store_surveys(self, payload: bytes, now_s: float) -> None:
        for survey in parse_surveys(payload):
            if not survey.parent:
                self.remove_relay(survey.address, sum(survey.links), now_s)
            elif survey.address != self._own_address:
                self._mark_unreported([survey])

    def remove_relay(self, relay: int, former_parent: int, now_s: float) -> None:
        """Detach what was reached through `relay`, unless it has a later parent, and tell the ancestors."""
        path, routes = self._surveys.get_path(relay), self._router.routes
        if path[-2:] != [former_parent, relay]:
            return
        for handheld, next_hop in routes.list_attached():
            if next_hop == relay or (next_hop == path[1] and relay in self._surveys.get_path(handheld)):
                routes.mark_detached(handheld)
        self._surveys.remove_survey(relay)
        if self._neighbors.parent:
            payload = encode_survey(Survey(relay, 0, 0, (former_parent,)))
            packet = create_survey_packet(self._own_address, self._neighbors.parent, payload)
            self._link.enqueue_packets([packet], True, now_s)

    def assume_survey(self, child: int) -> None:
        """Give `child` a path if it has none. Its own survey then arrives in a slot."""
        if len(self._surveys.get_path(child)) != 2:
            self._mark_unreported([create_assumed_survey(child, self._own_address)])

    def find_path(self, address: int, now_s: float) -> list[int]:
        """Return the path to `address`. An attached handheld's missing survey is assumed, or asked for."""
        if self._router.routes.is_confirmed_child(address):
            self.assume_survey(address)
        path = self._surveys.get_path(address)
        if not path and self._router.routes.is_attached(address):
            self.query_survey(address, now_s)
        return path

    def query_survey(self, address: int, now_s: float) -> None:
        """Ask the child relay at `address` for its own survey, or the one above `address` for that path's."""
        child = self._router.routes.get_next_hop(address) or address
        if self._roster.get_role(child) is not Role.HANDHELD:
            payload = b"" if child == address else address.to_bytes(2)
            self._link.enqueue_packets([create_survey_packet(UPLINK_ADDRESS, child, payload)], False, now_s)

    def answer_query(self, address: int, now_s: float) -> None:
        self._mark_unreported(filter(None, map(self._surveys.get_survey, self.find_path(address, now_s)[1:])))

    def _mark_unreported(self, surveys: Iterable[Survey]) -> None:
        for survey in surveys:
            self._surveys.put_survey(
                survey, self._roster.get_role(survey.address) is Role.HANDHELD, needs_report=True
            )
            self._has_unreported_surveys = True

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
        self._mark_unreported([s for s in self._surveys.list_surveys() if self._surveys.get_path(s.address)])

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
            if (
                entry.kind == PacketKind.SURVEY
                and entry.is_upward
                and entry.destination != self._neighbors.parent
            )
            or (
                entry.kind == PacketKind.ATTACH
                and not entry.is_upward
                and len(self._surveys.get_path(entry.destination)) > 2
            )
        ]
        for entry in obsolete:
            if entry.kind == PacketKind.ATTACH:  # The survey may be stale, so beacons repeat the notice.
                self._link.handle_lost_notice(self._link.queue.read_packet(entry))
        if obsolete:
            self._link.remove_entries(obsolete)
