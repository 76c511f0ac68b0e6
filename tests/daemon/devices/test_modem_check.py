"""`ridgemesh modem-check` passes on modems that keep their timing, and fails on each kind of fault."""

import json
import math
import subprocess
from dataclasses import replace

import pytest
from support.channel import Channel
from support.commands import run_line
from support.processes import TIMEOUT_S, start_command

from ridgemesh.daemon.devices.modem_check import CheckInitiator, CheckResponder


class NodeHost:
    def __init__(self, scheduler, node):
        self.scheduler, self.node = scheduler, node

    def receive_frame(self, frame, margin_db):
        self.node.receive_radio_frame(frame, margin_db, self.scheduler.now_s)

    def handle_ready(self):
        pass


def run_checks(modem="sx126x", apply_fault=lambda channel: None, **parameters):
    """Return the channel, and whether each check has passed."""
    channel = Channel(("a", "b", 20, 0), modem=modem, **parameters)
    scheduler, stated = channel.scheduler, channel.medium.parameters
    apply_fault(channel)
    initiator = CheckInitiator(channel.modems["a"], stated, 5, 0)
    for name, node in ("a", initiator), ("b", CheckResponder(channel.modems["b"], stated)):
        channel.modems[name].power_on(NodeHost(scheduler, node))
    while (time_s := min(initiator.get_timer(), scheduler.find_next_time_s())) < math.inf:
        scheduler.run_until(time_s)
        initiator.handle_timer(time_s)
    return channel, {result["check"]: result["is_passed"] for result in initiator.list_results()}


@pytest.mark.parametrize(
    ("modem", "frequency_count", "expected_names"),
    [
        ("sx126x", 3, ["frequency 0", "frequency 1", "frequency 2", "isolation", "carrier sense"]),
        ("meshcore", 1, ["frequency 0", "carrier sense"]),
        ("plain", 1, ["frequency 0", "carrier sense"]),
        ("rnode", 1, ["frequency 0"]),
    ],
)
def test_modem_that_keeps_its_timing_passes(modem, frequency_count, expected_names):
    assert run_checks(modem, frequency_count=frequency_count)[1] == dict.fromkeys(expected_names, True)


def change_timing(**changes):
    def apply_fault(channel):
        for modem in channel.modems.values():
            modem._parameters = replace(modem._parameters, **changes)

    return apply_fault


def disable_retuning(names):
    def apply_fault(channel):
        for name in names:
            channel.modems[name].tune_frequency = lambda frequency: None

    return apply_fault


@pytest.mark.parametrize(
    ("apply_fault", "expected_failures"),
    [
        (disable_retuning("a"), {"frequency 1"}),
        (disable_retuning("ab"), {"isolation"}),
        (change_timing(retune_s=0.1), {"frequency 1"}),
        (change_timing(sense_delay_s=5), {"carrier sense"}),
        (change_timing(latency_s=0.05), {"frequency 0", "frequency 1", "carrier sense"}),
        (change_timing(preamble_s=0.14), {"frequency 0", "frequency 1", "carrier sense"}),
    ],
)
def test_each_fault_fails_its_checks(apply_fault, expected_failures):
    _, results = run_checks(apply_fault=apply_fault, frequency_count=2)
    assert {name for name, is_passed in results.items() if not is_passed} == expected_failures


def test_both_ends_keep_the_duty_cycle():
    channel, results = run_checks(duty_cycle_percent=1)
    get_airtime_s = channel.medium.parameters.get_airtime_s
    assert all(results.values())
    assert 5 * (get_airtime_s(8) + get_airtime_s(100)) <= 0.01 * channel.scheduler.now_s


def test_absent_modem_is_named():
    assert "No such file" in run_line("modem-check kiss+serial:///dev/absent", 2)


@pytest.mark.slow
def test_two_processes_exchange_frames_through_the_driver_on_each_frequency(tmp_path):
    """Delays are not asserted, since they depend on the machine's load."""
    arguments = "channel", "--modem", "sx126x", "--directory", tmp_path, "--count", 2, "--frequencies", 2
    with start_command(*arguments, stdout=subprocess.PIPE) as channel:
        urls = [channel.stdout.readline().strip() for _ in range(2)]
        with start_command("modem-check", urls[0], "--respond", stderr=subprocess.PIPE) as responder:
            assert any(line.startswith("Responding") for line in responder.stderr)
            with start_command(
                "modem-check", urls[1], "--rounds", 4, "--json", stdout=subprocess.PIPE
            ) as check:
                results = json.loads(check.communicate(timeout=3 * TIMEOUT_S)[0])
    assert check.returncode == (not all(result["is_passed"] for result in results))
    has_replies = {result["check"]: result["replies"] > 0 for result in results}
    assert has_replies == {
        "frequency 0": True,
        "frequency 1": True,
        "isolation": False,
        "carrier sense": True,
    }
