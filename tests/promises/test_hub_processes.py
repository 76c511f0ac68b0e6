"""Hub restart, failover and federation with real processes on loopback."""

import signal
import subprocess
import time
from contextlib import ExitStack
from itertools import cycle, islice, permutations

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

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.config import TcpAddress


def start_hub(stack, port=None, peers=()):
    port = port or stack.enter_context(reserve_port())
    process = stack.enter_context(
        start_command(
            "hub",
            "--listen",
            f"127.0.0.1:{port}",
            *(f"--peer={peer}" for peer in peers),
            stderr=subprocess.PIPE,
        )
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

        def get_ready_hub_index():
            # A failback that is interrupted before the hub confirms it doubles the time to the next one.
            uplink = gateway.get_status()["uplink"]
            return uplink["hub_index"] if uplink["state"] == "ready" else None

        def assert_contact(text, expected_hub_index):
            assert_text_is_delivered(handheld, base, text)
            assert_text_is_delivered(base, handheld, text)
            wait_until(lambda: get_ready_hub_index() == expected_hub_index)

        assert_contact("before the faults", 0)
        kill_process(first_hub)
        first_hub, _ = start_hub(stack, first_address.port)
        assert_contact("after the restart", 0)
        kill_process(first_hub)
        assert_contact("after the failover", 1)
        start_hub(stack, first_address.port)
        kill_process(second_hub)
        assert_contact("after the failback", 0)


def reserve_addresses(stack, address_count):
    return [TcpAddress("127.0.0.1", stack.enter_context(reserve_port())) for _ in range(address_count)]


@pytest.mark.slow
@pytest.mark.parametrize("hub_index", range(3))
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_failure_of_a_federated_hub_loses_nothing_and_proofs_take_60_s_at_most(
    tmp_path, signal_number, hub_index
):
    with ExitStack() as stack:
        addresses = reserve_addresses(stack, 3)
        hubs = [start_hub(stack, address.port, addresses)[0] for address in addresses]
        hub_lists = [(*addresses[index:], *addresses[:index]) for index in range(3)]
        clients = {}
        for name, hub_list in zip(("Base", "Air Desk"), hub_lists[1:], strict=True):
            stack.enter_context(
                start_command("run", provision_member(tmp_path / name, name, 0, hubs=hub_list))
            )
            clients[name] = NodeClient(tmp_path / name)
            wait_until(clients[name].is_running)
        tncs = [stack.enter_context(SerialTnc(tmp_path / f"tnc{index}")) for index in range(2)]
        tncs[0].peer, tncs[1].peer = reversed(tncs)
        urls, radio = [f"kiss+serial://{tnc.path}" for tnc in tncs], RadioParameters(bitrate_bps=50_000)
        stack.enter_context(run_node(tmp_path / "gateway", "North", urls[0], hubs=hub_lists[0], radio=radio))
        clients["Team 1"] = stack.enter_context(
            run_node(tmp_path / "handheld", "Team 1", urls[1], radio=radio)
        )
        assert_text_is_delivered(clients["Team 1"], clients["Base"], "before the fault")

        pending, proof_times_s, texts = {}, [], {name: [] for name in clients}

        def collect_proofs():
            for (sender, message_id), sent_s in list(pending.items()):
                if clients[sender].get_outbox_message(message_id)["status"] == "delivered":
                    proof_times_s.append(time.monotonic() - sent_s)
                    del pending[sender, message_id]
            return not pending

        for index, (sender, recipient) in enumerate(islice(cycle(permutations(clients, 2)), 48)):
            texts[recipient].append(f"message {index}")
            message = clients[sender].send_message(
                {"to": recipient, "text": texts[recipient][-1], "is_private": True}
            )
            pending[sender, message["message_id"]] = time.monotonic()
            if index == 8:
                hubs[hub_index].send_signal(signal_number)
            time.sleep(1)
            collect_proofs()
        wait_until(collect_proofs)
        print(f"slowest proof: {signal_number=} {hub_index=} {max(proof_times_s):.1f} s")
        assert max(proof_times_s) <= 60
        for name, client in clients.items():
            shown_texts = [item["text"] for item in client.list_inbox() if item["text"].startswith("message")]
            assert sorted(shown_texts) == sorted(texts[name])


@pytest.mark.slow
def test_hub_logs_a_peer_that_does_not_list_it():
    with ExitStack() as stack:
        _, address = start_hub(stack)
        hub, _ = start_hub(stack, peers=[address])
        assert "does not list this hub with --peer" in hub.stderr.readline()
