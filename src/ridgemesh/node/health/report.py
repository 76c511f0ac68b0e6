"""The health report of a radio node, and the links that follow it."""

import struct
from collections.abc import Iterable
from typing import Any, NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import ModemPort
from ridgemesh.core.protocol import RELEASE
from ridgemesh.node.membership import Membership

GATEWAY_INTERVAL_S = 60.0
# A relay's report waits for other upward traffic, whose frame it shares, until the maximum.
RELAY_INTERVAL_MIN_S = 600.0
RELAY_INTERVAL_MAX_S = 900.0

ADDRESS = struct.Struct(">H")
REPORT = struct.Struct(">HHBBBBBbHHH")
NO_MODEM = 0xFFFF  # In a report's `parent` field.
NO_MARGIN = -128
AIRTIME_STEPS_PER_PERCENT = 4

_LINK = struct.Struct(">HHb")  # short address and its flags, seconds since its last frame, margin
_FLAG = 0x8000  # In a link: the neighbor is lost.
_FAILED_RECEIVER_FLAG = 0x4000
_FLASH_FAILED_FLAG = 0x80
_BATTERY_PERCENT_CODE_MAX = 101
_RELEASE_BASE = 40
_ANSWER_LINK_COUNT = 8
_LINK_SILENCE_MAX_S = 600


class HealthReport(NamedTuple):
    """Values saturate. `airtime_steps` and `drop_count` cover the time since the previous report."""

    parent: int
    uptime_minutes: int
    handheld_count: int
    airtime_steps: int
    queue_code: int  # The percentage in use, and `_FLASH_FAILED_FLAG`.
    drop_count: int
    overload_percent: int  # The share of about the last ten minutes in which the node throttled its senders.
    parent_margin_db: int
    battery_code: int  # 0: unknown; 1 to 101: the percentage plus 1; above that, millivolts.
    release_code: int  # The three numbers of the release, in base `_RELEASE_BASE`.
    key_epoch: int

    @property
    def queue_percent(self) -> int:
        return self.queue_code % _FLASH_FAILED_FLAG

    @property
    def has_flash_failed(self) -> bool:
        return self.queue_code >= _FLASH_FAILED_FLAG

    @property
    def release(self) -> str:
        return ".".join(str(self.release_code // _RELEASE_BASE**power % _RELEASE_BASE) for power in (2, 1, 0))

    def get_battery(self) -> dict[str, float | None]:
        code, is_voltage = self.battery_code, self.battery_code > _BATTERY_PERCENT_CODE_MAX
        return {
            "battery_voltage_v": code / 1000 if is_voltage else None,
            "battery_percent": code - 1 if code and not is_voltage else None,
        }


class LinkMargin(NamedTuple):
    address: int
    silent_s: int
    margin_db: int = NO_MARGIN
    is_lost: bool = False
    has_failed_receiver: bool = False

    def encode(self) -> bytes:
        flags = self.is_lost * _FLAG | self.has_failed_receiver * _FAILED_RECEIVER_FLAG
        return _LINK.pack(self.address | flags, min(self.silent_s, 0xFFFF), self.margin_db)


def _encode_margin(margin_db: float | None) -> int:
    return NO_MARGIN if margin_db is None else max(min(round(margin_db), 127), -127)


def _encode_release(release: str) -> int:
    major, minor, patch = map(int, release.split("."))
    return (major * _RELEASE_BASE + minor) * _RELEASE_BASE + patch


def _encode_battery(modem: ModemPort) -> int:
    if (voltage_v := modem.readings.get("battery_voltage_v", 0)) * 1000 > _BATTERY_PERCENT_CODE_MAX:
        return min(round(1000 * voltage_v), 0xFFFF)
    return round(modem.readings.get("battery_percent", -1)) + 1


def encode_links(neighbors: Iterable[dict[str, Any]]) -> bytes:
    """`neighbors` are as in the radio status. The margin of one that has long been silent is omitted."""
    return b"".join(
        LinkMargin(
            neighbor["short_address"],
            neighbor["silent_s"],
            _encode_margin(neighbor["margin_db"] if neighbor["silent_s"] < _LINK_SILENCE_MAX_S else None),
            has_failed_receiver=neighbor.get("has_failed_receiver", False),
        ).encode()
        for neighbor in neighbors
    )


def parse_report(data: bytes) -> tuple[HealthReport, list[LinkMargin]]:
    try:
        report, links = HealthReport._make(REPORT.unpack_from(data)), _LINK.iter_unpack(data[REPORT.size :])
    except struct.error as error:
        raise MalformedPacketError(f"health report has an invalid size of {len(data)} bytes") from error
    return report, [
        LinkMargin(
            field % _FAILED_RECEIVER_FLAG, silent_s, db, field >= _FLAG, bool(field & _FAILED_RECEIVER_FLAG)
        )
        for field, silent_s, db in links
    ]


def split_requester(payload: bytes) -> tuple[int, bytes]:
    """Return the coordinator whose trace the radio `payload` answers, or 0, and the report."""
    field = int.from_bytes(payload[: ADDRESS.size])
    return (field % _FLAG, payload[ADDRESS.size :]) if _FLAG < field < NO_MODEM else (0, payload)


class HealthSampler:
    def __init__(self, modem: ModemPort, membership: Membership, now_s: float) -> None:
        self.has_flash_failed = self.is_unheard = False
        self._modem = modem
        self._membership = membership
        self._booted_at_s = self._sampled_at_s = now_s
        self._airtime_s = 0.0
        self._drop_count = 0

    def create_report(self, radio_status: dict[str, Any], now_s: float) -> bytes:
        elapsed_s = max(now_s - self._sampled_at_s, 1)  # After a pause, two reports can be due at once.
        airtime_percent = 100 * (radio_status["airtime_s"] - self._airtime_s) / elapsed_s
        values = (
            radio_status["handheld_count"],
            round(airtime_percent * AIRTIME_STEPS_PER_PERCENT),
            100 * radio_status["queued_bytes"] // radio_status["queue_capacity_bytes"]
            + _FLASH_FAILED_FLAG * self.has_flash_failed,
            radio_status["packets_dropped"] - self._drop_count,
            radio_status["overload_percent"],
        )
        self._sampled_at_s = now_s
        self._airtime_s, self._drop_count = radio_status["airtime_s"], radio_status["packets_dropped"]
        has_radio = self._modem.is_connected and not self.is_unheard
        parent = next(iter(radio_status["path"]), 0) if has_radio else NO_MODEM
        margins_db = (
            entry["margin_db"] for entry in radio_status["neighbors"] if entry["short_address"] == parent
        )
        return REPORT.pack(
            parent,
            min(int(now_s - self._booted_at_s) // 60, 0xFFFF),
            *(min(value, 0xFF) for value in values),
            _encode_margin(next(margins_db, None)),
            _encode_battery(self._modem),
            _encode_release(RELEASE),
            self._membership.key_epoch,
        )

    def create_answer(self, probe: bytes, radio_status: dict[str, Any], now_s: float) -> bytes:
        """Return the answer to a trace's `probe`, which is the requester's short address."""
        neighbors = sorted(radio_status["neighbors"], key=lambda entry: -(entry["margin_db"] or 0))
        header = ADDRESS.pack(ADDRESS.unpack(probe)[0] | _FLAG)
        return header + self.create_report(radio_status, now_s) + encode_links(neighbors[:_ANSWER_LINK_COUNT])
