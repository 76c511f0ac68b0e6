"""Defaults that depend on other settings."""

import pytest

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config_file import format_config, parse_config, parse_shared_config

SETTINGS = """format = 1
radio.modem = "kiss+tcp://127.0.0.1:1"
backbone.hubs = "127.0.0.1:1"
position.gpsd = "127.0.0.1:1"
"""


@pytest.mark.parametrize(
    ("role", "line", "expected_recipient"),
    [
        (Role.HANDHELD, "", "command"),
        (Role.HANDHELD, 'position.report_to = ""', None),
        (Role.HANDHELD, 'position.report_to = "Base"', "Base"),
        (Role.COORDINATOR, "", None),
    ],
)
def test_handheld_with_gpsd_reports_to_command_by_default(role, line, expected_recipient):
    config = parse_shared_config(SETTINGS + line, role)
    assert config.report_to == expected_recipient
    assert parse_config(format_config(config)) == config


def create_relay_settings(frequency_hz, stated_percent, format_version=2, scheme="meshcore"):
    options = (
        f"frequency_hz={frequency_hz}&bandwidth_hz=125000&power_dbm=14&spreading_factor=10&coding_rate=5"
    )
    text = f'format = {format_version}\nrole = "relay"\nradio.modem = "{scheme}:///dev/ttyACM0?{options}"\n'
    return text + (f"radio.duty_cycle_percent = {stated_percent}" if stated_percent else "")


@pytest.mark.parametrize("scheme", ["meshcore", "rnode"])
@pytest.mark.parametrize(
    ("frequency_hz", "stated_percent", "format_version", "expected_percent"),
    [
        (869_400_000, None, 2, 10),
        (869_650_000, None, 2, 10),
        (869_525_000, 1, 2, 1),
        (869_525_000, 100, 2, 100),
        (869_525_000, 100, 1, 10),  # Earlier releases wrote 100 if the user gave no limit.
        (868_100_000, 1, 2, 1),
        (868_100_000, 100, 1, 100),
        (915_000_000, None, 2, 100),
        (433_175_000, None, 2, 10),
        (433_175_000, 100, 2, 100),
        (435_000_000, None, 2, 100),
    ],
)
def test_duty_cycle_follows_the_frequency(
    scheme, frequency_hz, stated_percent, format_version, expected_percent
):
    config = parse_config(create_relay_settings(frequency_hz, stated_percent, format_version, scheme))
    assert config.radio.duty_cycle_percent == expected_percent
    assert parse_config(format_config(config)) == config


@pytest.mark.parametrize("frequency_hz", [863_000_000, 869_399_999, 869_650_001, 870_000_000])
def test_rest_of_the_european_band_requires_a_duty_cycle(frequency_hz):
    with pytest.raises(InputError, match="duty_cycle_percent is required"):
        parse_config(create_relay_settings(frequency_hz, None))


def test_edited_frequency_changes_the_default_duty_cycle():
    text = format_config(parse_config(create_relay_settings(915_000_000, None)))
    assert "preamble_s" not in text
    assert parse_config(text.replace("915000000", "869525000")).radio.duty_cycle_percent == 10


@pytest.mark.parametrize("value", ["false", "true"])
def test_stored_switch_for_cells_is_ignored(value):
    text = 'format = 2\nrole = "relay"\n[radio]\nmodem = "kiss+tcp://127.0.0.1:1"\n'
    config = parse_config(f"{text}plans_cells = {value}\n")
    assert config == parse_config(text) and config.radio.frequency_count == 1
