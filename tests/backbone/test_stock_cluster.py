"""A district of real processes on stock hubs, with a simulated radio of 1 kbit/s."""

import asyncio

import pytest
from support.processes import TIMEOUT_S, wait_until
from support.simulation import create_chain, create_scenario_document

from ridgemesh.backbone.lxmf import ATTACHMENT_FIELDS
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.run import open_cluster
from ridgemesh.testbed.scenario.generator import DEFAULT_SETTINGS
from ridgemesh.testbed.scenario.model import parse_event, parse_scenario

pytestmark = pytest.mark.interop

LINK_SETUP_S = 30  # The handshake shares the channel with the start of the flood.


def send_text(node, recipient, text, timeout_s=TIMEOUT_S, **fields):
    """Return the final status of the message."""
    message = node.send_message({"to": recipient, "text": text, "is_private": True, **fields})
    return node.wait_for_outcome(message, timeout_s)["status"]


class Conversation:
    """One of our endpoints and a stock client, which announces only after it has a path to the endpoint."""

    def __init__(self, directory, client):
        self.node, self.client = NodeClient(directory), client
        wait_until(self.node.is_running)
        self.address = bytes.fromhex(self.node.get_status()["address"])
        self.display_name = client.resolve_path(self.address, TIMEOUT_S)
        client.send_announce()

    def send_from_client(self, text, is_direct=False):
        self.client.send_message(self.address, text, is_direct)
        self.client.wait_for_event("delivered", TIMEOUT_S, content=text)
        (message,) = (message for message in self.node.list_inbox() if message["text"] == text)
        assert (message["sender"], message["display_name"]) == (self.client.address.hex(), "Stock")

    def send_to_client(self, text, is_direct=False, timeout_s=TIMEOUT_S):
        """Return the texts that the client shows."""
        # A stock client proves before it stores, so its proof gives "received" and not "delivered".
        assert (
            send_text(self.node, self.client.address.hex(), text, timeout_s, is_direct=is_direct)
            == "received"
        )
        values = {"source": self.address.hex(), "is_verified": True, "is_direct": is_direct}
        texts = [self.client.wait_for_event("received", **values)["content"]]
        while not texts[-1].endswith(text[-8:]):
            texts.append(self.client.wait_for_event("received", **values)["content"])
        assert self.client.find_events("received") == []
        return texts

    def exchange_by_both_methods(self):
        for is_direct in True, False:
            # The client reports "delivered" for each proven copy, so no two messages may share a text.
            self.send_from_client(f"Is pass {self.address.hex()[:4]} open? {is_direct=}", is_direct)
            assert self.send_to_client("Open until dusk", is_direct) == ["Open until dusk"]


def run_district(hub, run_steps, **options):
    """Call `run_steps(directories, apply_event)` in a thread, and return the report."""
    scenario = parse_scenario(create_scenario_document(**options))

    async def run_cluster():
        async with open_cluster(scenario, hub_addresses=[TcpAddress("127.0.0.1", hub.port)]) as cluster:
            loop = asyncio.get_running_loop()

            def apply_event(**document):
                document["at_s"] = cluster.scheduler.now_s
                event = parse_event(document, 0, scenario.roles, scenario.expiry_s)
                loop.call_soon_threadsafe(cluster.runner.apply_event, event)

            await asyncio.to_thread(run_steps, cluster.directories, apply_event)
            return await cluster.finish_cluster()

    return asyncio.run(run_cluster())


def assert_only_unscripted_messages(report, shown_count):
    """The promise checker knows only scenario events, so it reports each message that our nodes showed."""
    details = [violation["detail"] for violation in report["violations"]]
    assert ["nobody submitted" in detail for detail in details] == shown_count * [True], details


@pytest.mark.parametrize("announces_per_s", [0, 300])
@pytest.mark.parametrize("hub_count", [1, 2])
def test_handheld_exchanges_messages_with_coordinator_and_stock_client(stock, hub_count, announces_per_s):
    district_hub = stock.start_hub()
    client_hub = district_hub if hub_count == 1 else stock.start_hub(upstream_port=district_hub.port)
    client = stock.start_client(client_hub.port)

    def run_steps(directories, apply_event):
        handheld, coordinator = NodeClient(directories["handheld0"]), NodeClient(directories["coordinator0"])
        wait_until(lambda: handheld.is_running() and coordinator.is_running())
        assert send_text(handheld, "coordinator0", "Segment 3 clear") == "delivered"
        assert send_text(coordinator, "handheld0", "Return to base") == "delivered"
        for name in "handheld0", "coordinator0":
            conversation = Conversation(directories[name], client)
            assert conversation.display_name is None
            conversation.exchange_by_both_methods()

    backbone = DEFAULT_SETTINGS["backbone"] | {"announces_per_s": announces_per_s}
    report = run_district(district_hub, run_steps, handheld_count=1, relay_count=1, backbone=backbone)
    assert_only_unscripted_messages(report, 6)
    assert report["backbone"]["dropped"] >= 30 * announces_per_s


def test_stamps_parts_and_rejections(stock):
    hub = stock.start_hub()
    client = stock.start_client(hub.port, stamp_cost=8)

    def run_steps(directories, apply_event):
        conversation = Conversation(directories["handheld0"], client)
        client.send_message(conversation.address, "x" * 1000, is_direct=True)
        client.wait_for_event("failed", TIMEOUT_S, content="x" * 1000, is_rejected=True)
        text = " ".join(f"Höhe{index}" for index in range(60))
        parts = conversation.send_to_client(text, timeout_s=2 * TIMEOUT_S)
        assert [part[:6] for part in parts] == ["(1/3) ", "(2/3) ", "(3/3) "]
        assert "".join(part[6:] for part in parts) == text
        client.send_message(conversation.address, "Photo", fields={ATTACHMENT_FIELDS[1]: b"image"})
        client.wait_for_event("failed", TIMEOUT_S, content="Photo")
        assert [message["text"] for message in conversation.node.list_inbox()] == [
            "Photo\n[unsupported attachment]"
        ]

    assert_only_unscripted_messages(run_district(hub, run_steps, handheld_count=1), 1)


def test_replies_arrive_after_a_gateway_restart_and_a_move(stock):
    hub = stock.start_hub()
    client = stock.start_client(hub.port)

    def run_steps(directories, apply_event):
        gateways = [NodeClient(directories[f"gateway{index}"]) for index in range(2)]
        conversation = Conversation(directories["handheld0"], client)
        conversation.send_to_client("Is the road open?")
        apply_event(type="crash", node="gateway0", duration_s=5)
        wait_until(lambda: not gateways[0].is_running())
        wait_until(
            lambda: gateways[0].is_running() and gateways[0].get_status()["uplink"]["phase"] == "online"
        )
        conversation.send_from_client("After the restart")

        apply_event(type="set_links", node="handheld0", links=create_chain("gateway1", "handheld0"))
        conversation.send_to_client("Moved to the north ridge")
        assert gateways[1].get_status()["handhelds"]["attached"] == 1
        conversation.send_from_client("After the move")
        conversation.send_from_client("Over a link", is_direct=True)

    links = create_chain("gateway0", "relay0", "handheld0")
    assert_only_unscripted_messages(run_district(hub, run_steps, gateway_count=2, links=links), 3)


def test_stock_client_replies_to_a_flooded_handheld(stock):
    hub = stock.start_hub()
    client = stock.start_client(hub.port)

    def run_steps(directories, apply_event):
        gateway = NodeClient(directories["gateway0"])
        conversation = Conversation(directories["handheld0"], client)
        conversation.send_to_client("Is the road open?")
        apply_event(type="backbone_flood", kind="data", rate_per_s=50, duration_s=900, target="handheld0")
        wait_until(lambda: gateway.get_status()["whitelist"]["links"]["count"] == 1)
        address = bytes.fromhex(NodeClient(directories["handheld0"]).get_status()["address"])
        wait_until(lambda: client.has_reply_link(address), LINK_SETUP_S)
        for index in range(5):
            conversation.send_from_client(f"Open up to km {index}", is_direct=True)
        status = gateway.get_status()
        assert status["backbone"]["drops"]["rate_limited"] > 50
        assert status["whitelist"]["links"]["count"] == 1  # The client opened none of its own.

    assert_only_unscripted_messages(run_district(hub, run_steps, handheld_count=1), 5)
