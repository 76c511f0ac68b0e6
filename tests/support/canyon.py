"""A small district with a canyon: handhelds that hear only each other."""

from dataclasses import replace
from itertools import combinations

from support.simulation import create_chain, create_simulation

from ridgemesh.core.radio_packet import CUSTODY_KINDS, NEARBY_ADDRESS
from ridgemesh.node.factory import create_node
from ridgemesh.radio.fragments import get_whole_kind
from ridgemesh.radio.wire.frame import extract_packets


def create_canyon(chain_length=1, seed=1, *, extra_links=(), radio=None, **options):
    """Return a district with handheld0 on the rim, and a chain of `chain_length` handhelds below it."""
    names = [f"handheld{index}" for index in range(chain_length + 1)]
    links = [*create_chain("gateway0", "relay0", *names), *extra_links]
    options = {"startup_s": 240, "backbone": {"announces_per_s": 0}} | options
    return create_simulation(seed, links=links, radio=radio or {}, **options)


def create_node_without_custody(context, now_s):
    return create_node(replace(context, custody_flash=None), now_s)


def create_clique(*names):
    return [[first, second, 20, 0] for first, second in combinations(names, 2)]


def move_node(simulation, node, *neighbors):
    """Give `node` links to `neighbors` alone."""
    simulation.apply_event(
        "set_links", node=node, links=[[node.name, other.name, 20, 0] for other in neighbors]
    )


def submit_message(simulation, sender, event_type="send", **fields):
    """Apply a `send` or `sos` event, and return the message id."""
    event = simulation.apply_event(event_type, **{"from": sender}, **fields)
    records = simulation.runner.recorder.messages.records.values()
    return next(record.message_id for record in records if record.event is event)


def wait_for_delivery(simulation, sender, message_id, timeout_s=120):
    """Return the time that it took."""
    start_s = simulation.scheduler.now_s
    while sender.get_status(message_id) != "delivered":
        assert simulation.scheduler.now_s < start_s + timeout_s, f"no proof after {timeout_s=}"
        simulation.advance_time(1)
    return simulation.scheduler.now_s - start_s


def create_team(member_count, seed=1):
    """Return a district, and its handhelds. They hear each other, and no relay."""
    names = [f"handheld{index}" for index in range(member_count)]
    options = {"gateway_count": 1, "backbone": {"announces_per_s": 0}}
    simulation = create_simulation(seed, links=create_clique(*names), startup_s=240, **options)
    return simulation, simulation.handhelds


def get_custody(node, message_id):
    """Return the status and the call sign of the holder of a copy, or None."""
    custody = node.node.find_custody(message_id)
    return custody and (custody.status, node.host.membership.roster.get_call_sign(custody.holder))


def list_peer_frames(simulation):
    """Return the time, sender, bytes and packets of each frame of custody between handhelds."""
    frames = ((line, bytes.fromhex(line["frame"])) for line in simulation.read_trace("transmitted"))
    return [
        (line["at_s"], line["node"], frame, packets)
        for line, frame in frames
        if (packets := extract_packets(frame))
        and packets[0].destination == NEARBY_ADDRESS
        and get_whole_kind(packets[0]) in CUSTODY_KINDS
    ]
