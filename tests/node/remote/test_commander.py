"""Remote commands from a coordinator to a relay or gateway."""

from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest
from support.certificates import CertifiedDistrict
from support.commands import ROSTER, run_directory, run_hub, run_line
from support.processes import wait_until
from support.simulation import call_node

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config_file import format_config, parse_config, parse_shared_config
from ridgemesh.node.directory import load_node
from ridgemesh.node.factory import create_node
from ridgemesh.node.remote.executor import TRIAL_S, CommandExecutor
from ridgemesh.node.remote.messages import RemoteAction, RemoteCommand, sign_message
from ridgemesh.node.remote.settings import SettingsControl, take_trial_config

SETTINGS = 'format = 2\nradio.modem = "{}"\nbackbone.hubs = ["127.0.0.1:1"]\n'
LORA = "meshcore:///dev/tty0?frequency_hz=869525000&bandwidth_hz=250000&spreading_factor=11&coding_rate=5"
WORKING_SETTING, FATAL_SETTING = "radio.duty_cycle_percent = 50", "radio.bitrate_bps = 300"


class RecordingControl(SettingsControl):
    is_restart_due = False

    def restart_node(self):
        self.is_restart_due = True


class ControlledHost:
    """Gives the node `name` a configuration file. With another bit rate, its radio hears nothing."""

    def __init__(self, directory, name, certified_names=()):
        self.path, self.name, self.boot_count = directory / "config.toml", name, 0
        config = parse_shared_config(SETTINGS.format("kiss+tcp://127.0.0.1:1"), Role[name[:-1].upper()])
        self.path.write_text(format_config(config))
        self.district = None
        self.district = CertifiedDistrict(certified_names, node_factory=self.create_node)
        for certified_name in certified_names:
            self.district.start_member(certified_name)
        self.restart_node()
        self.poll_control()

    def poll_control(self):
        if self.control.is_restart_due:
            self.restart_node()
        scheduler = self.district.simulation.scheduler
        scheduler.call_at(scheduler.now_s + 1, self.poll_control)

    def create_node(self, context, now_s):
        if not self.district or context.identity.address != self.district.nodes[self.name].address:
            return create_node(context, now_s)
        trial_config, self.boot_count = take_trial_config(self.path), self.boot_count + 1
        self.config = trial_config or parse_config(self.path.read_text())
        control = self.control = RecordingControl(self.path, self.config, bool(trial_config))
        node = create_node(replace(context, control=control), now_s)
        if self.config.radio.bitrate_bps == 300:
            node.receive_radio_frame = lambda *arguments: None
        return node

    def restart_node(self):
        self.district.simulation.crash_node(self.district.nodes[self.name])
        self.district.start_member(self.name)

    def start_command(self, settings):
        self.district.simulation.advance_time(120)
        coordinator = self.district.nodes["coordinator0"]
        call_node(
            coordinator, coordinator.node.start_command, self.district.nodes[self.name].address, settings
        )

    def get_result(self):
        coordinator = self.district.nodes["coordinator0"]
        return coordinator.node.list_commands(coordinator.host.now_s)[0]

    def run_command(self, settings):
        self.start_command(settings)
        self.district.simulation.wait_until(
            lambda: self.get_result()["state"] not in ("pending", "restarting"), 1800
        )
        return self.get_result()


@pytest.mark.parametrize("name", ["relay1", "gateway1"])
def test_node_restarts_once(tmp_path, name):
    host = ControlledHost(tmp_path, name)
    assert host.run_command("")["state"] == "done"
    host.district.simulation.advance_time(120)
    assert host.boot_count == 2
    host.district.simulation.assert_promises_kept()


def test_relay_obeys_a_coordinator_that_it_did_not_know(tmp_path):
    host = ControlledHost(tmp_path, "relay1", ["coordinator0"])
    assert (host.run_command("")["state"], host.boot_count) == ("done", 2)


@pytest.mark.slow
def test_working_setting_is_kept(tmp_path):
    host = ControlledHost(tmp_path, "relay1")
    assert host.run_command(WORKING_SETTING)["state"] == "done"
    host.district.simulation.advance_time(TRIAL_S + 60)
    assert host.boot_count == 2 and parse_config(host.path.read_text()).radio.duty_cycle_percent == 50


@pytest.mark.slow
def test_setting_that_cuts_the_relay_off_is_undone(tmp_path):
    host = ControlledHost(tmp_path, "relay1")
    expected_text = host.path.read_text()
    assert host.run_command(FATAL_SETTING)["state"] == "reverted"
    assert host.boot_count == 3 and host.path.read_text() == expected_text


def test_power_loss_during_a_trial_undoes_it(tmp_path):
    host = ControlledHost(tmp_path, "relay1")
    host.start_command(FATAL_SETTING)
    host.district.simulation.wait_until(lambda: host.boot_count == 2)
    assert host.config.radio.bitrate_bps == 300
    host.restart_node()
    assert host.config == parse_config(host.path.read_text()) and host.config.radio.bitrate_bps != 300


def test_invalid_setting_is_refused_with_its_cause(tmp_path):
    host = ControlledHost(tmp_path, "relay1")
    result = host.run_command("radio.bitrate = 1")
    assert (result["state"], host.boot_count) == ("refused", 1) and "radio.bitrate_bps" in result["error"]


def test_forged_replayed_and_revoked_commands_do_nothing(tmp_path, monkeypatch):
    commands, receive_command = [], CommandExecutor.receive_command
    monkeypatch.setattr(
        CommandExecutor,
        "receive_command",
        lambda executor, data, now_s: commands.append(data) or receive_command(executor, data, now_s),
    )
    host = ControlledHost(tmp_path, "relay1")
    host.run_command("")
    district, relay = host.district, host.district.nodes["relay1"]
    executor, identities = relay.node._executor, district.simulation.district.identities

    def sign_command(signer, sender, target="relay1"):
        addresses = map(district.get_short_address, (sender, "relay1"))
        command = RemoteCommand(*addresses, RemoteAction.RESTART, executor._token)
        return sign_message(command, identities[signer], identities[target].address)

    forgeries = sign_command("gateway0", "coordinator0"), sign_command("handheld0", "handheld0")
    for data in *commands, *forgeries, sign_command("coordinator0", "coordinator0", "relay0"):
        call_node(relay, executor.receive_command, data)
    district.revoke_members("coordinator0", publisher="relay1")
    assert call_node(relay, executor.receive_command, sign_command("coordinator0", "coordinator0")) is None
    district.simulation.advance_time(60)
    assert len(commands) > 2 and host.boot_count == 2


@pytest.mark.parametrize(
    ("settings", "expected_message"),
    [
        ("limits.memory_limit_mib = 64", "'limits' can only be changed on site"),
        ("api_port = 1", "'api_port' can only be changed on site"),
        ('radio.modem = "kiss+tcp://127.0.0.1:1"', "can only be changed on site"),
        (f'radio.modem = "{LORA}&power_dbm=10&power_max_dbm=22"', "can only be changed on site"),
        (f'radio.modem = "{LORA}&power_dbm=22"', "power_dbm=22 exceeds"),
        ("radio.modem = ", "invalid TOML"),
    ],
)
def test_setting_that_a_trial_cannot_make_safe_is_refused(tmp_path, settings, expected_message):
    config = parse_shared_config(SETTINGS.format(f"{LORA}&power_dbm=5"), Role.RELAY)
    control = SettingsControl(tmp_path / "config.toml", config, False)
    assert not control.has_settings(f'radio.modem = "{LORA}&power_dbm=3"')
    with pytest.raises(InputError, match=expected_message):
        control.prepare_trial(settings)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.slow
def test_real_gateway_restarts_with_a_new_setting(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(ROSTER)
    with ExitStack() as stack:
        run_line(
            f"provision roster.csv d --hub {stack.enter_context(run_hub())} --modem kiss+serial://{tmp_path}/tnc"
        )
        clients = [stack.enter_context(run_directory(name)) for name in ("base", "north")]
        wait_until(lambda: clients[1].get_status()["uplink"]["phase"] == "online")
        output = run_line("network -n d/nodes/base --restart north --set radio.duty_cycle_percent=50")
    assert (
        output == "North: done\n" and load_node(Path("d/nodes/north")).config.radio.duty_cycle_percent == 50
    )
