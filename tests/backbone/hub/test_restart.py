"""The built-in hub keeps nothing on disk, but stock nodes expect a hub that does."""

import asyncio

from support.hubs import VirtualHarness

from ridgemesh.backbone.packet import (
    PATH_REQUEST_ADDRESS,
    Context,
    create_path_request,
    create_tunnel_synthesis,
)
from ridgemesh.daemon import hub_server
from ridgemesh.node.config import TcpAddress


def test_transport_id_depends_on_the_address_and_not_on_the_start(monkeypatch, tmp_path):
    async def open_listener(create_connection, address):
        return None, address

    async def start_hub(port):
        server = hub_server.HubServer()
        await server.start_listening(TcpAddress("127.0.0.1", port))
        return server.hub.transport_id

    monkeypatch.setattr(hub_server, "open_listener", open_listener)
    first_id, second_id, other_id = (asyncio.run(start_hub(port)) for port in (4242, 4242, 4243))
    assert first_id == second_id != other_id

    (tmp_path / "machine-id").write_text("another machine with the same host name")
    monkeypatch.setattr(hub_server, "MACHINE_ID_PATH", tmp_path / "machine-id")
    assert asyncio.run(start_hub(4242)) != first_id


def connect_clients(hub):
    requester, stock_client, node = hub.connect_peers(3)
    stock_client.send_packets(create_tunnel_synthesis(hub.create_identity(), hub.random, bytes(32)))
    node.send_packets(create_tunnel_synthesis(hub.create_identity(), hub.random))
    return requester, stock_client, node


def test_request_for_an_unknown_path_is_answered_by_a_stock_client():
    hub = VirtualHarness()
    (requester, stock_client, node), identity = connect_clients(hub), hub.create_identity()
    requester.send_packets(create_path_request(identity.address, hub.random))
    assert stock_client.wait_for_packet(destination=PATH_REQUEST_ADDRESS).body.startswith(identity.address)
    stock_client.send_announce(identity, is_path_response=True)
    assert requester.count_packets(context=Context.PATH_RESPONSE) == 1
    assert [packet.destination for packet in node.find_packets()] == [PATH_REQUEST_ADDRESS]


def test_one_requester_cannot_flood_stock_clients():
    hub = VirtualHarness()
    requester, stock_client, _ = connect_clients(hub)
    requester.send_packets(*(create_path_request(hub.random.randbytes(16), hub.random) for _ in range(500)))
    assert 0 < stock_client.count_packets() < 25
