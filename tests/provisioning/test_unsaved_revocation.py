"""A revocation takes effect at a coordinator that cannot save the roster."""

from unittest.mock import Mock

import pytest
from support.command import create_command_district, submit_message
from support.membership import revoke_node

from ridgemesh.core.errors import StorageError

UPDATE_IS_UNSAVED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a revocation applies only once it is saved"
)


@pytest.mark.parametrize("is_disk_full", [False, pytest.param(True, marks=UPDATE_IS_UNSAVED)])
def test_coordinator_with_a_full_disk_does_not_send_a_revoked_author_s_order(is_disk_full):
    simulation = create_command_district(coordinator_count=3)
    (_, peer, author), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(handheld)
    message_id = submit_message(author, handheld.address, "Abandon the search")
    simulation.advance_time(10)
    simulation.crash_node(author)
    if is_disk_full:
        peer.host.membership.store = Mock(save_roster=Mock(side_effect=StorageError("disk is full")))
    revoke_node(simulation, author)
    simulation.advance_time(120)
    attempt_count = peer.node.messenger.get_status(peer.host.now_s)["attempts"]
    assert (peer.get_status(message_id), attempt_count) == ("failed", 0)
