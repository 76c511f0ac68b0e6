"""When a path exists between two nodes, computed from a scenario alone."""

from itertools import pairwise

from ridgemesh.node.config import ROUTER_ROLES, UPLINK_ROLES
from ridgemesh.testbed.scenario.model import FaultEvent, SetLinksEvent

_HUB = ""


class Connectivity:
    def __init__(self, scenario):
        self._scenario = scenario
        self._forwarders = {_HUB, *scenario.get_names(*ROUTER_ROLES)}
        self._faults = [event for event in scenario.events if isinstance(event, FaultEvent)]
        self._moves = [event for event in scenario.events if isinstance(event, SetLinksEvent)]
        self._change_times_s = sorted(
            {event.at_s for event in self._faults + self._moves}
            | {fault.at_s + fault.duration_s for fault in self._faults}
        )

    def compute_longest_connection_s(self, sender, recipient, start_s, end_s):
        """Return the longest uninterrupted time with a path, between `start_s` and `end_s`."""
        times_s = [start_s, *(time_s for time_s in self._change_times_s if start_s < time_s < end_s), end_s]
        longest_s = current_s = 0
        for from_s, until_s in pairwise(times_s):
            current_s = current_s + until_s - from_s if self._has_path(sender, recipient, from_s) else 0
            longest_s = max(longest_s, current_s)
        return longest_s

    def _has_path(self, sender, recipient, at_s):
        pairs = self._list_connected_pairs(at_s)
        reached, frontier = set(), {sender}
        while frontier:
            neighbors = {name for pair in pairs if pair & frontier for name in pair} - reached
            reached |= neighbors
            frontier = neighbors & self._forwarders
        return recipient in reached

    def _list_connected_pairs(self, at_s):
        links = self._scenario.links
        for move in self._moves:
            if move.at_s <= at_s:
                links = [link for link in links if move.node not in link[:2]] + list(move.links)
        faults = [fault for fault in self._faults if fault.at_s <= at_s < fault.at_s + fault.duration_s]
        stopped = {fault.node for fault in faults if fault.type != "uplink_outage"}
        online = set(self._scenario.get_names(*UPLINK_ROLES)) - {fault.node for fault in faults}
        pairs = [set(link[:2]) for link in links] + [{name, _HUB} for name in online]
        return [pair for pair in pairs if not pair & stopped]


def measure_connected_delays_s(simulator):
    """Return, by event index, the longest time for which each message had a path and was still pending."""
    connectivity = Connectivity(simulator.scenario)
    return {
        record.event.index: connectivity.compute_longest_connection_s(
            record.event.sender,
            record.event.recipient,
            record.submitted_at_s,
            record.delivered_at_s or record.failed_at_s or simulator.scheduler.now_s,
        )
        for record in simulator.runner.recorder.messages.records.values()
    }
