"""Shares the health table among coordinators, so that a gateway reports to a bounded number of them.

Gateways report to the collectors: the first coordinators of the roster. Any other coordinator requests a
snapshot from one collector while its table is being read.
"""

import math
from collections.abc import Callable
from typing import Any

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.node.health.table import HealthTable

COLLECTOR_COUNT = 20
REQUEST_INTERVAL_S = 10.0
SNAPSHOT_LIFETIME_S = 60.0


def list_collectors(roster: Roster) -> list[int]:
    return roster.list_short_addresses(Role.COORDINATOR)[:COLLECTOR_COUNT]


class HealthReplicator:
    """`send_message(coordinator, message, now_s)` sends a tagged packet. An empty message is a request."""

    def __init__(
        self,
        roster: Roster,
        own_short_address: int,
        send_message: Callable[[int, bytes, float], None],
        now_s: float,
    ) -> None:
        self._roster = roster
        self._own_short_address = own_short_address
        self._send_message = send_message
        self.table = HealthTable(roster, now_s)
        self._collector_index = own_short_address
        self._requested_at_s = self._answered_at_s = -math.inf

    def receive_message(self, source: int, message: bytes, now_s: float) -> None:
        match self._roster.get_role(source):
            case Role.GATEWAY:
                self.table.receive_message(source, message, now_s)
            case Role.COORDINATOR if message:
                self.table.merge_snapshot_part(message, now_s)
                self._answered_at_s = now_s
            case Role.COORDINATOR:
                for part in self.table.encode_snapshot(now_s):
                    self._send_message(source, part, now_s)

    def list_records(self, now_s: float) -> list[dict[str, Any]]:
        """Return the table. Without a recent snapshot, a non-collector lists every state as `unknown`."""
        collectors = list_collectors(self._roster)
        if collectors and self._own_short_address not in collectors:
            if now_s > self._answered_at_s + SNAPSHOT_LIFETIME_S:
                self.table = HealthTable(self._roster, now_s)
            if now_s >= self._requested_at_s + REQUEST_INTERVAL_S:
                self._collector_index += self._answered_at_s < self._requested_at_s
                self._requested_at_s = now_s
                self._send_message(collectors[self._collector_index % len(collectors)], b"", now_s)
        return self.table.list_records(now_s)
