import json

import pytest
from click.testing import CliRunner

from ridgemesh.cli.main import main
from ridgemesh.testbed.report.capacity import LOAD_MAX, Trial, find_capacity, find_next_uplink
from ridgemesh.testbed.scenario.generator import GeneratorOptions


@pytest.mark.parametrize(("limit", "expected"), [(10, 0), (700, 700), (9000, 9000), (10**9, LOAD_MAX)])
def test_search_converges_below_the_limit(limit, expected):
    result = find_capacity(GeneratorOptions(), 0.04, lambda o: Trial(o.load, o.load <= limit, False, {}))
    assert expected / 1.04 <= result["capacity"] <= expected


@pytest.mark.parametrize(
    ("limits", "expected_relay"), [({"a": 1100, "b": 2000, "c": 1900}, "b"), ({"a": 900, "c": 1000}, None)]
)
def test_next_uplink_is_the_relay_with_the_highest_capacity(limits, expected_relay):
    def run_trial(options, uplink):
        return Trial(options.load, options.load <= limits[uplink], False, {})

    result = find_next_uplink(GeneratorOptions(), 0.04, run_trial, list(limits), 1000)
    assert (result["relay"], len(result["trials"]["c"])) == (expected_relay, 1)
    assert max(limits.values()) / 1.041 <= 1000 + result["gain"] == result["capacity"] <= max(limits.values())


@pytest.mark.slow
def test_command_reports_passing_load_and_stops_overload_early(tmp_path):
    district = "--relays 1 --gateways 1 --handhelds 6 --coordinators 1 --outsiders 0"
    search = "--seeds 1,2 --start-load 6000 --resolution 0.6 --warmup 100 --duration 150 --drain 150"
    output = json.loads(
        CliRunner().invoke(main, f"capacity --json {district} {search} --report {tmp_path}/page.html").stdout
    )
    assert output["worst"] == min(result["capacity"] for result in output["seeds"]) > 0
    page = (tmp_path / "page.html").read_text()
    for result in output["seeds"]:
        for trial in result["trials"]:
            assert (
                f"seed {result['seed']}: {trial['report']['proven_per_hour']:,} at {trial['load']:,}" in page
            )
        first, *_, last = result["trials"]
        assert first["is_stopped_early"] and not first["is_passed"]
        assert last["load"] == result["capacity"] and last["report"]["on_time_share"] >= 0.99
