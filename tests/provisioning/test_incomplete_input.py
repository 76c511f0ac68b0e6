"""An interrupted addition, wrapped headings, and settings with which no node would start."""

from pathlib import Path

import pytest
from support.commands import ROSTER, run_line

from ridgemesh.node.directory import load_node
from ridgemesh.provisioning import district
from ridgemesh.provisioning.spreadsheet import read_spreadsheet

PROVISION = "provision roster.csv d --hub 127.0.0.1:1"


@pytest.fixture(autouse=True)
def write_roster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(ROSTER)


@pytest.mark.parametrize(
    ("function_name", "file_name"),
    [("create_private_file", "group.key"), ("write_private_file", "district.update")],
)
def test_repeating_an_interrupted_addition_gives_every_member_its_keys(monkeypatch, function_name, file_name):
    run_line(f"{PROVISION} --modem kiss+tcp://127.0.0.1:1")
    Path("roster.csv").write_text(f"{ROSTER}Saddle,relay,\nBravo,handheld,\n")
    write_file = getattr(district, function_name)

    def write_until_interrupt(path, data):
        if path.name == file_name:
            raise KeyboardInterrupt
        write_file(path, data)

    with monkeypatch.context() as patch:
        patch.setattr(district, function_name, write_until_interrupt)
        with pytest.raises(KeyboardInterrupt), district.open_district(Path("d")) as opened:
            opened.add_members(list(map(district.PendingMember, read_spreadsheet(Path("roster.csv")))))
    run_line("district add d roster.csv")
    addresses = [load_node(path.parent).identity.address.hex() for path in Path("d").rglob("identity.key")]
    assert sorted(addresses) == sorted(line.split()[0] for line in run_line("district list d").splitlines())
    run_line("district install d Saddle Bravo --to usb")


@pytest.mark.parametrize(
    "text",
    [
        '"Team\nname",Call sign,Role\nHasty,Alpha 1,handheld\n',
        'Call sign;"Phone\n(mobile)";Role;Team\nAlpha 1;555 0100;handheld;Hasty\n',
        '"Roster\n2027"\n\nTeam,"Phone,\nmobile","Call\r\nsign",Role\nHasty,555 0100,Alpha 1,handheld\n',
    ],
)
def test_heading_may_have_a_line_break(text):
    Path("roster.csv").write_text(text)
    assert [(row.call_sign, row.team) for row in read_spreadsheet(Path("roster.csv"))] == [
        ("Alpha 1", "Hasty")
    ]


def test_duty_cycle_that_cannot_carry_a_frame_is_refused():
    options = "frequency_hz=868900000&bandwidth_hz=125000&power_dbm=14&spreading_factor=10&coding_rate=5"
    command_line = f"{PROVISION} --modem meshcore:///dev/unplugged?{options} --set radio.duty_cycle_percent="
    assert "duty_cycle_percent=0.1 allows" in run_line(f"{command_line}0.1", 2)
    run_line(f"{command_line}1")
