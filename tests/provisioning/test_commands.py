"""The commands of docs/guide/membership.md."""

import re
import shutil
import textwrap
from contextlib import ExitStack, closing
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest
from support.commands import ROSTER, read_tree, run_directory, run_hub, run_line
from support.processes import assert_text_is_delivered, bind_socket, wait_until
from support.serial_devices import SerialTnc

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.model import InboxMessage, Location
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.context import NodeContext
from ridgemesh.node.directory import load_node
from ridgemesh.node.layout import NodeLayout
from ridgemesh.node.names import resolve_address
from ridgemesh.node.register_file import RegisterFile
from ridgemesh.node.updates.updater import MembershipUpdater
from ridgemesh.provisioning.update_file import read_update_file

REPORT_TO = "--set position.gpsd=127.0.0.1:2947 --set position.report_to"


def join_by_card(call_sign, role, options=""):
    card = run_line(f"card own.key {call_sign} --role {role}")
    Path("mail.txt").write_text("My card:\n> " + "\n> ".join(textwrap.wrap(card.lower(), 60)))
    (join_line,) = re.findall("ridgemesh (join .*)", run_line("district add d --card mail.txt"))
    join_line = join_line.replace("KEY_FILE ", "own.key d/").replace("DIRECTORY", f"d/nodes/{call_sign}")
    run_line(f"{join_line} {options}")


def test_provisioned_nodes_load_and_hold_only_their_own_secrets(nodes_directory):
    nodes = {path.name: load_node(path) for path in nodes_directory.iterdir()}
    assert sorted(nodes) == ["alpha-1", "base", "lost", "north"]
    assert nodes["north"].config.radio.bitrate_bps == 1200
    assert {member.team for member in nodes["base"].membership.roster} == {"Alpha", ""}
    assert nodes["lost"].membership.group_key == nodes["base"].membership.group_key
    assert not (nodes_directory / "north/group.key").exists()
    assert {path.stat().st_mode & 0o077 for path in (Path("d"), *Path("d").rglob("*.key"))} == {0}
    assert "ExecStart=" in Path("d/ridgemesh@.service").read_text()


def test_setting_with_a_supplementary_character_survives_provisioning():
    run_line("provision roster.csv d --hub 127.0.0.1:4242 --set 'console.tile_attribution=\U0001f5fa Survey'")
    assert load_node(Path("d/nodes/base")).config.tile_attribution == "\U0001f5fa Survey"


@pytest.mark.parametrize(
    ("command_line", "expected_message"),
    [
        ("provision roster.csv d --hub 127.0.0.1:1", "not an empty directory"),
        ("provision roster.csv e", "requires --hub"),
        ("provision roster.csv e --hub 127.0.0.1:1 --set radio.bitrate=1", "radio.bitrate_bps"),
        (f"provision roster.csv e --hub 127.0.0.1:1 {REPORT_TO}=Bsae", "similar call signs: Base"),
        (f"provision roster.csv e --hub 127.0.0.1:1 {REPORT_TO}=north", "'North' is a gateway"),
        ("district install d lost --to d/out", "is inside the district directory"),
        ("district install d lost --to roster.csv", "cannot provision roster.csv/lost"),
        ("district install d lost bsae --to usb", "similar call signs: Base"),
        ("district install d --to usb", "expected either CALL_SIGN or --all"),
        ("district backup d d/copy", "is inside the district directory"),
        ("district merge d roster.csv", "is not a roster file"),
        ("district revoke d lost alpha1", "similar call signs: Alpha 1"),
        (f"district revoke d {'ab' * 16}", "is not in the roster"),
        ("district add d conflict.csv", "'Lost' is already a member"),
        ("district add d --card RIDGEMESH-CARD-1:AAAA.", "incomplete or was altered"),
        ("publish roster.csv -n d/nodes/base", "not a version 1 update file"),
        ("join d/nodes/base/identity.key d/district.update e --district 00", "not signed by district 00"),
    ],
)
def test_refused_command_changes_nothing(nodes_directory, command_line, expected_message):
    Path("conflict.csv").write_text("call sign,role\nNew,relay\nlost,relay\n")
    expected_files = read_tree()
    assert expected_message in run_line(command_line, expected_status=2)
    assert read_tree() == expected_files


@pytest.mark.parametrize("recipient", ["BASE", "Command", "ab" * 16])
def test_valid_report_recipient_is_provisioned(recipient):
    run_line(f"provision roster.csv d --hub 127.0.0.1:1 {REPORT_TO}={recipient}")
    assert load_node(Path("d/nodes/lost")).config.report_to == recipient


def test_report_recipient_is_checked_for_later_members():
    run_line(f"provision roster.csv d --hub 127.0.0.1:1 {REPORT_TO}=Base")
    run_line("district revoke d base")
    Path("new.csv").write_text("call sign,role\nNew,handheld\n")
    expected_files = read_tree()
    assert "'Base' is revoked" in run_line("district add d new.csv", expected_status=2)
    assert read_tree() == expected_files
    with pytest.raises(AssertionError, match="report_to: 'Typo' is not a known call sign"):
        join_by_card("guest", "handheld", f"{REPORT_TO}=Typo")


def test_revocation_survives_a_restart(nodes_directory):
    run_line("district revoke d lost")
    node = load_node(nodes_directory / "lost")
    context = NodeContext(node.config.role, node.identity, Random(1), node.membership)
    updater = MembershipUpdater(context, Arena(MembershipUpdater.STATE_BYTES), Mock(), 0)
    updater.apply_snapshot(read_update_file(Path("d/district.update")).snapshot.encode(), 0)
    assert load_node(nodes_directory / "lost").membership.is_revoked


def test_revoked_call_sign_can_be_issued_again_and_its_old_key_opens_nothing(nodes_directory):
    run_line("district revoke d LOST")
    assert "Already revoked" in run_line("district revoke d lost")
    Path("roster.csv").write_text(ROSTER + "../Запад,relay\n")
    assert run_line("district add d roster.csv").count("Added") == 2
    old_node, new_node = load_node(nodes_directory / "lost"), load_node(nodes_directory / "lost_5")
    assert (new_node.membership.roster.number, new_node.membership.key_epoch) == (2, 1)
    assert old_node.membership.roster.number == 1
    assert load_node(nodes_directory / "relay").membership.short_address == 7424
    with pytest.raises(InputError):
        read_update_file(Path("d/district.update")).unwrap_credentials(old_node.identity, 2)
    output = run_line("publish d/district.update -n d/nodes/lost", expected_status=2)
    assert "revokes this node" in output and "add it as a new member" in output


def test_reissued_call_sign_resolves_to_the_new_member_in_any_spelling(nodes_directory):
    run_line(f"district revoke d {load_node(nodes_directory / 'lost').identity.address.hex()}")
    Path("roster.csv").write_text("call sign,role\nLOST,handheld\n")
    run_line("district add d roster.csv")
    node = load_node(nodes_directory / "lost_5")
    assert resolve_address("Lost", node.membership.roster) == node.identity.address
    assert "Revoked LOST" in run_line("district revoke d Lost")


def test_revoked_member_keeps_its_name_in_the_inbox_and_exports(nodes_directory):
    address = load_node(nodes_directory / "lost").identity.address
    run_line("district revoke d lost")
    with bind_socket() as hub_socket:
        join_by_card("desk", "coordinator", f"--hub 127.0.0.1:{hub_socket.getsockname()[1]}")
        layout = NodeLayout(nodes_directory / "desk")
        with run_directory("desk") as client, closing(open_database(layout.database)) as database:
            message = InboxMessage(0, bytes(32), address, Location(46, 7), 1, 2, False)
            MessageStore(database).add_inbox_message(message)
            records = *client.list_inbox(), *client.list_positions()
    assert [record["call_sign"] for record in records] == ["Lost (revoked)"] * 2
    assert "<name>Lost (revoked)</name>" in run_line("export -n d/nodes/desk --member lost")


def test_card_owner_gets_the_current_keys(nodes_directory):
    run_line("district replace-key d")
    join_by_card("guest", "handheld")
    Path("roster.csv").write_text(ROSTER + "New,handheld\n")
    run_line("district add d roster.csv")
    guest, member = (load_node(nodes_directory / name).membership for name in ("guest", "new"))
    assert (guest.district_key, guest.group_key, guest.key_epoch) == (
        member.district_key,
        member.group_key,
        1,
    )


def test_altered_card_is_refused(nodes_directory):
    card = run_line("card own.key Guest --qr card.png").split()[0]
    assert Path("card.png").read_bytes().startswith(b"\x89PNG")
    altered_card = card[:30] + ("B" if card[30] == "A" else "A") + card[31:]
    assert "signature is invalid" in run_line(f"district add d --card {altered_card}", expected_status=2)


def test_change_made_on_a_restored_backup_is_reported(nodes_directory):
    shutil.copytree("d", "backup")
    run_line("district revoke d alpha-1")
    join_by_card("guest", "relay")
    run_line("district revoke backup lost")
    assert "conflicts" in run_line("publish backup/district.update -n d/nodes/guest", expected_status=2)
    run_line("district merge backup d/nodes/guest/roster.bin")
    assert "is not running" in run_line("publish backup/district.update -n d/nodes/guest", expected_status=2)


def wait_for_key(client):
    wait_until(lambda: client.get_status()["membership"]["key_epoch"] == 1, timeout_s=600)


@pytest.mark.slow
def test_changes_spread_between_real_processes(tmp_path):
    with ExitStack() as stack:
        hub_address = stack.enter_context(run_hub())
        gateway_tnc, handheld_tnc = (
            stack.enter_context(SerialTnc(tmp_path / name)) for name in ("tnc0", "tnc1")
        )
        gateway_tnc.peer, handheld_tnc.peer = handheld_tnc, gateway_tnc
        run_line(f"provision roster.csv d --hub {hub_address} --modem kiss+serial://{handheld_tnc.path}")
        config_path = Path("d/nodes/north/config.toml")
        config_path.write_text(config_path.read_text().replace("tnc1", "tnc0"))
        shutil.copytree("d/nodes/north", "d/nodes/north-wiped")
        base = stack.enter_context(run_directory("base"))

        with run_directory("north") as gateway, run_directory("lost") as lost:
            assert_text_is_delivered(lost, base, "before")
            join_by_card("guest", "coordinator", f"--hub {hub_address}")
            run_line("district revoke d lost")
            for _ in range(2):
                assert "roster 3 and key epoch 1" in run_line("publish d/district.update -n d/nodes/base")
            wait_for_key(gateway)
            wait_until(lambda: lost.get_status()["membership"]["is_revoked"])
            with pytest.raises(InputError, match="this device is revoked"):
                lost.send_message({"to": "base", "text": "after"})
            assert lost.get_status()["membership"]["key_epoch"] == 0
            with pytest.raises(InputError, match="revoked"):
                base.send_message({"to": "lost", "text": "after"})
            with pytest.raises(InputError, match="cannot apply the update"):
                base.apply_membership_item("update", bytes(70))
        assert load_node(Path("d/nodes/north")).membership.key_epoch == 1

        with (
            run_directory("north-wiped"),
            run_directory("alpha-1") as absent,
            run_directory("guest") as guest,
        ):
            wait_for_key(absent)
            wait_for_key(guest)
            assert_text_is_delivered(absent, guest, "rejoined")
        assert [message["text"] for message in base.list_inbox()] == ["before"]


def test_publish_compares_the_update_with_the_unsaved_roster_of_the_node(nodes_directory, monkeypatch):
    monkeypatch.setattr(RegisterFile, "write", Mock(side_effect=StorageError("disk is full")))
    node = load_node(nodes_directory / "base")
    context = NodeContext(node.config.role, node.identity, Random(1), node.membership)
    updater = MembershipUpdater(context, Arena(MembershipUpdater.STATE_BYTES), Mock(), 0)
    client = Mock(
        get_status=lambda: {"membership": updater.get_status()},
        apply_membership_item=lambda item, data: getattr(
            updater, f"apply_{item}", updater.apply_authority_grant
        )(data, 0),
    )
    monkeypatch.setattr("ridgemesh.cli.publish.NodeClient", Mock(return_value=client))
    run_line("district backup d other")
    run_line("district revoke d lost")
    run_line("district revoke other north")
    assert "passes on" in run_line("publish d/district.update -n d/nodes/base", expected_status=2)
    assert "conflicts" in run_line("publish other/district.update -n d/nodes/base", expected_status=2)
    run_line("district merge d other/roster.bin")
    for _ in range(2):
        assert "passes on" in run_line("publish d/district.update -n d/nodes/base", expected_status=2)


def test_publish_continues_after_a_peer_has_supplied_the_same_update(nodes_directory, monkeypatch):
    run_line("district revoke d lost")
    apply_item = NodeClient.apply_membership_item

    def apply_item_after_peer(client, item, data):
        for _ in range(2):
            apply_item(client, item, data)

    monkeypatch.setattr(NodeClient, "apply_membership_item", apply_item_after_peer)
    with run_directory("base") as client:
        run_line("publish d/district.update -n d/nodes/base")
        assert client.get_status()["membership"]["key_epoch"] == 1


def test_restored_authority_issues_no_key_that_a_revoked_device_holds(nodes_directory):
    def read_district_key(directory, name):
        node = load_node(nodes_directory / name)
        update_file = read_update_file(Path(directory, "district.update"))
        return update_file.unwrap_credentials(node.identity, node.membership.short_address).district_key

    run_line("district backup d restored")
    run_line("district revoke d alpha-1")
    key_of_lost_device = read_district_key("d", "lost")
    run_line("district revoke restored alpha-1 lost")
    assert read_district_key("restored", "base") != key_of_lost_device


def test_restored_authority_issues_no_command_key_that_a_revoked_coordinator_holds():
    Path("roster.csv").write_text(ROSTER + "Desk,coordinator,\nNight,coordinator,\n")
    run_line("provision roster.csv d --hub 127.0.0.1:4242")
    run_line("district backup d restored")
    run_line("district revoke d desk")
    run_line("district revoke restored desk night")
    original, restored = (
        read_update_file(Path(name, "district.update")).roster for name in ("d", "restored")
    )
    assert restored.get_command_key().generation > original.get_command_key().generation


def test_revocation_in_a_file_with_a_lower_number_is_not_ignored_silently(nodes_directory):
    shutil.copytree("d", "backup")
    for _ in range(2):
        run_line("district replace-key d")
    run_line("district revoke backup lost")
    shutil.copy("d/certificates.bin", "d/nodes/base")
    assert "conflicts" in run_line("publish backup/district.update -n d/nodes/base", expected_status=2)
