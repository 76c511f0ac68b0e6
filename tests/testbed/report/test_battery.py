import json

import pytest
from click.testing import CliRunner
from support.cluster_scenarios import create_send, write_scenario

from ridgemesh.cli.sim import command


@pytest.mark.slow
def test_battery_life_follows_from_the_trace_and_the_stated_currents(tmp_path):
    path, trace_path = write_scenario(tmp_path, 120, [create_send(60, "team", "base")]), tmp_path / "trace"
    arguments = [
        str(path),
        "--json",
        "--trace",
        str(trace_path),
        "--battery",
        "Handheld",
        "1000",
        "10",
        "2010",
    ]
    roles = json.loads(CliRunner().invoke(command, arguments).stdout)["roles"]

    lines = map(json.loads, trace_path.read_text().splitlines())
    frames = [line["frame"] for line in lines if (line["event"], line["node"]) == ("transmitted", "team")]
    share = sum(0.16 + len(frame) // 2 * 0.008 for frame in frames) / 120
    assert share > 0 and set(roles) == {"handheld", "gateway"}
    assert roles["handheld"]["transmit_s_per_hour"]["max"] == pytest.approx(3600 * share, abs=0.05)
    assert roles["handheld"]["battery_life_h"]["min"] == pytest.approx(1000 / (10 + 2000 * share), abs=0.05)
    assert roles["gateway"]["battery"]["capacity_mah"] == 20_000


@pytest.mark.parametrize("values", ["coordinator 1 1 1", "relay 1000 0 10", "relay nan 1 1", "relay 1 inf 1"])
def test_invalid_battery_is_refused(tmp_path, values):
    result = CliRunner().invoke(command, [str(write_scenario(tmp_path, 1)), "--battery", *values.split()])
    assert result.exit_code == 2 and "--battery" in result.stderr
