"""A simulated district with the stream log, whose switch must be on."""

from support.command import submit_message

from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.messaging.store.database import open_database


def deliver_message(simulation, sender, content, timeout_s=120, **options):
    message_id = submit_message(sender, COMMAND_RECIPIENT, content, **options)
    simulation.wait_until(lambda: sender.get_status(message_id) == "delivered", timeout_s)
    return message_id


def get_prover(simulation, sender, message_id):
    signer = sender.store.get_outbox_message(message_id).proof.signer
    return next(node for node in simulation.coordinators if node.address == signer)


def get_log_status(node):
    return node.get_node_status()["incident_log"]


def destroy_disk(simulation, node):
    """Stop `node`, which starts next with an empty disk."""
    simulation.crash_node(node, "empty")
    if node.host.database:
        node.host.database = open_database(":memory:")


def stop_nodes(simulation, *nodes):
    for node in nodes:
        if node.node:
            simulation.crash_node(node)


def start_coordinator(simulation, node, timeout_s=30):
    simulation.restart_node(node)
    simulation.wait_until(lambda: get_log_status(node)["state"] != "catching_up", timeout_s)
