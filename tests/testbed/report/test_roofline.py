import json

import pytest
from click.testing import CliRunner
from support.simulation import create_chain, create_scenario_document

from ridgemesh.cli.main import main

CELLS = create_chain("gateway0", "handheld0") + create_chain("gateway1", "handheld1")


@pytest.fixture
def run_roofline(tmp_path):
    def run_command(links, recipient="coordinator0"):
        location = {"lat": 46.8, "lon": -121.9, "altitude_m": 1500, "accuracy_m": 5}
        events = [
            {"at_s": 1, "type": "send", "from": sender, "to": recipient, "location": location}
            for sender in ("handheld0", "handheld1")
        ]
        path = tmp_path / "scenario.json"
        path.write_text(json.dumps(create_scenario_document(links=links, events=events, outsider_count=1)))
        result = CliRunner().invoke(main, ["roofline", "--json", str(path)])
        return result.stderr if result.exit_code else json.loads(result.stdout)

    return run_command


@pytest.mark.parametrize(("interference_db", "concurrent_link_count"), [(14, 2), (15, 1)])
def test_cells_share_time_only_without_capture(run_roofline, interference_db, concurrent_link_count):
    links = [[a, b, interference_db, 1] for a in ("gateway0", "handheld0") for b in ("gateway1", "handheld1")]
    result = run_roofline(CELLS + links)["one_packet_per_frame"]
    link_limit = 3600 / result["airtime_per_message_s"]
    assert result["ideal_schedule_limit"] == pytest.approx(concurrent_link_count * link_limit, rel=0.002)
    assert result["busiest_radio_limit"] == pytest.approx(2 * link_limit, rel=0.002)


def test_airtime_follows_framing_loss_and_encoding(run_roofline):
    def get_airtimes_s(*arguments):
        return [result["airtime_per_message_s"] for result in run_roofline(*arguments).values()]

    separate_s, aggregated_s = get_airtimes_s(CELLS)
    assert (14 + 49) * 0.008 < aggregated_s < separate_s - 0.32
    assert get_airtimes_s([[*link[:3], 0.5] for link in CELLS])[0] == pytest.approx(2 * separate_s, abs=0.002)
    assert get_airtimes_s(CELLS, "outsider0")[0] > separate_s + 1


@pytest.mark.slow
def test_each_direction_of_a_link_has_its_own_loss(run_roofline):
    def run_with_losses(upward_loss, downward_loss):
        return run_roofline([[*link[:3], downward_loss, 20, upward_loss] for link in CELLS])

    results = [run_with_losses(*losses) for losses in ((0, 0), (0.5, 0), (0, 0.5), (0.5, 0.5))]
    airtimes_s = [result["one_packet_per_frame"]["airtime_per_message_s"] for result in results]
    assert airtimes_s == sorted(set(airtimes_s))
    assert "no send with a route" in run_with_losses(0, 1)


def test_scenario_without_routes_is_refused(run_roofline):
    assert "no send with a route" in run_roofline(create_chain("handheld0", "handheld1"))
