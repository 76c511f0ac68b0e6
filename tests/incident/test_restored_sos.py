"""A handheld returns with a backup from before the end of its SOS."""

import pytest
from support.command import create_command_district
from support.simulation import call_node

from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import get_notice
from ridgemesh.testbed.sim.host import create_memory_database

FORGEABLE_BY_A_HANDHELD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a sender lets no other handheld end its SOS"
)


def get_service(node):
    return SosService(node.node.messenger)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("end", "is_for_command"),
    [("cancelled", True), ("closed", True), pytest.param("cancelled", False, marks=FORGEABLE_BY_A_HANDHELD)],
)
def test_restored_handheld_learns_that_its_sos_has_ended(end, is_for_command):
    simulation = create_command_district()
    (handheld, other), base = simulation.handhelds, simulation.coordinators[0]
    recipients = [] if is_for_command else [other.address]
    alert = call_node(handheld, get_service(handheld).send_alert, None, recipients=recipients)
    notice_id = get_notice(alert.message).notice_id
    simulation.advance_time(60)
    handheld.host.database.backup(backup := create_memory_database())
    if end == "cancelled":
        call_node(handheld, get_service(handheld).cancel_alert, notice_id)
    else:
        call_node(base, get_service(base).close_alert, notice_id)
    simulation.advance_time(600)

    simulation.crash_node(handheld)
    handheld.host.database = backup
    simulation.restart_node(handheld)
    simulation.advance_time(300)
    assert get_service(handheld).get_alert(notice_id).state in (end, "closed")
