"""Shares the health table among coordinators, so that a gateway reports to a bounded number of them.

Gateways report to the collectors: the first coordinators of the roster. Any other coordinator requests a
snapshot from one collector while its table is being read.
"""

import math

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.node.health.table import HealthTable

COLLECTOR_COUNT = 20
REQUEST_INTERVAL_S = 10.0
SNAPSHOT_LIFETIME_S = 60.0
SNAPSHOT_REQUEST = b""

_REPORT_ACK = b""  # It shows a gateway that its uplink reaches a coordinator.


def list_collectors(roster: Roster) -> list[int]:
    return roster.list_short_addresses(Role.COORDINATOR)[:COLLECTOR_COUNT]


class HealthReplicator:
    def __init__(self, roster: Roster, own_short_address: int, now_s: float) -> None:
        self._roster = roster
        self._own_short_address = own_short_address
        self.table = HealthTable(roster, now_s)
        self._collector_index = own_short_address
        self._requested_at_s = self._answered_at_s = -math.inf

    def receive_message(self, source: int, message: bytes, now_s: float) -> list[bytes]:
        """Return the replies to `source`."""
        match self._roster.get_role(source):
            case Role.GATEWAY:
                if message != source.to_bytes(2):  # Without a report, it only requests the acknowledgement.
                    self.table.receive_message(source, message, now_s)
                return [_REPORT_ACK] if message.startswith(source.to_bytes(2)) else []
            case Role.COORDINATOR if message == SNAPSHOT_REQUEST:
                return self.table.encode_snapshot(now_s)
            case Role.COORDINATOR:
                self.table.merge_snapshot_part(message, now_s)
                self._answered_at_s = now_s
        return []

    def refresh_table(self, now_s: float) -> int | None:
        """Call this before reading `table`. Return the collector to send `SNAPSHOT_REQUEST` to, if any.

        Without a recent snapshot, a non-collector's table has the state `unknown` throughout.
        """
        collectors = list_collectors(self._roster)
        if not collectors or self._own_short_address in collectors:
            return None
        if now_s > self._answered_at_s + SNAPSHOT_LIFETIME_S:
            self.table = HealthTable(self._roster, now_s)
        if now_s < self._requested_at_s + REQUEST_INTERVAL_S:
            return None
        self._collector_index += self._answered_at_s < self._requested_at_s
        self._requested_at_s = now_s
        return collectors[self._collector_index % len(collectors)]
