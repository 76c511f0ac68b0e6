"""The copies of SOS alerts that gateways keep for a coordinator with an empty log and no peer."""

from random import Random
from unittest.mock import Mock

import pytest
from support.membership import revoke_node
from support.simulation import call_node, create_simulation

from ridgemesh.core.arena import Arena
from ridgemesh.gateway.alert_cache import ALERT_BYTES_MAX, COPY_LIFETIME_S, AlertCache
from ridgemesh.gateway.whitelist.hash_table import HashTable
from ridgemesh.incident.alert_backup import REFRESH_INTERVAL_S
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import Location, get_notice
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.positions import Position


def create_district(**options):
    """Only the first coordinator runs."""
    simulation = create_simulation(coordinator_count=2, backbone={"announces_per_s": 0.1}, **options)
    simulation.crash_node(simulation.coordinators[1])
    simulation.advance_time(60)
    return simulation


def call_service(node, method, *arguments, **options):
    return call_node(node, method, SosService(node.node.messenger), *arguments, **options)


def send_proven_alert(simulation, sender, text="Broken leg"):
    position = Position(sender.address, Location(46.5, 7.5), sender.host.get_utc_s())
    message = call_service(sender, SosService.send_alert, position, text=text).message
    simulation.wait_until(lambda: sender.get_status(message.message_id) == "delivered")
    return get_notice(message).notice_id


def list_alerts(node):
    return SosService(node.node.messenger).list_alerts()


def change_shift(simulation, *other_stopped_nodes):
    """Stop every handheld, so that no repetition helps, and return the second coordinator's alerts."""
    day, night = simulation.coordinators
    for node in day, *simulation.handhelds, *other_stopped_nodes:
        simulation.crash_node(node)
    simulation.advance_time(600)
    night.host.database = open_database(":memory:")
    simulation.restart_node(night)
    simulation.advance_time(20)
    return list_alerts(night)


@pytest.mark.parametrize("stopped_gateway_index", range(4))
def test_next_coordinator_shows_the_sos_of_a_dead_radio_with_its_time_of_reception(stopped_gateway_index):
    simulation = create_district(gateway_count=4)
    send_proven_alert(simulation, simulation.handhelds[0])
    (expected,) = list_alerts(simulation.coordinators[0])
    (alert,) = change_shift(simulation, simulation.gateways[stopped_gateway_index])
    assert (alert.state, alert.message, alert.heard_at_s) == ("open", expected.message, expected.heard_at_s)


@pytest.mark.parametrize("end_alert", [SosService.cancel_alert, SosService.close_alert])
def test_ended_sos_is_not_shown_and_an_acknowledged_one_is(end_alert):
    simulation = create_district()
    day, (first, second) = simulation.coordinators[0], simulation.handhelds
    ended_id, acknowledged_id = send_proven_alert(simulation, first), send_proven_alert(simulation, second)
    call_service(day, SosService.acknowledge_alert, acknowledged_id)
    call_service(first if end_alert is SosService.cancel_alert else day, end_alert, ended_id)
    simulation.wait_until(lambda: any(alert.end for alert in list_alerts(day)))
    simulation.advance_time(1)
    assert [get_notice(alert.message).notice_id for alert in change_shift(simulation)] == [acknowledged_id]


def test_restarted_gateway_gets_the_copy_again():
    simulation = create_district()
    (gateway,), sender = simulation.gateways, simulation.handhelds[0]
    send_proven_alert(simulation, sender)
    simulation.crash_node(gateway, "empty")
    simulation.restart_node(gateway)
    simulation.advance_time(REFRESH_INTERVAL_S + 10)
    assert len(change_shift(simulation)) == 1


def test_long_text_is_truncated_until_a_peer_supplies_it():
    simulation, text = create_district(), Random(1).randbytes(500).hex()
    send_proven_alert(simulation, simulation.handhelds[0], text)
    simulation.advance_time(REFRESH_INTERVAL_S)
    (alert,) = change_shift(simulation)
    assert len(get_notice(alert.message).text) > 20 and text.startswith(get_notice(alert.message).text)
    simulation.restart_node(simulation.coordinators[0])
    simulation.advance_time(30)
    for node in simulation.coordinators:
        assert [get_notice(alert.message).text for alert in list_alerts(node)] == [text]


def test_many_alerts_of_one_sender_evict_no_other():
    simulation = create_district()
    first, second = simulation.handhelds
    send_proven_alert(simulation, first)
    for index in range(45):
        send_proven_alert(simulation, second, Random(index).randbytes(30).hex())
    senders = [alert.message.sender for alert in change_shift(simulation)]
    assert sorted(senders) == sorted([first.address, second.address, second.address])


def test_gateway_and_revoked_coordinator_cannot_read_a_copy():
    simulation = create_district()
    (day, night), (gateway,) = simulation.coordinators, simulation.gateways
    simulation.restart_node(night)
    revoke_node(simulation, night)
    simulation.advance_time(300)
    send_proven_alert(simulation, simulation.handhelds[0])
    (copy,) = gateway.node.boundary._alerts._load_copies(gateway.host.now_s)
    assert simulation.handhelds[0].address not in copy.content
    night.node._alert_backup.receive_copy(copy.content)
    assert (len(list_alerts(day)), list_alerts(night)) == (1, [])


class CacheRig:
    def __init__(self):
        self.table, self._channel = HashTable(Arena(65_536), "remote", 1200, 8), Mock()
        self.cache = AlertCache(self.table, self._channel)

    def list_copies(self, now_s=0):
        self._channel.reset_mock()
        self.cache.receive_message(1, b"", now_s)
        return [call.args[2] for call in self._channel.send_message.call_args_list]


def test_cache_keeps_the_newest_copies_until_they_expire():
    rig, copies = CacheRig(), [bytes([index]) * 190 for index in range(1, 60)]
    for content in *copies, copies[-1], copies[-2][:6]:
        rig.cache.receive_message(1, content, 0)
    assert rig.list_copies(COPY_LIFETIME_S - 1) == [*copies[-ALERT_BYTES_MAX // 200 : -2], copies[-1]]
    assert rig.list_copies(COPY_LIFETIME_S) == []


def test_whitelist_overwrites_the_cache_and_the_cache_no_address():
    rig, random = CacheRig(), Random(1)
    addresses = [random.randbytes(16) for _ in range(1200)]
    for address in addresses:
        rig.table.set_value(address, 1)
        rig.cache.receive_message(1, address * 5, 0)
        assert all(content == content[:16] * 5 for content in rig.list_copies())
    assert rig.list_copies() == [] and all(map(rig.table.get_value, addresses))
    for address in addresses:
        rig.table.remove_key(address)
    assert rig.list_copies() == []
