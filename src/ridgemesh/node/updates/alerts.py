"""Reports of a forked roster or a duplicated device, in a fixed table that the distributors replicate.

Two handhelds with one key need not hear each other. They are found in three steps, without a wall clock:

1. A gateway reports the RESTART of a handheld that has run before, and names the announce of that boot.
2. A running handheld with that address that did not sign the announce reports its INSTANCE id.
3. An instance with another id that had already booted at that time reports a DUPLICATE_DEVICE.

An ordinary restart ends at step 1. No step adds a byte to a message.
"""

import math
import struct
from collections import deque
from collections.abc import Callable, Iterable
from enum import IntEnum
from functools import cached_property
from random import Random
from typing import NamedTuple, TypedDict

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.roster import Role
from ridgemesh.node.membership import Membership

REPORT_COUNT_MAX = 10  # They fit one frame of the smallest MTU.
RESTART_COUNT_MAX = 6

_WIRE_REPORT = struct.Struct(">BHHH")  # kind, subject, value, age
_STORED_REPORT = struct.Struct(">BHHdB?")  # An `AlertReport`.
_VALUE_RANGE = 1 << 16
_OWN_ANNOUNCE_COUNT_MAX = 8
_RENEWAL_AGE_S = 1500


class ReportKind(IntEnum):
    """A full table keeps the lower kinds."""

    FORKED_ROSTER = 0  # The subject detected it. The value is the subject's roster number.
    DUPLICATE_DEVICE = 1
    INSTANCE = 2  # The value is the instance id.
    RESTART = 3  # The value is the emission time of the announce, modulo `_VALUE_RANGE`.


class _Policy(NamedTuple):
    lifetime_s: int
    radio_send_count: int
    alert_text: str = ""


_POLICIES: dict[int, _Policy] = {
    ReportKind.FORKED_ROSTER: _Policy(
        3600,
        4,
        "{call_sign} found two conflicting rosters in the district, so a revoked device may still be "
        "accepted. Run `ridgemesh district merge` at the authority, and publish the result.",
    ),
    ReportKind.DUPLICATE_DEVICE: _Policy(
        6 * 3600,
        4,
        "Two devices have run as {call_sign} at once, so a delivered message may have reached the wrong "
        "one. Revoke {call_sign}, and add each device as a member of its own.",
    ),
    ReportKind.INSTANCE: _Policy(600, 4),
    ReportKind.RESTART: _Policy(600, 2),
}
_ABANDONED_TEXT = (
    "This device was added in a roster that the authority has abandoned. Stop it, and run "
    "`ridgemesh publish` on its directory with the newest update file."
)


class AlertReport(NamedTuple):
    kind: int
    subject: int  # A short address.
    value: int
    created_s: float  # No later than the true time, by this node's clock.
    radio_send_count: int = 0  # The transmissions that remain.
    is_backbone_due: bool = True

    @property
    def key(self) -> tuple[int, ...]:
        """Many nodes detect the same fork, and share one entry."""
        return self[:1] if self.kind == ReportKind.FORKED_ROSTER else self[:3]

    @property
    def expiry_s(self) -> float:
        return self.created_s + _POLICIES[self.kind].lifetime_s


class Alert(TypedDict):
    kind: str
    call_sign: str | None
    text: str


def _encode_reports(reports: Iterable[AlertReport], now_s: float) -> bytes:
    return b"".join(
        _WIRE_REPORT.pack(*report[:3], math.ceil(now_s - report.created_s))
        for report in reports
        if now_s < report.expiry_s
    )


class AlertTable:
    """Calls `handle_change(now_s)` after it has added or removed a report."""

    STATE_BYTES = REPORT_COUNT_MAX * _STORED_REPORT.size

    def __init__(
        self,
        membership: Membership,
        arena: Arena,
        random: Random,
        handle_change: Callable[[float], None],
        now_s: float,
    ) -> None:
        self._handle_change = handle_change
        self.expiry_s = math.inf  # When `remove_obsolete_reports` is next due.
        self.is_abandoned = False
        self._membership = membership
        self._is_handheld = membership.roster.get_role(membership.short_address) is Role.HANDHELD
        self._random = random
        self._booted_s = now_s
        self._buffer = arena.allocate_buffer("membership_alerts", self.STATE_BYTES)
        self._report_count = 0
        self._own_announces: deque[int] = deque(maxlen=_OWN_ANNOUNCE_COUNT_MAX)

    @cached_property
    def instance_id(self) -> int:
        """Distinguishes this boot from others with the same keys."""
        return self._random.randrange(_VALUE_RANGE)

    def record_own_announce(self, emission_time_s: int) -> None:
        self._own_announces.append(emission_time_s % _VALUE_RANGE)

    def report_restart(self, handheld: int, emission_time_s: int, now_s: float) -> None:
        self._add_report(
            AlertReport(ReportKind.RESTART, handheld, emission_time_s % _VALUE_RANGE, now_s), now_s
        )

    def report_fork(self, now_s: float) -> None:
        self._add_own_report(ReportKind.FORKED_ROSTER, self._membership.roster.number, now_s)

    def report_duplicate(self, now_s: float) -> None:
        self._add_own_report(ReportKind.DUPLICATE_DEVICE, 0, now_s)

    def report_abandonment(self, now_s: float) -> None:
        """Raise an alert that stays local, because this node's short address means nothing to others."""
        self.is_abandoned = True
        self._handle_change(now_s)

    def receive_reports(self, data: bytes, delay_max_s: float, now_s: float, *, is_from_radio: bool) -> None:
        """Merge the authenticated `data`, which a peer encoded at most `delay_max_s` ago."""
        if len(data) % _WIRE_REPORT.size:
            return
        for kind, subject, value, age_s in _WIRE_REPORT.iter_unpack(data):
            if kind not in _POLICIES:
                continue
            report = AlertReport(
                kind, subject, value, now_s - age_s - delay_max_s, is_backbone_due=is_from_radio
            )
            if _POLICIES[kind].alert_text or not self._is_handheld:
                self._add_report(report, now_s, is_sent_by_radio=not self._is_handheld)
            elif subject == self._membership.short_address:
                self._check_own_instance(report, now_s)

    def has_radio_reports(self) -> bool:
        return any(report.radio_send_count for report in self._read_reports())

    def take_radio_reports(self, now_s: float) -> bytes:
        reports = self._read_reports()
        self._store_reports([r._replace(radio_send_count=max(r.radio_send_count - 1, 0)) for r in reports])
        return _encode_reports((report for report in reports if report.radio_send_count), now_s)

    def take_backbone_reports(self, now_s: float) -> bytes:
        reports = self._read_reports()
        self._store_reports([report._replace(is_backbone_due=False) for report in reports])
        return _encode_reports((report for report in reports if report.is_backbone_due), now_s)

    def encode_alerts(self, now_s: float) -> bytes:
        return _encode_reports(self._read_alerts(), now_s)

    def is_duplicated(self) -> bool:
        key = ReportKind.DUPLICATE_DEVICE, self._membership.short_address
        return any(report[:2] == key for report in self._read_reports())

    def list_alerts(self) -> list[Alert]:
        alerts = []
        if self.is_abandoned:
            alerts.append(
                Alert(kind="abandoned_roster", call_sign=self._membership.call_sign, text=_ABANDONED_TEXT)
            )
        for report in self._read_alerts():
            call_sign = self._membership.roster.get_call_sign(report.subject)
            text = _POLICIES[report.kind].alert_text.format(call_sign=call_sign or "A device")
            alerts.append(Alert(kind=ReportKind(report.kind).name.lower(), call_sign=call_sign, text=text))
        return alerts

    def remove_obsolete_reports(self, now_s: float) -> None:
        reports = [report for report in self._read_reports() if self._is_current(report, now_s)]
        if len(reports) < self._report_count:
            self._store_reports(reports)
            self._handle_change(now_s)

    def _check_own_instance(self, report: AlertReport, now_s: float) -> None:
        if report.kind == ReportKind.RESTART:
            if report.value not in self._own_announces:
                self._add_own_report(ReportKind.INSTANCE, self.instance_id, now_s)
        elif report.value != self.instance_id and report.created_s > self._booted_s:
            self.report_duplicate(now_s)

    def _is_current(self, report: AlertReport, now_s: float) -> bool:
        """A merge ends the report of a fork, and a revocation ends those about the revoked device."""
        roster = self._membership.roster
        if report.kind == ReportKind.FORKED_ROSTER:
            return now_s < report.expiry_s and report.value >= roster.get_last_merge_number()
        return now_s < report.expiry_s and roster.get_role(report.subject) is not None

    def _add_own_report(self, kind: ReportKind, value: int, now_s: float) -> None:
        self._add_report(AlertReport(kind, self._membership.short_address, value, now_s), now_s)

    def _add_report(self, report: AlertReport, now_s: float, is_sent_by_radio: bool = True) -> None:
        if not self._is_current(report, now_s):
            return
        reports = {stored.key: stored for stored in self._read_reports()}
        if stored := reports.get(report.key):
            if report.value <= stored.value and report.created_s < stored.created_s + _RENEWAL_AGE_S:
                return
        elif report.kind == ReportKind.RESTART and (
            sum(other.kind == report.kind for other in reports.values()) >= RESTART_COUNT_MAX
        ):
            return
        send_count = _POLICIES[report.kind].radio_send_count if is_sent_by_radio else 0
        reports[report.key] = report._replace(radio_send_count=send_count)
        self._store_reports(sorted(reports.values(), key=lambda other: other.kind)[:REPORT_COUNT_MAX])
        self._handle_change(now_s)

    def _read_alerts(self) -> list[AlertReport]:
        return [report for report in self._read_reports() if _POLICIES[report.kind].alert_text]

    def _read_reports(self) -> list[AlertReport]:
        data = self._buffer[: self._report_count * _STORED_REPORT.size]
        return list(map(AlertReport._make, _STORED_REPORT.iter_unpack(data)))

    def _store_reports(self, reports: list[AlertReport]) -> None:
        for index, report in enumerate(reports):
            _STORED_REPORT.pack_into(self._buffer, index * _STORED_REPORT.size, *report)
        self._report_count = len(reports)
        self.expiry_s = min((report.expiry_s for report in reports), default=math.inf)
