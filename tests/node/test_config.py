"""Defaults that depend on other settings."""

import pytest

from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import format_config, parse_config, parse_shared_config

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
