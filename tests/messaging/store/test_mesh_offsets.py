"""After a restore, the mesh clock still measures the age of each database's messages."""

import pytest
from support.messaging import MemberNetwork

from ridgemesh.incident.log import IncidentLog
from ridgemesh.messaging.store.mesh_offsets import merge_mesh_offsets
from ridgemesh.messaging.store.salvage import Salvager
from ridgemesh.testbed.sim.host import create_memory_database

TIMEBASE_ID = b"mesh"


def boot_host(endpoint, downtime_s=0):
    network = endpoint.network
    network.now_s += downtime_s
    endpoint.reboot_host()
    endpoint.messenger.record_mesh_time(TIMEBASE_ID, network.now_s, network.now_s)
    network.advance_time(1)


def merge_databases(endpoint, images, directory):
    paths = [directory / str(index) for index in range(len(images))]
    for path, image in zip(paths, images, strict=True):
        path.write_bytes(image)
    endpoint.database, address = create_memory_database(), endpoint.identity.address
    salvager = Salvager(
        endpoint.database,
        lambda store: IncidentLog(store, address, endpoint.network.roster),
        endpoint.get_utc_s(),
    )
    salvager.merge_files(paths, False)


@pytest.mark.parametrize(("downtime_s", "expected_status"), [(600, "delivered"), (7200, "failed")])
@pytest.mark.parametrize("steady_lead_s", [-86_400, 0, 86_400])
def test_restored_order_expires_by_its_true_age(tmp_path, steady_lead_s, downtime_s, expected_status):
    """A steady clock lags by its host's time without power, and leads if the first wall time was fast."""
    network = MemberNetwork()
    node, peer = network.endpoints
    node.has_route, node.clock_error_s = False, steady_lead_s
    boot_host(node)
    node.clock_error_s = 0
    order = node.send_message(peer, "Cross the river now", expiry_s=3600)
    backup, node.database = node.database.serialize(), create_memory_database()
    boot_host(node, 60)
    node.send_message(peer, "From the empty disk")
    merge_databases(node, [backup, node.database.serialize()], tmp_path)
    node.has_route = True
    boot_host(node, downtime_s)
    network.advance_time(300)
    assert node.get_message_status(order) == expected_status
    assert ("Cross the river now" in peer.list_event_contents("shown")) == (expected_status == "delivered")


def test_backup_of_the_same_database_leaves_its_offsets():
    boots = {0.0: {TIMEBASE_ID: 5}, 100.0: {TIMEBASE_ID: 50}}
    assert merge_mesh_offsets(({0.0: {TIMEBASE_ID: 5}}, 80), (boots, 200)) == boots


def test_boots_of_diverged_databases_measure_nothing():
    common = {0.0: {TIMEBASE_ID: 5}}
    histories = (common | {100.0: {TIMEBASE_ID: 50}}, 300), (common | {60.0: {TIMEBASE_ID: 900}}, 200)
    assert merge_mesh_offsets(*histories) == common | {60.0: {}, 100.0: {}}
