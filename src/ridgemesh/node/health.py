"""Health reports of relays and gateways: their format, their source, and a coordinator's table of them."""

import math
import struct
from typing import Any, NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster import Role, Roster

GATEWAY_INTERVAL_S = 60.0
# A relay's report waits for other upward traffic, whose frame it shares, until the maximum.
RELAY_INTERVAL_MIN_S = 600.0
RELAY_INTERVAL_MAX_S = 900.0
RELAY_SILENCE_TIMEOUT_S = 2.2 * RELAY_INTERVAL_MAX_S
MONITORED_NEIGHBOR_COUNT = 6

REPORT = struct.Struct(">HHBBBB")
_ADDRESS = struct.Struct(">H")
_NEIGHBOR = struct.Struct(">HH")  # short address and `_LOST_FLAG`, seconds since its last frame
_LOST_FLAG = 0x8000
_NO_MODEM = 0xFFFF  # In a report's `parent` field.
# A relay's report is followed by the neighbors that it has lost or hears again.
RELAY_REPORT_SIZES = range(
    REPORT.size, REPORT.size + MONITORED_NEIGHBOR_COUNT * _NEIGHBOR.size + 1, _NEIGHBOR.size
)
_UPTIME = struct.Struct(">I")
# short address, seconds since its last frame, is lost, reporting gateway (0 if none), report age, report
_SNAPSHOT_ENTRY = struct.Struct(f">HI?HI{REPORT.size}s")
_ENTRIES_PER_PART = 19  # Keeps a packet within the backbone's MTU.
_SILENCE_TIMEOUTS_S = {Role.GATEWAY: 3.2 * GATEWAY_INTERVAL_S, Role.RELAY: RELAY_SILENCE_TIMEOUT_S}
# Evidence up to this much after a node's last known frame may predate its stop: the observer can have
# missed a frame, and a report can have been in transit.
_EVIDENCE_DELAY_MAX_S = 120.0
_AIRTIME_STEPS_PER_PERCENT = 4
_CONGESTED_QUEUE_PERCENT = 40


class HealthReport(NamedTuple):
    """Values saturate. `airtime_steps` and `drop_count` cover the time since the previous report."""

    parent: int
    uptime_minutes: int
    handheld_count: int
    airtime_steps: int
    queue_percent: int
    drop_count: int


class HealthSampler:
    def __init__(self, now_s: float) -> None:
        self._booted_at_s = self._sampled_at_s = now_s
        self._airtime_s = 0.0
        self._drop_count = 0

    def create_report(self, radio_status: dict[str, Any], now_s: float, has_modem: bool = True) -> bytes:
        elapsed_s = max(now_s - self._sampled_at_s, 1)  # After a pause, two reports can be due at once.
        airtime_percent = 100 * (radio_status["airtime_s"] - self._airtime_s) / elapsed_s
        values = (
            radio_status["handheld_count"],
            round(airtime_percent * _AIRTIME_STEPS_PER_PERCENT),
            100 * radio_status["queued_bytes"] // radio_status["queue_capacity_bytes"],
            radio_status["packets_dropped"] - self._drop_count,
        )
        self._sampled_at_s = now_s
        self._airtime_s, self._drop_count = radio_status["airtime_s"], radio_status["packets_dropped"]
        uptime_minutes = min(int(now_s - self._booted_at_s) // 60, 0xFFFF)
        parent = next(iter(radio_status["path"]), 0) if has_modem else _NO_MODEM
        return REPORT.pack(parent, uptime_minutes, *(min(value, 0xFF) for value in values))


def encode_neighbor(address: int, silent_s: int, is_lost: bool = False) -> bytes:
    return _NEIGHBOR.pack(address | is_lost * _LOST_FLAG, min(silent_s, 0xFFFF))


def encode_health_message(reporter: int, report: bytes, neighbors: list[dict[str, Any]]) -> bytes:
    """Return what a gateway sends to coordinators. `neighbors` are as in the gateway's radio status."""
    entries = (encode_neighbor(entry["short_address"], entry["silent_s"]) for entry in neighbors)
    return _ADDRESS.pack(reporter) + report + b"".join(entries)


class HealthTable:
    """The newest report of each relay and gateway in the roster, in memory."""

    def __init__(self, roster: Roster, now_s: float) -> None:
        self._roster = roster
        self._reports: dict[int, tuple[HealthReport, int, float]] = {}  # With the gateway and arrival time.
        self._heard_at_s: dict[int, float] = {}
        # A neighbor has lost the node. Only a frame or report after this time refutes that.
        self._lost_at_s: dict[int, float] = {}
        self._started_at_s = now_s

    def receive_message(self, gateway: int, message: bytes, now_s: float) -> None:
        try:
            (reporter,) = _ADDRESS.unpack_from(message)
            report = HealthReport._make(REPORT.unpack_from(message, _ADDRESS.size))
            neighbors = list(_NEIGHBOR.iter_unpack(message[_ADDRESS.size + REPORT.size :]))
        except struct.error as error:
            raise MalformedPacketError(f"health message cannot have {len(message)} bytes") from error
        if self._roster.get_role(reporter) in _SILENCE_TIMEOUTS_S:
            self._reports[reporter] = report, gateway, now_s
        for address_field, silent_s in (reporter, 0), *neighbors:
            is_lost, address = divmod(address_field, _LOST_FLAG)
            if self._roster.get_role(address) in _SILENCE_TIMEOUTS_S:
                heard_at_s = now_s - silent_s
                self._heard_at_s[address] = max(heard_at_s, self._heard_at_s.get(address, heard_at_s))
                if is_lost and report.parent != _NO_MODEM:
                    lost_at_s = heard_at_s + _EVIDENCE_DELAY_MAX_S
                    self._lost_at_s[address] = max(lost_at_s, self._lost_at_s.get(address, lost_at_s))

    def encode_snapshot(self, now_s: float) -> list[bytes]:
        """Return the table in parts that `merge_snapshot_part` accepts."""
        entries = []
        for address, heard_at_s in self._heard_at_s.items():
            report, gateway, received_at_s = self._reports.get(address, (None, 0, now_s))
            fields = gateway, round(now_s - received_at_s), REPORT.pack(*report) if report else b""
            entries.append(
                _SNAPSHOT_ENTRY.pack(address, round(now_s - heard_at_s), self._is_lost(address), *fields)
            )
        header = _UPTIME.pack(round(now_s - self._started_at_s))
        offsets = range(0, max(len(entries), 1), _ENTRIES_PER_PART)
        return [header + b"".join(entries[offset : offset + _ENTRIES_PER_PART]) for offset in offsets]

    def merge_snapshot_part(self, part: bytes, now_s: float) -> None:
        try:
            (uptime_s,) = _UPTIME.unpack_from(part)
            entries = list(_SNAPSHOT_ENTRY.iter_unpack(part[_UPTIME.size :]))
        except struct.error as error:
            raise MalformedPacketError(f"health snapshot part cannot have {len(part)} bytes") from error
        self._started_at_s = now_s - uptime_s
        for address, silent_s, is_lost, gateway, age_s, report in entries:
            if self._roster.get_role(address) in _SILENCE_TIMEOUTS_S:
                self._heard_at_s[address] = now_s - silent_s
                self._lost_at_s[address] = now_s if is_lost else -math.inf
                if gateway:
                    self._reports[address] = HealthReport._make(REPORT.unpack(report)), gateway, now_s - age_s

    def list_records(self, now_s: float) -> list[dict[str, Any]]:
        """Return one record for each relay and gateway. docs/operation.md lists the fields."""
        return [
            self._create_record(address, role, now_s)
            for role in _SILENCE_TIMEOUTS_S
            for address in self._roster.list_short_addresses(role)
        ]

    def _create_record(self, address: int, role: Role, now_s: float) -> dict[str, Any]:
        heard_at_s = self._heard_at_s.get(address)
        report = self._format_report(address, now_s)
        if self._is_silent(address, now_s):
            state = "silent"
        elif heard_at_s is None:
            state = "unknown"
        elif self._get_parent(address) == _NO_MODEM:
            state = "no_modem"
        elif now_s - self._get_report_time_s(address) > _SILENCE_TIMEOUTS_S[role]:
            state = "no_uplink"  # A gateway hears its radio, but its reports do not arrive.
        elif self._is_behind_failure(address, now_s):
            state = "unconfirmed"
        else:
            state = "congested" if report and report["queue_percent"] >= _CONGESTED_QUEUE_PERCENT else "up"
        return {
            "call_sign": self._roster.get_call_sign(address),
            "role": role.name.lower(),
            "state": state,
            "silent_s": None if heard_at_s is None else round(now_s - heard_at_s),
            "report": report,
        }

    def _is_lost(self, address: int) -> bool:
        return address in self._lost_at_s and self._heard_at_s[address] <= self._lost_at_s[address]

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
                return address == _NO_MODEM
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
            "parent": None if report.parent == _NO_MODEM else self._roster.get_call_sign(report.parent),
            "uptime_s": 60 * report.uptime_minutes,
            "handheld_count": report.handheld_count,
            "airtime_percent": report.airtime_steps / _AIRTIME_STEPS_PER_PERCENT,
            "queue_percent": report.queue_percent,
            "drop_count": report.drop_count,
        }
