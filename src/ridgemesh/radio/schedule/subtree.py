"""A relay's knowledge of the nodes below it, which it keeps current and passes toward the gateway."""

import math
from collections.abc import Iterable, Sequence

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.packet import UPLINK_ADDRESS, PacketKind
from ridgemesh.radio.queue import EntryState
from ridgemesh.radio.relay_router import RelayRouter
from ridgemesh.radio.schedule.items import Grant, SlotKind
from ridgemesh.radio.schedule.survey import (
    ReportState,
    Survey,
    SurveyTable,
    create_assumed_survey,
    create_survey_packet,
    encode_survey,
    encode_surveys,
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
                known = self._surveys.get_survey(survey.address)
                if survey.is_assumed and known and known.parent == survey.parent:
                    self._store_surveys([known], ReportState.PATH_DUE)  # Its links are still useful.
                else:
                    self._store_surveys([survey])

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
            self._store_surveys([create_assumed_survey(child, self._own_address)])

    def find_path(self, address: int) -> list[int]:
        """Return the path to `address`. A handheld without one is assumed to be a child of its next hop.

        If that is wrong, `check_grants` at the next hop sends the real survey.
        """
        routes = self._router.routes
        if routes.is_confirmed_child(address):
            self.assume_survey(address)
        elif self._roster.get_role(address) is Role.HANDHELD and not (
            self._surveys.get_path(address) or routes.is_detached(address)
        ):
            next_hop = self._router.get_next_hop(address, is_upward=False)
            self.assume_survey(next_hop)
            if next_hop != address:
                self._surveys.put_survey(create_assumed_survey(address, next_hop), is_handheld=True)
        return self._surveys.get_path(address)

    def query_survey(self, child: int, now_s: float) -> None:
        self._link.enqueue_packets([create_survey_packet(UPLINK_ADDRESS, child, b"")], False, now_s)

    def release_survey(self, address: int) -> None:
        """Report the survey of `address` if it was deferred, because the gateway now plans slots for it."""
        if self._surveys.is_deferred(address):
            self._store_surveys(filter(None, [self._surveys.get_survey(address)]))

    def check_grants(self, grants: Sequence[Grant]) -> None:
        """Report the path to each handheld whose grant no frame of its parent precedes."""
        local_starts_s = {grant.address: grant.start_s for grant in grants if grant.kind == SlotKind.LOCAL}
        for grant in grants:
            if (
                self._roster.get_role(grant.address) is Role.HANDHELD
                and (path := self._surveys.get_path(grant.address))
                and local_starts_s.get(path[-2], math.inf) > grant.start_s
            ):
                self._store_surveys(filter(None, map(self._surveys.get_survey, path[1:])))

    def _store_surveys(self, surveys: Iterable[Survey], state: ReportState = ReportState.DUE) -> None:
        for survey in surveys:
            self._surveys.put_survey(survey, self._roster.get_role(survey.address) is Role.HANDHELD, state)
            self._has_unreported_surveys |= state in (ReportState.DUE, ReportState.PATH_DUE)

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
        """All surveys at once would hold up a schedule for minutes, so handhelds' wait for their traffic."""
        self.list_attached_parents()
        self._surveys.remove_survey(self._neighbors.parent)
        for survey in self._surveys.list_surveys():
            if self._surveys.get_path(survey.address):
                is_handheld = self._roster.get_role(survey.address) is Role.HANDHELD
                self._store_surveys([survey], ReportState.PATH_DUE if is_handheld else ReportState.DUE)

    def report_surveys(self, now_s: float) -> None:
        if self._has_unreported_surveys:
            self._has_unreported_surveys = not (
                self._queue_surveys(ReportState.DUE, now_s)
                and self._queue_surveys(ReportState.PATH_DUE, now_s)
            )

    def _queue_surveys(self, state: ReportState, now_s: float) -> bool:
        """Queue the surveys in `state`, and return whether all had room."""
        surveys, is_whole = self._surveys.list_surveys(state), state is ReportState.DUE
        records = [survey if is_whole else create_assumed_survey(*survey[:2]) for survey in surveys]
        while surveys:
            count = len(surveys)
            while len(payload := encode_surveys(records[:count])) > _SURVEY_PAYLOAD_BYTES_MAX:
                count = min(count - 1, _SURVEY_PAYLOAD_BYTES_MAX // 2)
            packet = create_survey_packet(self._own_address, self._neighbors.parent, payload)
            if not self._link.enqueue_packets([packet], True, now_s):
                return False
            self._store_surveys(surveys[:count], ReportState.REPORTED if is_whole else ReportState.DEFERRED)
            del surveys[:count], records[:count]
        return True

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
