"""The guide's steps for an upgrade, and for the return to the previous release."""

from contextlib import ExitStack

import pytest
from support.process_district import ProcessDistrict, extract_release

from ridgemesh.node.directory import load_node

NAMES = "day", "night"


@pytest.mark.slow
@pytest.mark.parametrize("commit", ["d6b62f8"])
def test_backups_from_before_the_upgrade_run_in_the_earlier_release(tmp_path, commit):
    with ExitStack() as resources:
        old_environment = extract_release(commit, tmp_path / "old")
        roster = "call sign,role\nday,coordinator\nnight,coordinator\n"
        district = ProcessDistrict(tmp_path, resources, roster, environment=old_environment)
        district.start_nodes("day")
        message = district.post("day", "/outbox", to="night", text="Handover at 18:00")
        district.kill_nodes("day")

        district.environment = None
        for name in NAMES:
            district.run_command("backup", tmp_path / name, node=name)
        district.run_command("district", "backup", district.directory, tmp_path / "authority")
        district.start_nodes("day")
        district.run_command("district", "upgrade", district.directory)
        district.run_command("publish", district.directory / "district.update", node="day")
        district.kill_nodes("day")

        district.directory.rename(tmp_path / "upgraded")
        (tmp_path / "authority").rename(district.directory)
        for name in NAMES:
            district.run_command("restore", tmp_path / name, district.get_directory(name))
        district.environment = old_environment
        assert "night" in district.run_command("district", "list", district.directory)
        district.start_nodes(*NAMES)
        district.wait_for_status("day", message, "delivered")


@pytest.mark.slow
@pytest.mark.parametrize("commit", ["d6b62f8"])
def test_earlier_release_takes_the_revocations_and_keys_since_the_upgrade(tmp_path, commit):
    with ExitStack() as resources:
        old_environment = extract_release(commit, tmp_path / "old")
        roster = "call sign,role\nday,coordinator\nfirst,handheld\nsecond,coordinator\n"
        district = ProcessDistrict(tmp_path, resources, roster, environment=old_environment)
        district.environment = None
        for name in "first", "second":
            district.run_command("district", "revoke", district.directory, name)
        district.run_command("district", "downgrade", district.directory, "--yes")

        district.environment = old_environment
        district.start_nodes("day")
        district.run_command("publish", district.directory / "district.update", node="day")
        membership = load_node(district.get_directory("day")).membership
        assert [member.call_sign for member in membership.roster if not member.is_revoked] == ["day"]
        assert (membership.key_epoch, membership.roster.get_command_key().generation) == (2, 1)
