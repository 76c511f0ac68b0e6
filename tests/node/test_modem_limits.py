"""Modem settings that provisioning refuses or limits, and those that a stored configuration may keep."""

import re
from pathlib import Path

import pytest
from support.commands import ROSTER, run_line

from ridgemesh.core.errors import InputError
from ridgemesh.node.config_file import format_config, parse_config
from ridgemesh.node.directory import load_node
from ridgemesh.node.modem_settings import parse_modem_settings
from ridgemesh.node.modem_timing import apply_modem_settings

FREQUENCIES = ",".join(str(903_000_000 + 1_600_000 * index) for index in range(8))
LORA_OPTIONS = {
    "frequency_hz": 915_000_000,
    "bandwidth_hz": 500_000,
    "power_dbm": 8,
    "spreading_factor": 12,
    "coding_rate": 5,
}


def format_url(scheme, **options):
    pins = {"reset_pin": 18, "busy_pin": 20, "irq_pin": 16} if scheme == "sx126x" else {}
    query = "&".join(f"{name}={value}" for name, value in (LORA_OPTIONS | pins | options).items())
    return f"{scheme}:///dev/absent?{query}"


def parse_relay_config(url, line=""):
    return parse_config(f'format = 2\nrole = "relay"\nradio.modem = "{url}"\n{line}')


@pytest.fixture
def provision_district(tmp_path, monkeypatch):
    """Return a function that returns the command's output, and a provisioned node's modem settings."""
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(ROSTER)

    def run_provision(url, exit_code=0):
        output = run_line(f"provision roster.csv d --hub 127.0.0.1:1 --modem {url}", exit_code)
        modems = [load_node(path.parent).config.modem for path in Path().glob("d/nodes/*/config.toml")]
        return output, next((parse_modem_settings(*modem) for modem in modems if modem), None)

    return run_provision


def test_provisioning_takes_a_list_of_frequencies(provision_district):
    output, settings = provision_district(format_url("sx126x", frequency_hz=FREQUENCIES))
    assert "Warning" not in output
    assert settings.frequencies_hz[::7] == (903_000_000, 914_200_000)
    parameters = apply_modem_settings("sx126x", settings, parse_relay_config("kiss+tcp://a:1").radio)
    assert (parameters.frequency_count, parameters.can_retune, parameters.bitrate_bps) == (8, True, 1171.875)


@pytest.mark.parametrize(
    ("url", "line", "expected_error"),
    [
        (format_url("meshcore", frequency_hz=FREQUENCIES), "", "does not restart reception"),
        (format_url("rnode", frequency_hz=FREQUENCIES), "", "does not restart reception"),
        (format_url("rnode"), "radio.frequency_count = 8", "does not apply to a LoRa modem"),
        ("kiss+tcp://127.0.0.1:1", "radio.frequency_count = 8", "a plain TNC cannot retune"),
        (format_url("sx126x", frequency_hz="903000000,903700000"), "", "spacing of at least 750000 Hz"),
        (format_url("sx126x", frequency_hz=f"{FREQUENCIES},903000000"), "", "903000000 and 903000000"),
        (format_url("sx126x", frequency_hz="880000000,915000000"), "", "span 35000000 Hz"),
        (format_url("sx126x", frequency_hz=",".join([FREQUENCIES] * 3)), "", "24 frequencies, over 16"),
        (format_url("sx126x", frequency_hz="903000000,"), "", "frequency_hz is ''"),
        (format_url("sx126x", frequency_hz="433100000,434700000"), "", "with duty_cycle_percent=10"),
        (format_url("sx126x", frequency_hz="869525000,868100000"), "", "duty_cycle_percent is required"),
        (format_url("sx126x", frequency_hz=2_400_000_000), "", "150 to 960 MHz"),
        (format_url("sx126x", bandwidth_hz=150_000), "", "LoRa chips have only 7800"),
        (format_url("sx126x", power_dbm=9), "", "add power_max_dbm"),
        (format_url("sx126x", tcxo_mv=2000), "", "tcxo_mv is 2000"),
        (format_url("sx126x", select_pin=20), "", "pin 20 is given for two signals"),
        (format_url("sx126x").replace("&irq_pin=16", ""), "", "requires the options irq_pin"),
    ],
)
def test_modem_that_cannot_work_is_refused_with_the_reason(url, line, expected_error):
    with pytest.raises(InputError, match=expected_error):
        parse_relay_config(url, line)


@pytest.mark.parametrize(
    ("url", "line"),
    [
        (format_url("sx126x", frequency_hz=FREQUENCIES, power_dbm=22, power_max_dbm=22, tcxo_mv=1800), ""),
        ("kiss+tcp://127.0.0.1:1", "radio.frequency_count = 8\nradio.retune_s = 0.05"),
    ],
)
def test_configuration_with_several_frequencies_round_trips(url, line):
    config = parse_relay_config(url, line)
    assert parse_config(format_config(config)) == config


@pytest.mark.parametrize("scheme", ["meshcore", "rnode"])
def test_stored_configuration_keeps_its_one_frequency_and_its_power(scheme):
    config = parse_relay_config(format_url(scheme, power_dbm=22, bandwidth_hz=150_000))
    settings = parse_modem_settings(*config.modem)
    assert apply_modem_settings(scheme, settings, config.radio).frequency_count == 1
    assert (settings.lora.frequency_hz, settings.lora.power_dbm) == (915_000_000, 22)


@pytest.mark.parametrize("scheme", ["meshcore", "rnode"])
def test_provisioning_refuses_a_bandwidth_that_no_chip_has(provision_district, scheme):
    output, settings = provision_district(format_url(scheme, bandwidth_hz=150_000), exit_code=2)
    assert "bandwidth_hz is 150000" in output and settings is None


@pytest.mark.parametrize(
    ("options", "expected_power_dbm", "is_warned"),
    [({"power_dbm": 14}, 8, True), ({"power_dbm": 14, "power_max_dbm": 22}, 14, False), ({}, 8, False)],
)
def test_provisioned_power_is_safe_for_any_amplifier_unless_the_board_is_known(
    provision_district, options, expected_power_dbm, is_warned
):
    output, settings = provision_district(format_url("meshcore", **options))
    assert (settings.lora.power_dbm, "can destroy" in output) == (expected_power_dbm, is_warned)


def test_provisioning_warns_of_a_narrow_channel_in_the_us_band(provision_district):
    assert "47 CFR 15.247" in provision_district(format_url("rnode", bandwidth_hz=125_000))[0]


def test_documented_power_is_safe_for_any_amplifier():
    repository = Path(__file__).parents[2]
    text = "".join(path.read_text() for path in [repository / "README.md", *repository.glob("docs/**/*.md")])
    assert max(map(int, re.findall(r"&power_dbm=(\d+)", text))) == 8
