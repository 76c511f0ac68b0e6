"""A stock client uses the link that a flooded handheld opens, on real processes and a stock hub."""

import time

import pytest
from backbone.test_stock_cluster import Conversation, assert_only_unscripted_messages, run_district
from support.processes import wait_until

from ridgemesh.daemon.client import NodeClient

pytestmark = pytest.mark.interop

LINK_SETUP_S = 30


def test_stock_client_replies_to_a_flooded_handheld(stock):
    hub = stock.start_hub()
    client = stock.start_client(hub.port)

    def run_steps(directories, apply_event):
        gateway = NodeClient(directories["gateway0"])
        conversation = Conversation(directories["handheld0"], client)
        conversation.send_to_client("Is the road open?")
        apply_event(type="backbone_flood", kind="data", rate_per_s=50, duration_s=900, target="handheld0")
        wait_until(lambda: gateway.get_status()["whitelist"]["links"]["count"] == 1)
        time.sleep(LINK_SETUP_S)
        for index in range(5):
            conversation.send_from_client(f"Open up to km {index}", is_direct=True)
        status = gateway.get_status()
        assert status["backbone"]["drops"]["rate_limited"] > 50
        assert status["whitelist"]["links"]["count"] == 1  # The client opened none of its own.

    assert_only_unscripted_messages(run_district(hub, run_steps, handheld_count=1), 5)
