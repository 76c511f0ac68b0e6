"""A running district that receives fuzz cases, and the traffic from which their seeds are recorded."""

import json
from contextlib import ExitStack
from unittest.mock import patch

from support.simulation import call_node, create_simulation

from ridgemesh.incident.callouts import answer_callout, list_answers
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.incidents import close_incident, list_incidents, open_incident
from ridgemesh.incident.markers import list_markers
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.incident.timeline import Timeline
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Marker, MarkerKind
from ridgemesh.messaging.notices import get_notice
from ridgemesh.messaging.store.conversations import list_conversations
from ridgemesh.messaging.store.groups import list_received_group_messages
from ridgemesh.messaging.store.positions import list_newest_positions

FAST_RADIO = {"bitrate_bps": 50_000, "preamble_s": 0.005, "sense_delay_s": 0.001}
LONG_TEXT = "".join(chr(0x4E00 + index * 37) for index in range(220))  # It needs fragments or parts.


class DistrictTarget:
    """An exception in any node ends the simulation, and so does a timer that spins.

    A subclass names `recorded_methods` as (class, name). `create_seeds` gets the arguments of each call,
    starting with the instance. `inject_case` gets `header_bytes` integers and the rest of a case, and returns
    whether that passed the outermost check.
    """

    recorded_methods = ()
    header_bytes = 1
    step_s = 0.05

    def __init__(self):
        self.accepted_count, self.seeds = 0, []
        simulation = self.simulation = create_simulation(
            startup_s=0,
            gateway_count=2,
            relay_count=1,
            coordinator_count=2,
            outsider_count=1,
            radio=FAST_RADIO,
            backbone={"announces_per_s": 0.1, "latency_s": 0.01},
        )
        simulation.runner.recorder.record_watchdog_reset = fail_on_watchdog_reset
        # The promise checker decodes what members send, and expects it to be well formed.
        simulation.runner.recorder.boundary.record_uplink_packet = lambda *arguments: None
        simulation.runner.medium.record_transmission = lambda *arguments: None
        self.nodes = list(simulation.nodes.values())
        self.radios = simulation.gateways + simulation.relays + simulation.handhelds
        self.members = simulation.coordinators + simulation.handhelds
        with ExitStack() as patches:
            for owner, name in self.recorded_methods:
                patches.enter_context(patch.object(owner, name, self._wrap_method(getattr(owner, name))))
            self.run_traffic()
        self.seeds = list(dict.fromkeys(self.seeds))

    def _wrap_method(self, method):
        def record_call(*arguments):
            self.seeds += self.create_seeds(*arguments)
            return method(*arguments)

        return record_call

    def run_traffic(self):
        simulation = self.simulation
        coordinator, outsider = simulation.coordinators[0], simulation.outsiders[0]
        handheld, other_handheld = simulation.handhelds
        messenger = coordinator.node.messenger

        def send_message(sender, recipient, content, **options):
            call_node(sender, sender.node.messenger.send_message, recipient, content, **options)
            simulation.advance_time(3)

        simulation.advance_time(60)
        incident = open_incident(messenger, "Lost hiker")
        for content in "Segment 3 clear", LONG_TEXT, Location(46, 7), Location(46.001, 7, 1500, 5):
            send_message(handheld, COMMAND_RECIPIENT, content)
            for peer in coordinator, other_handheld, outsider:
                send_message(handheld, peer.address, content)
                options = {"is_private": False} if peer is coordinator else {}
                send_message(peer, handheld.address, content, **options)
        send_message(outsider, handheld.address, "On a link", is_direct=True)
        send_message(handheld, outsider.address, "On a link", is_direct=True)
        send_message(outsider, coordinator.address, "On a link", is_direct=True)
        send_message(handheld, COMMAND_RECIPIENT, Marker(MarkerKind.CLUE, Location(46, 8), "Glove"))
        call_node(coordinator, GroupService(messenger).send_group_message, None, "Muster", is_callout=True)
        call_node(coordinator, TeamService(messenger).save_team, "North", [handheld.address], "Segment 4")
        call_node(coordinator, coordinator.node.start_trace, handheld.address)
        alert = call_node(handheld, SosService(handheld.node.messenger).send_alert, None, text="Fall")
        simulation.advance_time(30)
        call_node(coordinator, SosService(messenger).acknowledge_alert, get_notice(alert.message).notice_id)
        (callout,) = list_received_group_messages(other_handheld.store, 10)
        call_node(other_handheld, answer_callout, other_handheld.node.messenger, callout, 600)
        close_incident(messenger, incident)
        open_incident(messenger, "Avalanche")
        for node in simulation.gateways[1], simulation.coordinators[1]:
            simulation.crash_node(node, "empty")
            simulation.restart_node(node)
        simulation.advance_time(60)

    def run_case(self, data):
        header = data[: self.header_bytes].ljust(self.header_bytes, b"\0")
        self.accepted_count += self.inject_case(*header, data[self.header_bytes :])
        for node in self.nodes:
            node.host.schedule_timer()
        self.simulation.advance_time(self.step_s)

    def check_state(self):
        """Run the timers that the cases have set, and read what they have stored."""
        self.simulation.advance_time(60)
        for node in self.nodes:
            json.dumps(node.get_node_status(), allow_nan=False)
        for node in self.members:
            store, context = node.store, node.node.messenger.context
            store.list_inbox()
            store.list_outbox()
            list_conversations(store)
            list_newest_positions(store)
            list_markers(store, node.address, 0)
            SosService(node.node.messenger).list_alerts()
            for message in list_received_group_messages(store, 100):
                list_answers(context, get_notice(message).notice_id)
        for node in self.simulation.coordinators:
            now_s, roster = node.host.now_s, node.host.membership.roster
            json.dumps([node.node.list_health_records(now_s), node.node.list_traces(now_s)], allow_nan=False)
            for incident in list_incidents(node.store)[:10]:
                list(Timeline(node.host.database, incident, roster, node.address).generate_events())


def fail_on_watchdog_reset(name):
    raise AssertionError(f"the timer of {name} spins")


def select_item(items, index):
    return items[index % len(items)]


def find_index(nodes, now_s):
    """Return the index of the node whose clock reads `now_s`. Each has its own offset."""
    return [node.host.now_s for node in nodes].index(now_s)
