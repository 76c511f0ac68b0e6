"""Names that a team shares with a roster team or a call sign, at a coordinator as a real process."""

import pytest
from click.testing import CliRunner
from support.api import invoke_command

from ridgemesh.cli.main import main
from ridgemesh.daemon.client import NodeClient

ROSTER = "call sign,role,team\nBase,coordinator,\nAnna,handheld,Alpha\nBert,handheld,Medic\nMedic,handheld,\n"


@pytest.fixture
def directory(tmp_path, hub_port, start_node):
    (tmp_path / "roster.csv").write_text(ROSTER)
    arguments = "provision", tmp_path / "roster.csv", tmp_path / "district", "--hub", f"127.0.0.1:{hub_port}"
    result = CliRunner().invoke(main, list(map(str, arguments)))
    assert result.exit_code == 0, result.output
    (directory,) = tmp_path.glob("district/**/[Bb]ase")
    start_node(directory)
    return directory


def test_team_keeps_the_rosters_spelling_while_its_members_are_elsewhere(directory):
    client = NodeClient(directory)
    client.save_team({"name": "Hasty", "members": ["Anna"]})
    assert client.save_team({"name": "alpha", "members": ["Bert"]})["name"] == "Alpha"


def test_handheld_without_a_team_is_not_listed_in_the_team_of_its_name(directory):
    output = invoke_command(directory, "team", "list").stdout
    assert [output.count(f"  {call_sign}: ") for call_sign in ("Anna", "Bert", "Medic")] == [1, 1, 1]
