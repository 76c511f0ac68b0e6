"""Hub restart and failover with real processes on loopback."""

import subprocess
from contextlib import ExitStack

import pytest
from support.processes import (
    assert_text_is_delivered,
    provision_member,
    reserve_port,
    run_node,
    start_command,
    wait_until,
)
from support.serial_devices import SerialTnc

from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.config import TcpAddress


def start_hub(stack, port=None):
    port = port or stack.enter_context(reserve_port())
    process = stack.enter_context(
        start_command("hub", "--listen", f"127.0.0.1:{port}", stderr=subprocess.PIPE)
    )
    assert "listening" in process.stderr.readline()
    return process, TcpAddress("127.0.0.1", port)


def kill_process(process):
    process.kill()
    process.wait()


@pytest.mark.slow
def test_messages_survive_hub_restart_failover_and_failback(tmp_path):
    with ExitStack() as stack:
        (first_hub, first_address), (second_hub, second_address) = start_hub(stack), start_hub(stack)
        hubs = first_address, second_address
        stack.enter_context(start_command("run", provision_member(tmp_path / "base", "Base", 0, hubs=hubs)))
        base = NodeClient(tmp_path / "base")
        tncs = [stack.enter_context(SerialTnc(tmp_path / f"tnc{index}")) for index in range(2)]
        tncs[0].peer, tncs[1].peer = reversed(tncs)
        urls = [f"kiss+serial://{tnc.path}" for tnc in tncs]
        gateway = stack.enter_context(run_node(tmp_path / "gateway", "North", urls[0], hubs=hubs))
        handheld = stack.enter_context(run_node(tmp_path / "handheld", "Team 1", urls[1]))
        wait_until(base.is_running)

        def assert_contact(text, expected_hub_index):
            assert_text_is_delivered(handheld, base, text)
            assert_text_is_delivered(base, handheld, text)
            wait_until(lambda: gateway.get_status()["uplink"]["hub_index"] == expected_hub_index)

        assert_contact("before the faults", 0)
        kill_process(first_hub)
        first_hub, _ = start_hub(stack, first_address.port)
        assert_contact("after the restart", 0)
        kill_process(first_hub)
        assert_contact("after the failover", 1)
        start_hub(stack, first_address.port)
        kill_process(second_hub)
        assert_contact("after the failback", 0)
