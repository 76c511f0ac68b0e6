"""The commands that keep devices' secrets out of the district directory and its backups."""

import os
import shutil
from pathlib import Path

import pytest
from support.commands import read_tree, run_line
from support.processes import create_identity
from support.serial_rosters import write_serial_changes

from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import encode_addition
from ridgemesh.node.directory import load_node, lock_directory


def read_secrets(directory):
    paths = [
        *directory.rglob("identity.key"),
        *directory.rglob("district.key"),
        *directory.rglob("group.key"),
    ]
    return {path.read_bytes() for path in (*paths, *directory.rglob("api.token"))}


def read_contents(directory):
    return {path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


def test_installation_moves_a_device_with_its_state_and_cannot_be_repeated(nodes_directory):
    directory = nodes_directory / "alpha-1"
    (directory / "state").mkdir()
    (directory / "state/messages.sqlite").write_bytes(b"messages")
    expected_contents, private_key = read_contents(directory), (directory / "identity.key").read_bytes()
    with lock_directory(directory):
        assert "already running" in run_line("district install d 'alpha 1' --to usb", expected_status=2)

    assert "still in d: 3" in run_line("district install d 'alpha 1' --to usb")
    assert read_contents("usb/alpha-1") == expected_contents
    assert load_node(Path("usb/alpha-1")).membership.call_sign == "Alpha 1"
    assert private_key not in read_contents("d")
    assert "installed only once" in run_line("district install d alpha-1 --to other", expected_status=2)
    assert "still in d: 0" in run_line("district install d --all --to usb")
    assert read_secrets(Path("usb")).isdisjoint(read_contents("d"))


def test_backup_holds_no_secret_of_a_device_and_controls_the_district(nodes_directory):
    run_line("district backup d backup")
    assert len(read_secrets(nodes_directory)) == 10
    assert read_secrets(nodes_directory).isdisjoint(read_contents("backup"))
    run_line("district revoke backup lost")
    assert run_line("district add backup roster.csv").count("Added") == 1
    assert load_node(Path("backup/nodes/lost")).config.radio.bitrate_bps == 1200


def test_originals_of_copied_directories_are_removed_unless_a_node_has_run_in_one(nodes_directory):
    shutil.copytree(nodes_directory, "devices")
    (nodes_directory / "base/state").mkdir()
    expected_files = read_tree()
    assert "a node has run in d/nodes/base" in run_line("district remove-secrets d --all", expected_status=2)
    assert read_tree() == expected_files
    run_line("district install d base --to desk")
    run_line("district remove-secrets d --all")
    assert read_secrets(Path("devices")).isdisjoint(read_contents("d"))


def test_installation_of_all_devices_skips_a_revoked_one(nodes_directory):
    run_line("district revoke d lost")
    run_line("district add d roster.csv")
    assert "Skipped d/nodes/lost" in run_line("district install d --all --to usb")
    assert sorted(path.name for path in Path("usb").iterdir()) == ["alpha-1", "base", "lost_5", "north"]
    assert "still in d: 0" in run_line("district remove-secrets d --all")


def test_destination_that_is_a_symbolic_link_loop_is_refused(nodes_directory):
    Path("loop").symlink_to("loop")
    expected_files = read_tree()
    for command_line in "district backup d loop", "district install d base --to loop":
        assert "cannot provision loop" in run_line(command_line, expected_status=2)
    assert read_tree() == expected_files


def test_addition_names_each_call_sign_that_replaces_a_revoked_device(nodes_directory):
    run_line("district revoke d lost")
    Path("roster.csv").write_text("call sign,role\nBase,coordinator\nLOST,handheld\nNew,handheld\n")
    output = run_line("district add d roster.csv")
    assert "LOST was revoked, so this is a replacement" in output and output.count("was revoked") == 1
    assert "was revoked" not in run_line("district add d roster.csv")


def test_team_cell_with_only_a_dash_is_blank():
    Path("roster.csv").write_text(
        "call sign,role,team\nNorth,gateway,-\nDog 1,handheld,\nDog 2,handheld,--\n"
    )
    run_line("provision roster.csv d --hub 127.0.0.1:1")
    assert [member.team for member in load_node(Path("d/nodes/north")).membership.roster] == [""] * 3


def test_dash_team_of_an_earlier_release_takes_no_new_member_and_conflicts_with_no_row(nodes_directory):
    member = create_member(0, create_identity("Old").public_key, Role.HANDHELD, "Old", "-")
    write_serial_changes(encode_addition(member))
    Path("roster.csv").write_text("call sign,role,team\nNorth,gateway,-\nOld,handheld,\nNew,handheld,\n")
    assert run_line("district add d roster.csv").count("Added") == 1
    assert "already a member" in run_line("district add d roster.csv")
    roster = load_node(nodes_directory / "new").membership.roster
    assert [member.team for member in roster if member.call_sign in ("Old", "New")] == ["-", ""]


@pytest.mark.parametrize("dash", ["\N{EN DASH}", "\N{EM DASH}", "\N{MINUS SIGN}", "\N{EM DASH} -"])
def test_unicode_dash_is_blank_in_new_rows_and_matches_an_existing_team(nodes_directory, dash):
    member = create_member(0, create_identity("Old").public_key, Role.HANDHELD, "Old", dash)
    write_serial_changes(encode_addition(member))
    Path("roster.csv").write_text(
        f"call sign,role,team\nOld,handheld,{dash}\nNew,handheld,{dash}\nDog,handheld,K{dash}9\n", "utf-8"
    )
    assert run_line("district add d roster.csv").count("Added") == 2
    assert "already a member" in run_line("district add d roster.csv")
    teams = {member.call_sign: member.team for member in load_node(nodes_directory / "new").membership.roster}
    assert (teams["Old"], teams["New"], teams["Dog"]) == (dash, "", f"K{dash}9")


def test_repetition_of_an_interrupted_installation_names_the_copy_to_keep(nodes_directory):
    shutil.copytree(nodes_directory / "base", "usb/base")
    shutil.copytree(nodes_directory / "north", "other/base")
    (nodes_directory / "base/district.key").unlink()
    expected_files = read_tree()
    assert "keep usb/base" in run_line("district install d base --to usb", expected_status=2)
    assert "not an empty directory" in run_line("district install d base --to other", expected_status=2)
    assert read_tree() == expected_files
    Path("usb/base/config.toml").unlink()
    assert "their files differ" in run_line("district install d base --to usb", expected_status=2)


def test_installation_into_the_same_directory_does_not_advise_a_deletion(nodes_directory):
    nodes_directory.rename("usb")
    nodes_directory.symlink_to(Path("usb").resolve())
    output = run_line("district install d base --to usb", expected_status=2)
    assert "are the same directory" in output and "delete" not in output


def test_installation_refuses_a_linked_state_directory(nodes_directory):
    Path("disk").mkdir()
    Path("disk/messages.sqlite").write_bytes(b"messages")
    (nodes_directory / "base/state").symlink_to(Path("disk").resolve())
    expected_files = read_tree()
    assert "state is a symbolic link" in run_line("district install d base --to usb", expected_status=2)
    assert read_tree() == expected_files


def test_installation_deletes_the_identity_key_last(nodes_directory, monkeypatch):
    directory, unlink, remaining_names = nodes_directory / "base", os.unlink, []
    (directory / "state").mkdir()
    (directory / "state/messages.sqlite").write_bytes(b"messages")

    def record_remaining_names(path, **options):
        remaining_names.append(os.listdir(directory))
        unlink(path, **options)

    monkeypatch.setattr(os, "unlink", record_remaining_names)
    run_line("district install d base --to usb")
    assert remaining_names[-1] == ["identity.key"]


def test_installation_into_the_linked_original_deletes_nothing(nodes_directory):
    nodes_directory.rename("disk")
    nodes_directory.symlink_to(Path("disk").resolve())
    assert "is inside" in run_line("district install d base --to disk/base", expected_status=2)
    assert Path("disk/base/identity.key").exists()


def test_links_to_the_original_are_not_taken_for_a_copy(nodes_directory):
    shutil.copytree((nodes_directory / "base").resolve(), "usb/base", copy_function=os.symlink)
    assert "delete" not in run_line("district install d base --to usb", expected_status=2)


def test_secrets_are_kept_if_the_state_is_a_dangling_link(nodes_directory):
    (nodes_directory / "base/state").symlink_to("unmounted/state")
    assert "a node has run" in run_line("district remove-secrets d base", expected_status=2)
    assert (nodes_directory / "base/identity.key").exists()
