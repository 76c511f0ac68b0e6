"""Coordinators and the gateways' stores in a simulated district."""

from support.command import list_log_bodies, submit_message

from ridgemesh.gateway.log_store.parts import parse_part
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.testbed.sim.host import create_memory_database


def deliver_message(simulation, sender, content, timeout_s=120, **options):
    message_id = submit_message(sender, COMMAND_RECIPIENT, content, **options)
    simulation.wait_until(lambda: sender.get_status(message_id) == "delivered", timeout_s)
    return message_id


def get_prover(simulation, sender, message_id):
    signer = sender.store.get_outbox_message(message_id).proof.signer
    return next(node for node in simulation.coordinators if node.address == signer)


def get_log_status(node):
    return node.get_node_status()["incident_log"]


def list_stored_parts(gateway):
    ring = gateway.node.boundary._log.store._ring
    return [parse_part(part) for _, part in ring.iterate_parts(0, ring.end_position)]


def has_second_copy(simulation, author, message_id):
    """Return whether another coordinator's log or a gateway's store has the message at this moment."""
    bodies = [
        body for node in simulation.coordinators if node is not author for body in list_log_bodies(node.store)
    ]
    for gateway in (node for node in simulation.gateways if node.node):
        records = {}
        for part in list_stored_parts(gateway):
            records.setdefault(part[:4], set()).add(part)
        for parts in map(list, records.values()):
            if len(parts) == parts[0].part_count:
                bodies += (entry.body for entry in author.node.replica.reader._sealer.open_record(parts))
    return any(message_id in body for body in bodies)


def destroy_disk(simulation, node):
    """Stop `node`, which starts next with an empty disk."""
    simulation.crash_node(node, "empty")
    if node.host.database:
        node.host.database = create_memory_database()


def stop_nodes(simulation, *nodes):
    for node in nodes:
        if node.node:
            simulation.crash_node(node)


def start_coordinator(simulation, node, timeout_s=30):
    simulation.restart_node(node)
    simulation.wait_until(lambda: get_log_status(node)["state"] != "catching_up", timeout_s)
