"""The commands for guests, and for a district of an earlier release."""

import re
import shutil
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from support.commands import read_tree, run_directory, run_hub, run_line
from support.processes import assert_text_is_delivered, wait_until
from support.serial_devices import SerialTnc
from support.serial_rosters import write_serial_revocation

from ridgemesh.crypto.certificate import RefusalCause
from ridgemesh.node.directory import load_node
from ridgemesh.provisioning.guests import open_delegate
from ridgemesh.provisioning.update_file import parse_update_file, read_update_file

VOLUNTEERS = "call sign,role,team,name,phone\nSpare 1,searcher,,Ann Example,555-0100\nSpare 2,volunteer,,,\n"


@pytest.fixture
def district():
    run_line("provision roster.csv d --hub 127.0.0.1:4242")
    Path("volunteers.csv").write_text(VOLUNTEERS)


def delegate_to_base(options=""):
    run_line(f"district delegate d base {options}")
    with open_delegate(Path("d/nodes/base")) as delegate:
        delegate.accept_delegations(read_update_file(Path("d/district.update")).snapshot.delegations)


def load_membership(path):
    return load_node(Path(path)).membership


def advance_clock(monkeypatch, hour_count):
    now_s = time.time()
    monkeypatch.setattr(time, "time", lambda: now_s + 3600 * hour_count)


def test_addition_changes_neither_the_roster_nor_its_number(district):
    expected_roster = Path("d/roster.bin").read_bytes()
    assert "roster 1 and key epoch 0" in run_line("district add d volunteers.csv")
    assert "already a member" in run_line("district add d volunteers.csv")

    membership = load_membership("d/nodes/spare-1")
    assert membership.call_sign == "Spare 1" and membership.roster.find_proof_key(membership.short_address)
    assert Path("d/roster.bin").read_bytes() == expected_roster and "Spare 2" in run_line("district list d")
    assert not any(
        b"Ann" in data or b"555" in data for path, data in read_tree().items() if path.suffix == ".bin"
    )


def test_backup_issues_other_addresses_than_the_original(district):
    run_line("district backup d copy")
    for directory in "d", "copy":
        run_line(f"district add {directory} volunteers.csv")
    assert len({load_membership(f"{name}/nodes/spare-1").short_address for name in ("d", "copy")}) == 2


def test_coordinator_admits_guests_from_a_spreadsheet_and_a_card_without_the_authority(district):
    delegate_to_base("--hours 48")
    Path("d/authority.key").unlink()
    card = run_line("card own.key Walker").split()[0]
    output = run_line(f"guest add volunteers.csv --card {card} -n d/nodes/base --to out --hours 72")
    (join_line,) = re.findall("ridgemesh (join .*)", output)
    run_line(join_line.replace("KEY_FILE ", "own.key out/").replace("DIRECTORY", "out/walker"))

    base = load_membership("d/nodes/base")
    for name in "spare-1", "spare-2", "walker":
        guest = load_membership(f"out/{name}")
        assert (
            guest.group_key == base.group_key
            and base.roster.get_call_sign(guest.short_address) == guest.call_sign
        )
        assert (
            guest.roster.certificates.get_certificate(guest.short_address).expiry_s <= time.time() + 48 * 3600
        )


@pytest.mark.parametrize(
    ("command_line", "expected_message"),
    [
        ("guest add volunteers.csv -n d/nodes/base --to out", "has slots for 1 more guests, not 2"),
        (
            "guest add roster.csv -n d/nodes/base --to out",
            "only a handheld can be a guest, but not 'North', 'Base'",
        ),
        ("guest add volunteers.csv -n d/nodes/lost --to out", "delegation is missing"),
        ("guest issue lost Ann -n d/nodes/base", "'lost' is not a guest"),
        ("guest issue lost Ann -n d/nodes/base -o d/authority.key", "expected a .update file"),
        ("district add d roster.csv --hours 3", "only a handheld can be a guest"),
        ("district delegate d lost", "is not a coordinator"),
        ("district delegate d base --guests 257", "1 to 256 guests, not 257"),
        ("district revoke d Walker", "first merge its members.bin"),
        ("district merge d roster.csv", "has no statement and no certificate"),
    ],
)
def test_refused_command_changes_nothing(district, command_line, expected_message):
    delegate_to_base("--guests 1")
    expected_files = read_tree()
    assert expected_message in run_line(command_line, expected_status=2)
    assert read_tree() == expected_files


def test_expired_delegation_admits_nobody(district, monkeypatch):
    delegate_to_base("--hours 1")
    advance_clock(monkeypatch, 2)
    assert "delegation expired at" in run_line("guest add volunteers.csv -n d/nodes/base --to out", 2)


def test_expired_spare_radio_is_issued_to_a_person_whose_name_stays_at_the_coordinator(district, monkeypatch):
    delegate_to_base()
    assert "--modem sets another" in run_line("guest add volunteers.csv -n d/nodes/base --to out --hours 1")
    advance_clock(monkeypatch, 2)
    run_line("guest issue 'spare 1' 'Bo Example' --team Alpha -n d/nodes/base")

    lines = run_line("guest list -n d/nodes/base").splitlines()
    assert re.fullmatch("Spare 1 +until .* UTC +Bo Example", lines[0]) and re.fullmatch(
        "Spare 2 +expired", lines[1]
    )
    assert [path.name for path, data in read_tree().items() if b"Bo Example" in data] == ["guests.json"]
    roster = read_update_file(Path("guests.update")).roster
    assert roster.find_member(load_node(Path("out/spare-1")).identity.address).team == "Alpha"


def test_spare_radio_of_an_ended_delegation_gets_another_address(district, monkeypatch):
    run_line("district add d volunteers.csv --hours 1")
    short_address = load_membership("d/nodes/spare-1").short_address
    shutil.copy("d/certificates.bin", "d/nodes/base")
    advance_clock(monkeypatch, 2)
    delegate_to_base()
    run_line("guest issue 'spare 1' Bo -n d/nodes/base")

    assert "Start the node" in run_line("publish guests.update -n d/nodes/spare-1")
    assert load_membership("d/nodes/spare-1").short_address != short_address


def test_downgrade_removes_later_members_and_replaces_their_keys(district):
    run_line("district add d volunteers.csv")
    run_line("district revoke d lost")
    assert "Spare 1 is no longer a member" in run_line("district downgrade d --yes")
    assert Path("d/district.update").read_bytes().startswith(b"ridgemesh update\1")
    roster = read_update_file(Path("d/district.update")).roster
    assert {member.call_sign for member in roster if not member.is_revoked} == {"North", "Base", "Alpha 1"}
    assert (roster.key_epoch, roster.get_command_key().generation) == (2, 1)
    assert "Spare 1" not in run_line("district list d")


def test_damaged_update_file_is_refused(district):
    run_line("district add d volunteers.csv")
    run_line("district revoke d base")
    data = Path("d/district.update").read_bytes()
    snapshot = parse_update_file(data).snapshot
    for part in snapshot.head, snapshot.certificates[0], data[-20:]:
        Path("bad.update").write_bytes(
            data.replace(part, part[:-1] + bytes([part[-1] ^ 1]) * (len(part) > 20))
        )
        assert "bad.update: update file is damaged" in run_line("publish bad.update -n d/nodes/lost", 2)


@pytest.mark.slow
def test_serial_district_migrates_and_admits_and_revokes_a_guest_on_real_processes(tmp_path):
    def get_membership(client):
        return client.get_status()["membership"]

    with ExitStack() as stack:
        hub_address = stack.enter_context(run_hub())
        gateway_tnc, handheld_tnc = (
            stack.enter_context(SerialTnc(tmp_path / f"tnc{index}")) for index in (0, 1)
        )
        gateway_tnc.peer, handheld_tnc.peer = handheld_tnc, gateway_tnc
        modem = f"--modem kiss+serial://{handheld_tnc.path}"
        run_line(f"provision roster.csv d --hub {hub_address} {modem}")
        config_path = Path("d/nodes/north/config.toml")
        config_path.write_text(config_path.read_text().replace("tnc1", "tnc0"))
        write_serial_revocation("Lost")  # No node has this change.

        base, gateway = (stack.enter_context(run_directory(name)) for name in ("base", "north"))
        assert "roster 3 and key epoch 1" in run_line("publish d/district.update -n d/nodes/base")
        wait_until(lambda: get_membership(gateway)["roster_number"] == 3)
        run_line("district delegate d base")
        assert "may admit 200 guests" in run_line("publish d/district.update -n d/nodes/base")
        wait_until(lambda: get_membership(gateway)["key_epoch"] == 1)

        Path("volunteers.csv").write_text(VOLUNTEERS)
        run_line(f"guest add volunteers.csv -n d/nodes/base --to out {modem}")
        Path("out/spare-1").rename("d/nodes/spare-1")
        with run_directory("spare-1") as guest:
            wait_until(lambda: guest.get_status()["radio"]["has_uplink"], timeout_s=300)
            assert_text_is_delivered(guest, base, "arrived")
            assert get_membership(guest)["admission"]["state"] == "guest"
            run_line("district merge d d/nodes/base/members.bin")
            run_line("district revoke d 'spare 1'")
            run_line("publish d/district.update -n d/nodes/base")
            wait_until(lambda: get_membership(guest)["admission"]["state"] == "revoked", timeout_s=300)
            assert get_membership(guest)["key_epoch"] == 1

    gateway, guest = load_membership("d/nodes/north"), load_membership("d/nodes/spare-1")
    assert gateway.key_epoch == 2 and gateway.roster.get_refusal(guest.short_address) is RefusalCause.REVOKED
    assert gateway.roster.is_revoked(load_node(Path("d/nodes/lost")).identity.address)
