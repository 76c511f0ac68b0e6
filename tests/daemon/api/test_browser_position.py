import asyncio
import json
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from ridgemesh.daemon.api.browser_position import BrowserPosition
from ridgemesh.daemon.position_reports import PositionReporter
from ridgemesh.messaging.model import Location


@pytest.mark.parametrize(
    ("browser_ages_s", "receiver_age_s", "expected_age_s", "expected_report_count"),
    [([5], None, 5, 1), ([5, 30], None, 5, 1), ([90], None, 90, 0), ([5], 50, 50, 0), ([5], 70, 5, 1)],
)
def test_browser_fix_keeps_its_age_and_yields_to_a_fresh_receiver(
    monkeypatch, browser_ages_s, receiver_age_s, expected_age_s, expected_report_count
):
    monkeypatch.setattr(time, "time", lambda: 5000)
    host, server, reports = Mock(get_uptime_s=lambda: 1000, get_boot_id=lambda: "boot"), Mock(), []
    receiver_fix = receiver_age_s and (Location(1, 1), 5000 - receiver_age_s)
    reporter = PositionReporter("command", 600, reports.append, lambda: 0, 1800)
    position = BrowserPosition(server, host, reporter, lambda: receiver_fix)
    receive_fix = server.add_api_routes.call_args.args[0][2]
    for age_s in browser_ages_s:
        fix_age = {"boot_id": "boot", "host_uptime_s": 1000 - age_s, "age_s": 0}
        body = json.dumps({"location": {"lat": 2, "lon": 2}, "fix_age": fix_age}).encode()
        asyncio.run(receive_fix(SimpleNamespace(body=body)))
    assert position.get_fix()[1] == 5000 - expected_age_s
    assert [report["fix_time_s"] for report in reports] == [5000 - expected_age_s] * expected_report_count
