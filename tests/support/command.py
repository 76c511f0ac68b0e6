"""Coordinators in a simulated district, with their clocks, disks and partitions."""

from dataclasses import replace
from types import SimpleNamespace

from support.simulation import call_node, create_simulation

from ridgemesh.incident.accountability import Accountability
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import get_notice
from ridgemesh.node.factory import create_node


def create_command_district(coordinator_count=2, latency_s=0.08, **options):
    backbone = {"announces_per_s": 0.1, "latency_s": latency_s}
    return create_simulation(coordinator_count=coordinator_count, backbone=backbone, **options)


def submit_message(node, recipient, content, **options):
    return call_node(node, node.node.messenger.send_message, recipient, content, **options).message_id


def raise_alert(simulation, node):
    """Return the notice id once the SOS has a proof."""
    message = call_node(node, SosService(node.node.messenger).send_alert, None).message
    simulation.wait_until(lambda: node.get_status(message.message_id) == "delivered")
    return get_notice(message).notice_id


def restart_with_steady_clock(simulation, node, boot_id="first"):
    """Restart the process of `node`, which is not crashed. Another `boot_id` stands for a power cycle."""
    system = SimpleNamespace(
        get_boot_id=lambda: boot_id,
        get_uptime_s=lambda: simulation.scheduler.now_s,
        get_free_bytes=lambda: 1e12,
    )
    node.host.close_connection()
    node.host.power_off()
    node.host.power_on(
        lambda context, now_s: create_node(
            replace(context, endpoint=replace(context.endpoint, host=system)), now_s
        )
    )


def set_disk_failing(node, is_failing=True):
    node.host.database.execute(f"PRAGMA query_only = {is_failing}")


def list_team_states(messenger, sos_senders=()):
    return [team.state for team, _ in Accountability(messenger.context, 1800, sos_senders).list_teams()]


def list_log_bodies(store):
    return [body for (body,) in store.execute_statement("SELECT body FROM incident_log ORDER BY row_id")]


def exchange_logs(*endpoints):
    """Give each of the coordinators of a `MemberNetwork` the entries of the others."""
    bodies = [body for endpoint in endpoints for body in list_log_bodies(endpoint.store)]
    for endpoint in endpoints:
        offset_s = endpoint.messenger.context.clock.get_offset_s()
        endpoint.messenger.log.merge_entries(bodies, endpoint.get_utc_s(), offset_s)
