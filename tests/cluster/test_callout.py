import json

import pytest
from support.processes import TIMEOUT_S, run_command
from support.simulation import create_scenario_document

from ridgemesh.radio.broadcast import is_broadcast_part
from ridgemesh.radio.wire.frame import extract_packets

DURATION_S = 480
HANDHELD_COUNT = 12


@pytest.mark.slow
def test_broadcast_callout_is_proven_by_every_handheld_process(tmp_path):
    callout = {"type": "callout", "at_s": 180, "from": "coordinator0", "text": "Muster at the trailhead."}
    document = create_scenario_document(
        handheld_count=HANDHELD_COUNT, relay_count=1, gateway_count=2, duration_s=DURATION_S, events=[callout]
    )
    scenario_path, trace_path = tmp_path / "scenario.json", tmp_path / "trace.jsonl"
    scenario_path.write_text(json.dumps(document))
    result = run_command(
        "cluster", scenario_path, "--json", "--trace", trace_path, timeout_s=DURATION_S + TIMEOUT_S
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert json.loads(result.stdout)["callouts"][0]["delivered"] == HANDHELD_COUNT
    broadcasters = {
        line["node"]
        for line in map(json.loads, trace_path.read_text().splitlines())
        if "frame" in line and any(map(is_broadcast_part, extract_packets(bytes.fromhex(line["frame"]))))
    }
    assert broadcasters == {"gateway0", "gateway1", "relay0"}
