"""Detects a second gateway or coordinator that runs with this node's keys.

A hub has one path to an address. A probe that a node sends to its own address therefore reaches whichever
instance owns the path.
"""

import math

from ridgemesh.node.updates.alerts import AlertTable

_INTERVAL_S = 20.0
_MISSED_COUNT_MAX = 3


class AddressProbe:
    def __init__(self, alerts: AlertTable) -> None:
        self.due_s = math.inf
        self._alerts = alerts
        self._missed_count = 0
        self._other_instance_id: int | None = None
        self._other_first_seen_s = 0.0

    @property
    def is_path_lost(self) -> bool:
        """Whether to announce again. The other instance's probes then arrive here, and raise the alert."""
        return self._missed_count == _MISSED_COUNT_MAX and not self._alerts.is_duplicated()

    def start_probing(self, now_s: float) -> None:
        self.due_s, self._missed_count = now_s + _INTERVAL_S, 0

    def take_probe(self, now_s: float) -> bytes:
        self.due_s = now_s + _INTERVAL_S
        self._missed_count = self._missed_count % _MISSED_COUNT_MAX + 1
        return self._alerts.instance_id.to_bytes(2)

    def receive_probe(self, payload: bytes, now_s: float) -> None:
        instance_id = int.from_bytes(payload)
        if instance_id == self._alerts.instance_id:
            self._missed_count = 0
        elif instance_id != self._other_instance_id:
            # With three instances, two alternate. Keep the first until its next probe is overdue.
            if self._other_instance_id is None or now_s > self._other_first_seen_s + 1.5 * _INTERVAL_S:
                self._other_instance_id, self._other_first_seen_s = instance_id, now_s
        # After a restart, a stalled connection can deliver the previous instance's probes, but only at once.
        elif now_s > self._other_first_seen_s + _INTERVAL_S / 2:
            self._alerts.record_duplicate_device(now_s)
