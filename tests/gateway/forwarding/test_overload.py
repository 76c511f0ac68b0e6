"""P5 while the radio queue fills: who waits, who is told to retry, and which rows the queue borrows."""

from random import Random
from unittest.mock import patch

import pytest
from support.gateway_rig import COORDINATOR, Gateway, create_attached_rig
from support.mentions import send_data
from support.radio_mesh import create_settled_mesh

from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.core import payloads
from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.gateway.whitelist.handheld_cache import ATTRIBUTE_BYTES_MAX, HandheldAttribute, HandheldCache
from ridgemesh.gateway.whitelist.hash_table import LendingHashTable


def test_deferred_message_stays_with_its_sender_until_there_is_capacity():
    rig, gateway, handheld = create_attached_rig()
    packet, dispatcher = (
        Packet(PacketKind.MESSAGE, COORDINATOR, handheld, b"order"),
        rig.coordinator.transport.dispatcher,
    )
    gateway.queued_bytes = 2500  # 20 s of airtime.
    sent_count = len(rig.coordinator.sent_packets)
    dispatcher.send_packet(packet, rig.now_s)
    rig.advance_time(600)
    assert dispatcher.is_waiting(packet) and not gateway.list_messages()
    assert 600 / 30 <= len(rig.coordinator.sent_packets) - sent_count <= 600 / 20 + len(rig.gateways)
    gateway.queued_bytes = 0
    rig.advance_time(31)
    assert gateway.list_messages() == [b"order"] and not dispatcher.is_waiting(packet)


@pytest.mark.parametrize(("queued_bytes", "is_deferred"), [(600, True), (300, False)])
def test_starved_gateway_defers_routine_replies_behind_a_backlog(queued_bytes, is_deferred):
    rig, gateway, handheld = create_attached_rig()
    gateway.queued_bytes, gateway.is_starved = queued_bytes, True
    for payload, is_emergency in (b"routine", False), (b"emergency", True):
        packet = Packet(PacketKind.MESSAGE, COORDINATOR, handheld, payload, is_emergency)
        rig.coordinator.transport.dispatcher.send_packet(packet, rig.now_s)
    rig.advance_time(60)
    assert gateway.list_messages() == [b"routine"] * (not is_deferred) + [b"emergency"]
    gateway.is_starved = False
    rig.advance_time(30)
    assert sorted(gateway.list_messages()) == [b"emergency", b"routine"]


@pytest.mark.parametrize("is_in_cell", [False, True])
def test_gateway_in_a_cell_takes_proofs_until_well_after_it_has_stopped_upward_messages(is_in_cell):
    rig, gateway, handheld = create_attached_rig()
    gateway.queued_bytes, gateway.is_starved, gateway.is_in_cell = 4000, True, is_in_cell
    proof = Packet(PacketKind.PROOF, COORDINATOR, handheld, bytes(65))
    for packet in proof, Packet(PacketKind.MESSAGE, COORDINATOR, handheld, b"order"):
        rig.coordinator.transport.dispatcher.send_packet(packet, rig.now_s)
    rig.advance_time(10)
    assert any(packet.kind is PacketKind.PROOF for packet in gateway.radio_packets) == is_in_cell
    assert not gateway.list_messages()


def test_gateway_is_starved_while_its_replies_wait_for_over_two_minutes():
    mesh = create_settled_mesh(" ".join(f"g0-h{index}" for index in range(1, 6)), loss=0)
    gateway = mesh["g0"]
    with patch.object(gateway.modem, "_is_channel_busy", return_value=True):
        for index in range(18):
            gateway.send_payload(mesh[f"h{1 + index % 5}"].short_address, index.to_bytes(90))
        with patch.object(gateway, "handle_ready"):  # Each frame then takes the whole timeout.
            mesh.advance_time(100)
            assert not gateway.radio.is_starved
            mesh.advance_time(50)
            assert gateway.radio.is_starved
    mesh.advance_time(120)
    assert not gateway.radio.is_starved


def test_reply_stays_with_its_sender_if_the_duty_cycle_cannot_drain_the_backlog(monkeypatch):
    monkeypatch.setattr("support.gateway_rig.RadioParameters", lambda: RadioParameters(duty_cycle_percent=1))
    rig, gateway, handheld = create_attached_rig()
    packet = Packet(PacketKind.MESSAGE, COORDINATOR, handheld, b"order")
    gateway.queued_bytes, gateway.is_queue_stalled = 800, True  # 640 s at this duty cycle.
    gateway.radio_packets += [Packet(PacketKind.FRAGMENT, 0, handheld, bytes([i]) * 124) for i in range(5)]
    rig.coordinator.transport.dispatcher.send_packet(packet, rig.now_s)
    rig.advance_time(60)
    assert rig.coordinator.transport.dispatcher.is_waiting(packet) and not gateway.list_messages()
    gateway.queued_bytes, gateway.is_queue_stalled = 0, False
    rig.advance_time(400)
    assert gateway.list_messages() == [b"order"]


@pytest.mark.parametrize(
    ("queued_bytes", "expected_names"),
    [
        (1400, {"message", "proof", "outsider", "emergency"}),
        (1600, {"proof", "outsider", "emergency"}),
        (2900, {"outsider", "emergency"}),
    ],
)
def test_senders_that_can_retry_wait_first(queued_bytes, expected_names):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    send_data(gateway, handheld, generate_identity(rig.random))
    gateway.queued_bytes = queued_bytes
    for kind, name in (
        (PacketKind.MESSAGE, "message"),
        (PacketKind.PROOF, "proof"),
        (PacketKind.MESSAGE, "emergency"),
    ):
        packet = Packet(kind, COORDINATOR, handheld, name.encode(), name == "emergency")
        rig.coordinator.transport.send_packet(packet, rig.now_s)
    rig.advance_time(2)
    names = {
        payload.decode() for payload in gateway.list_messages() + gateway.list_messages(PacketKind.PROOF)
    }
    replies = (
        BackbonePacket(PacketType.DATA, rig.identities[handheld].address, rig.random.randbytes(240))
        for _ in range(7)
    )
    names |= (
        {"outsider"} if all(map(gateway.inject_packet, replies)) else set()
    )  # Beyond the guaranteed share.
    assert names == expected_names


@pytest.mark.parametrize(("payload_bytes", "expected_count"), [(200, 2), (50, 8)])
def test_busy_sender_leaves_capacity_for_a_short_message_of_another(payload_bytes, expected_count):
    rig, gateway, handheld = create_attached_rig(coordinator_count=2)
    gateway.is_queue_stalled = True
    for index in range(20):
        rig.coordinator.send_message(handheld, bytes([index]) * payload_bytes)
        rig.advance_time(0.5)
    rig.coordinators[1].send_message(handheld, b"short")
    rig.advance_time(2)
    assert list(map(len, gateway.list_messages())) == [payload_bytes] * expected_count + [5]


def test_table_queue_and_cache_share_rows_without_corrupting_each_other():
    random = Random(1)
    table = LendingHashTable(
        Arena(30_000), "table", 1500, 4, 21, own_row_count=20, cache_bytes=ATTRIBUTE_BYTES_MAX
    )
    region, cache, entries, attributes, queued_data, limits_bytes = (
        table.region,
        HandheldCache(table),
        {},
        {},
        b"",
        set(),
    )
    for entry_count in 1500, 0, 700, 200, 1500:
        while len(entries) != entry_count:
            if random.random() < 0.01 or not table.has_free_rows(len(entries) < entry_count):
                queued_data = random.randbytes(random.randint(0, region.limit_bytes))
                region.buffer[: len(queued_data)], region.used_bytes = queued_data, len(queued_data)
            elif len(entries) < entry_count:
                key = random.randbytes(16)
                table.set_value(key, entries.setdefault(key, random.randrange(16)))
            else:
                table.remove_key(entries.popitem()[0])
            handheld = random.randrange(1, 2000)
            assert cache.get_value(HandheldAttribute.SERVING_GATEWAY, handheld) in (
                None,
                attributes.get(handheld),
            )
            attributes[handheld] = random.randrange(8000)
            cache.set_value(HandheldAttribute.SERVING_GATEWAY, handheld, attributes[handheld])
            assert region.buffer.startswith(queued_data)
            limits_bytes.add(region.limit_bytes)
        assert dict(table.iterate_items()) == entries
    assert (min(limits_bytes), max(limits_bytes)) == (300, 12_300)


@pytest.mark.slow
def test_mention_waits_for_rows_that_the_queue_still_uses():
    rig, gateway, _ = create_attached_rig(gateway_count=1, handheld_count=60)
    region = gateway.boundary.whitelist.queue_region
    region.used_bytes = region.limit_bytes
    assert region.limit_bytes == 15_000

    def request_paths():
        for index in range(1300):
            gateway.deliver_payload(rig.handhelds[index % 60], payloads.PathRequest(rig.random.randbytes(16)))
        return gateway.get_entry_counts()[1]

    assert 1200 <= request_paths() <= 1208
    assert region.limit_bytes < 6000 and gateway.list_payloads(payloads.Refusal)[-1].retry_after_s == 30
    region.used_bytes = 3000
    assert request_paths() == 2000
    assert region.limit_bytes == 3000


def test_message_behind_packets_without_a_route_stays_with_its_sender():
    rig, gateway, handheld = create_attached_rig()
    gateway.is_queue_stalled = True  # `queued_bytes` stays 0.
    for index in range(3):
        rig.coordinator.send_message(handheld, bytes([index]) * 200)
    rig.advance_time(120)
    assert len(gateway.list_messages()) == 2
    gateway.is_queue_stalled = False
    rig.advance_time(10)
    assert len(gateway.list_messages()) == 3


@pytest.mark.parametrize("is_in_cell", [False, True])
def test_coordinators_do_not_keep_a_contending_gateway_too_full_for_upward_messages(is_in_cell, monkeypatch):
    rig, gateway, handheld = create_attached_rig(gateway_count=1, coordinator_count=10)
    gateway.is_queue_stalled, gateway.is_in_cell = True, is_in_cell
    queue, backlogs_bytes, transmitted_payloads = gateway.radio_packets, [], []
    monkeypatch.setattr(Gateway, "queued_bytes", property(lambda _: 80 * len(queue)))
    monkeypatch.setattr(Gateway, "list_mergeable_packets", lambda _: queue)
    queue.clear()
    for index in range(150):
        rig.coordinators[index % 10].send_message(handheld, index.to_bytes(40))
    while len(transmitted_payloads) < 150:
        rig.advance_time(3)
        backlogs_bytes.append(gateway.queued_bytes)
        transmitted_payloads += [queue.pop(0).payload] if queue else []
        assert len(backlogs_bytes) < 160
    assert len(set(transmitted_payloads)) == 150
    assert (max(backlogs_bytes[40:]) < 1000) != is_in_cell
