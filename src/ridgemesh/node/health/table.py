"""A coordinator's table of the health of relays and gateways."""

import math
import struct
from typing import Any

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.node.health.report import (
    ADDRESS,
    AIRTIME_STEPS_PER_PERCENT,
    GATEWAY_INTERVAL_S,
    NO_MARGIN,
    NO_MODEM,
    RELAY_INTERVAL_MAX_S,
    REPORT,
    HealthReport,
    parse_report,
)

RELAY_SILENCE_TIMEOUT_S = 2.2 * RELAY_INTERVAL_MAX_S

_UPTIME = struct.Struct(">I")
# short address, seconds since its last frame, is lost, has a failed receiver, reporting gateway (0 if none),
# report age, report
_SNAPSHOT_ENTRY = struct.Struct(f">HI??HI{REPORT.size}s")
_ENTRIES_PER_PART = 13  # Keeps a packet within the backbone's MTU.
_SILENCE_TIMEOUTS_S = {Role.GATEWAY: 3.2 * GATEWAY_INTERVAL_S, Role.RELAY: RELAY_SILENCE_TIMEOUT_S}
# Evidence up to this much after a node's last known frame may predate its stop: the observer can have
# missed a frame, and a report can have been in transit.
_EVIDENCE_DELAY_MAX_S = 120.0
_CONGESTED_QUEUE_PERCENT = 40
_CONGESTED_OVERLOAD_PERCENT = 25
_BRANCH_SHARE_MIN = 0.25  # Of a gateway's handhelds. An uplink for a smaller branch would not relieve it.


def format_report(roster: Roster, report: HealthReport) -> dict[str, Any]:
    return {
        "parent": None if report.parent == NO_MODEM else roster.get_call_sign(report.parent),
        "uptime_s": 60 * report.uptime_minutes,
        "handheld_count": report.handheld_count,
        "airtime_percent": report.airtime_steps / AIRTIME_STEPS_PER_PERCENT,
        "queue_percent": report.queue_percent,
        "drop_count": report.drop_count,
        "overload_percent": report.overload_percent,
        "release": report.release,
        "key_epoch": report.key_epoch,
        **report.get_battery(),
    }


def format_links(roster: Roster, margins_db: dict[int, int]) -> list[dict[str, Any]]:
    """Return the links to the relays and gateways in `margins_db`, the strongest first."""
    return [
        {
            "call_sign": roster.get_call_sign(address),
            "margin_db": None if margin_db == NO_MARGIN else margin_db,
        }
        for address, margin_db in sorted(margins_db.items(), key=lambda item: -item[1])
        if roster.get_role(address) in _SILENCE_TIMEOUTS_S
    ]


class HealthTable:
    """The newest report of each relay and gateway in the roster, in memory."""

    def __init__(self, roster: Roster, now_s: float) -> None:
        self._roster = roster
        self._reports: dict[int, tuple[HealthReport, int, float]] = {}  # With the gateway and arrival time.
        self._heard_at_s: dict[int, float] = {}
        # A neighbor has lost the node. Only a frame or report after this time refutes that.
        self._lost_at_s: dict[int, float] = {}
        # By reporter and neighbor: the margin, and the time of the neighbor's last frame.
        self._links: dict[int, dict[int, tuple[int, float]]] = {}
        # By reporter: the neighbors with a failed receiver in its last report, and that report's time.
        self._failed_receivers: dict[int, tuple[set[int], float]] = {}
        self._started_at_s = now_s

    def receive_message(self, gateway: int, message: bytes, now_s: float) -> None:
        """`message` is the reporter's short address and its report."""
        reporter = int.from_bytes(message[: ADDRESS.size])
        report, links = parse_report(message[ADDRESS.size :])
        if self._roster.get_role(reporter) not in _SILENCE_TIMEOUTS_S:
            return
        self._reports[reporter] = report, gateway, now_s
        self._heard_at_s[reporter] = now_s
        self._failed_receivers[reporter] = {link.address for link in links if link.has_failed_receiver}, now_s
        for address, silent_s, margin_db, is_lost, _ in links:
            if self._roster.get_role(address) in _SILENCE_TIMEOUTS_S:
                heard_at_s = now_s - silent_s
                self._heard_at_s[address] = max(heard_at_s, self._heard_at_s.get(address, heard_at_s))
                if margin_db != NO_MARGIN:
                    self._links.setdefault(reporter, {})[address] = margin_db, heard_at_s
                has_moved = (
                    self._get_parent(address) not in (0, reporter)
                    and self._get_report_time_s(address) > heard_at_s
                )
                if is_lost and report.parent != NO_MODEM and not has_moved:
                    lost_at_s = heard_at_s + _EVIDENCE_DELAY_MAX_S
                    self._lost_at_s[address] = max(lost_at_s, self._lost_at_s.get(address, lost_at_s))

    def encode_snapshot(self, now_s: float) -> list[bytes]:
        """Return the table in parts that `merge_snapshot_part` accepts."""
        entries = []
        for address, heard_at_s in self._heard_at_s.items():
            report, gateway, received_at_s = self._reports.get(address, (None, 0, now_s))
            fields = gateway, round(now_s - received_at_s), REPORT.pack(*report) if report else b""
            flags = self._is_lost(address), self._has_failed_receiver(address, now_s)
            entries.append(_SNAPSHOT_ENTRY.pack(address, round(now_s - heard_at_s), *flags, *fields))
        header = _UPTIME.pack(round(now_s - self._started_at_s))
        offsets = range(0, max(len(entries), 1), _ENTRIES_PER_PART)
        return [header + b"".join(entries[offset : offset + _ENTRIES_PER_PART]) for offset in offsets]

    def merge_snapshot_part(self, part: bytes, now_s: float) -> None:
        try:
            (uptime_s,) = _UPTIME.unpack_from(part)
            entries = list(_SNAPSHOT_ENTRY.iter_unpack(part[_UPTIME.size :]))
        except struct.error as error:
            raise MalformedPacketError(
                f"health snapshot part has an invalid size of {len(part)} bytes"
            ) from error
        self._started_at_s = now_s - uptime_s
        for address, silent_s, is_lost, has_failed_receiver, gateway, age_s, report in entries:
            if self._roster.get_role(address) in _SILENCE_TIMEOUTS_S:
                self._heard_at_s[address] = now_s - silent_s
                self._lost_at_s[address] = now_s if is_lost else -math.inf
                self._failed_receivers[address] = {address} if has_failed_receiver else set(), now_s
                if gateway:
                    self._reports[address] = HealthReport._make(REPORT.unpack(report)), gateway, now_s - age_s

    def list_records(self, now_s: float) -> list[dict[str, Any]]:
        """Return one record for each relay and gateway. docs/reference/api.md lists the fields."""
        return [
            self._create_record(address, role, now_s)
            for role in _SILENCE_TIMEOUTS_S
            for address in self._roster.list_short_addresses(role)
        ]

    def get_state(self, address: int, now_s: float) -> str | None:
        """Return None if `address` is not a relay or gateway."""
        role = self._roster.get_role(address)
        if role not in _SILENCE_TIMEOUTS_S:
            return None
        if self._is_silent(address, now_s):
            return "silent"
        if address not in self._heard_at_s:
            return "unknown"
        if self._get_parent(address) == NO_MODEM:
            return "no_modem"
        if self._has_failed_receiver(address, now_s):
            return "receiver_failed"
        if now_s - self._get_report_time_s(address) > _SILENCE_TIMEOUTS_S[role]:
            return "no_uplink"  # A gateway hears its radio, but its reports do not arrive.
        if self._is_behind_failure(address, now_s):
            return "unconfirmed"
        if address in self._reports and self._reports[address][0].has_flash_failed:
            return "storage_failed"
        return "congested" if self._is_congested(address) else "up"

    def _is_congested(self, address: int) -> bool:
        report = self._reports[address][0] if address in self._reports else None
        return report is not None and (
            report.queue_percent >= _CONGESTED_QUEUE_PERCENT
            or report.overload_percent >= _CONGESTED_OVERLOAD_PERCENT
        )

    def _find_remedy(self, address: int, now_s: float) -> dict[str, Any]:
        """Return the site at which another uplink or gateway would relieve the congested `address`.

        Congestion propagates to descendants, so the bottleneck is the congested relay nearest the root.
        """
        for _ in self._reports:  # Reports of different ages can form a cycle.
            parent = self._get_parent(address)
            if not (self._get_parent(parent) and self.get_state(parent, now_s) == "congested"):
                break
            address = parent
        if not self._get_parent(address):
            branch_sizes = {
                child: report.handheld_count
                for child, (report, *_) in self._reports.items()
                if report.parent == address
                and report.handheld_count >= _BRANCH_SHARE_MIN * self._reports[address][0].handheld_count
                and self.get_state(child, now_s) in ("up", "congested")
            }
            address = max(branch_sizes, key=branch_sizes.__getitem__, default=address)
        is_gateway = self._roster.get_role(address) is Role.GATEWAY
        action = "add_gateway" if is_gateway and not self._get_parent(address) else "add_uplink"
        return {"action": action, "call_sign": self._roster.get_call_sign(address)}

    def get_margin_db(self, a: int, b: int, now_s: float) -> int | None:
        """Return the lower of the margins that `a` and `b` have reported for each other."""
        margins_db = (self._collect_margins_db(x, now_s).get(y, NO_MARGIN) for x, y in ((a, b), (b, a)))
        return min((margin_db for margin_db in margins_db if margin_db != NO_MARGIN), default=None)

    def _collect_margins_db(self, address: int, now_s: float) -> dict[int, int]:
        margins_db = {
            neighbor: margin_db
            for neighbor, (margin_db, heard_at_s) in self._links.get(address, {}).items()
            if now_s - heard_at_s < RELAY_SILENCE_TIMEOUT_S
        }
        if address in self._reports:
            report = self._reports[address][0]
            margins_db[report.parent] = report.parent_margin_db
        return margins_db

    def _create_record(self, address: int, role: Role, now_s: float) -> dict[str, Any]:
        heard_at_s, state = self._heard_at_s.get(address), self.get_state(address, now_s)
        return {
            "call_sign": self._roster.get_call_sign(address),
            "role": role.name.lower(),
            "state": state,
            "remedy": self._find_remedy(address, now_s) if state == "congested" else None,
            "silent_s": None if heard_at_s is None else round(now_s - heard_at_s),
            "report": self._format_report(address, now_s),
            "links": format_links(self._roster, self._collect_margins_db(address, now_s)),
        }

    def _is_lost(self, address: int) -> bool:
        return address in self._lost_at_s and self._heard_at_s[address] <= self._lost_at_s[address]

    def _has_failed_receiver(self, address: int, now_s: float) -> bool:
        """A later report from the relay refutes a failure, because reporting requires a parent."""
        is_relay = self._roster.get_role(address) is Role.RELAY and address in self._reports
        refuted_s = self._get_report_time_s(address) - _EVIDENCE_DELAY_MAX_S if is_relay else -math.inf
        oldest_s = max(refuted_s, now_s - RELAY_SILENCE_TIMEOUT_S)
        return any(
            address in neighbors and reported_s > oldest_s
            for neighbors, reported_s in self._failed_receivers.values()
        )

    def _is_silent(self, address: int, now_s: float) -> bool:
        role = self._roster.get_role(address)
        silent_s = now_s - self._heard_at_s.get(address, self._started_at_s)
        return (
            role not in _SILENCE_TIMEOUTS_S or silent_s > _SILENCE_TIMEOUTS_S[role] or self._is_lost(address)
        )

    def _is_behind_failure(self, address: int, now_s: float) -> bool:
        """Return whether a node on the reported path of `address` has failed since that path last worked."""
        reported_at_s = -math.inf
        for _ in self._reports:  # Reports of different ages can form a cycle.
            reported_at_s = max(reported_at_s, self._get_report_time_s(address))
            address = self._get_parent(address)
            if address not in self._heard_at_s:
                return address == NO_MODEM
            if self._is_silent(address, now_s):
                return reported_at_s <= self._heard_at_s[address] + _EVIDENCE_DELAY_MAX_S
        return False

    def _get_parent(self, address: int) -> int:
        return self._reports[address][0].parent if address in self._reports else 0

    def _get_report_time_s(self, address: int) -> float:
        return self._reports[address][2] if address in self._reports else self._started_at_s

    def _format_report(self, address: int, now_s: float) -> dict[str, Any] | None:
        if address not in self._reports:
            return None
        report, gateway, received_at_s = self._reports[address]
        return {
            "age_s": round(now_s - received_at_s),
            "gateway": self._roster.get_call_sign(gateway),
            **format_report(self._roster, report),
        }
