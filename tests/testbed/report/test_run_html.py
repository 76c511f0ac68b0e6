import json

from click.testing import CliRunner
from support.simulation import create_chain, create_scenario_document

from ridgemesh.cli.main import main


def render_report(directory, scenario_text):
    scenario_path, html_path = directory / "scenario.json", directory / "page.html"
    scenario_path.write_text(scenario_text)
    result = CliRunner().invoke(main, ["sim", str(scenario_path), "--report", str(html_path)])
    assert result.exit_code == 0, result.output
    return html_path.read_text()


def test_map_marks_late_handheld_and_escapes_names(tmp_path):
    links = create_chain("gateway0", "handheld0") + create_chain("relay0", "handheld1")
    events = [
        {"at_s": 150, "type": "send", "from": sender, "to": "coordinator0", "text": "Copy"}
        for sender in ("handheld0", "handheld1")
    ]
    document = create_scenario_document(links=links, events=events, duration_s=300)
    for index, node in enumerate(document["nodes"]):
        node.update(lat=-16.8 + index / 100, lon=179.99 * (-1) ** index)
    page = render_report(tmp_path, json.dumps(document).replace("relay0", "<script>"))

    assert "handheld0: 0 late" in page and "handheld1: 1 late" in page
    assert "<td>&lt;script&gt;</td><td>no route</td><td>1</td><td>1</td>" in page
    assert "0.5 km; north is up" in page
    assert "<script" not in page and "http" not in page


def test_page_needs_no_coordinates_or_messages(tmp_path):
    page = render_report(tmp_path, json.dumps(create_scenario_document(duration_s=0)))
    assert "No map" in page and "no messages" in page
