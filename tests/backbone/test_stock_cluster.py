"""A district of real processes on stock hubs, at 1 kbit/s and with 300 announces/s reaching its gateway."""

import asyncio

import pytest
from support.processes import TIMEOUT_S, wait_until
from support.simulation import create_scenario_document

from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.run import open_cluster
from ridgemesh.testbed.generator import DEFAULT_SETTINGS
from ridgemesh.testbed.scenario import parse_scenario

pytestmark = pytest.mark.interop


def send_text(node, recipient, text):
    """Return the final status of the message."""
    return node.wait_for_outcome(node.send_message({"to": recipient, "text": text}), TIMEOUT_S)["status"]


def exchange_messages(directories, stock_client):
    handheld, coordinator = NodeClient(directories["handheld0"]), NodeClient(directories["coordinator0"])
    wait_until(lambda: handheld.is_running() and coordinator.is_running())
    assert send_text(handheld, "coordinator0", "Segment 3 clear") == "delivered"
    assert send_text(coordinator, "handheld0", "Return to base") == "delivered"

    handheld_address = bytes.fromhex(handheld.get_status()["address"])
    stock_client.resolve_path(handheld_address, TIMEOUT_S)
    stock_client.send_message(handheld_address, "Is the pass open?")
    stock_client.wait_for_event("delivered", TIMEOUT_S, content="Is the pass open?")

    # A stock client proves before it stores, so its proof gives "received" and not "delivered".
    assert send_text(handheld, stock_client.address.hex(), "Open until dusk") == "received"
    event = stock_client.wait_for_event("received", content="Open until dusk")
    assert (event["source"], event["is_verified"]) == (handheld_address.hex(), True)
    assert stock_client.find_events("received") == []
    assert [message["text"] for message in handheld.list_inbox()] == ["Return to base", "Is the pass open?"]


@pytest.mark.parametrize("hub_count", [1, 2])
def test_handheld_exchanges_messages_with_coordinator_and_stock_client(stock, hub_count):
    district_hub = stock.start_hub()
    client_hub = district_hub if hub_count == 1 else stock.start_hub(upstream_port=district_hub.port)
    stock_client = stock.start_client(client_hub.port)
    # This gives each stock ingress limiter one earlier sample. With none, the simultaneous announces of the
    # gateway and the coordinator trip it: see "Limits" in docs/backbone.md.
    stock_client.send_announce()
    scenario = parse_scenario(
        create_scenario_document(handheld_count=1, relay_count=1, backbone=DEFAULT_SETTINGS["backbone"])
    )

    async def run_district():
        async with open_cluster(scenario, hub_address=TcpAddress("127.0.0.1", district_hub.port)) as cluster:
            await asyncio.to_thread(exchange_messages, cluster.directories, stock_client)
            return await cluster.finish_cluster()

    report = asyncio.run(run_district())
    # The promise checker knows only scenario events, so it reports the three messages that our nodes showed.
    assert ["nobody submitted" in violation["detail"] for violation in report["violations"]] == 3 * [True]
    assert report["backbone"]["dropped"] > 1000
