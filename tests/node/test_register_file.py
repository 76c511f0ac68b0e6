"""The statement and certificates in a node's directory, across restarts, damage and a failing disk."""

import errno
import os
import tracemalloc
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest
from support.commands import ROSTER, run_line

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.register import CERTIFICATES, FINGERPRINTS
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.node.context import NodeContext
from ridgemesh.node.directory import load_node
from ridgemesh.node.updates.updater import MembershipUpdater
from ridgemesh.provisioning.district import open_district

DIRECTORY = Path("d/nodes/north")


@pytest.fixture
def issuer(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(ROSTER)
    run_line("provision roster.csv d --hub 127.0.0.1:4242")
    with open_district(Path("d")) as district:
        return district._issuer


def start_updater():
    node = load_node(DIRECTORY)
    context = NodeContext(node.config.role, node.identity, Random(1), node.membership)
    return MembershipUpdater(context, Arena(MembershipUpdater.STATE_BYTES), Mock(), 0)


def add_handhelds(issuer, count):
    keys = map(Random(1).randbytes, [64] * count)
    return [
        issuer.certify_member(create_member(0, key, Role.HANDHELD, key[:4].hex()), bytes(96)) for key in keys
    ]


def overwrite_register(offset, data):
    with (DIRECTORY / "members.bin").open("r+b") as file:
        file.seek(offset)
        file.write(data)


def test_command_beside_the_node_reads_its_changes_and_writes_nothing(issuer):
    load_node(DIRECTORY)
    assert not (DIRECTORY / "members.bin").exists()
    kept, lost = add_handhelds(issuer, 2)
    issuer.replace_key([lost.short_address], 0)
    start_updater().apply_snapshot(issuer.export_snapshot().encode(), 0)

    roster = load_node(DIRECTORY).membership.roster
    assert (roster.number, roster.find_member(kept.address), roster.is_revoked(lost.address)) == (
        2,
        kept,
        True,
    )


def test_damaged_certificate_is_fetched_again_and_a_damaged_column_is_rebuilt(issuer):
    damaged, intact = add_handhelds(issuer, 2)
    start_updater().apply_snapshot(issuer.export_snapshot().encode(), 0)
    overwrite_register(CERTIFICATES.offset + damaged.short_address * CERTIFICATES.item_bytes + 30, b"damage")
    overwrite_register(FINGERPRINTS.offset + intact.short_address, b"\0")

    updater = start_updater()
    assert updater.roster.certificates.list_short_addresses() == [intact.short_address]
    assert updater.store_certificate(issuer.roster.certificates.read_data(damaged.short_address), 0)


def test_revocation_is_in_force_while_the_disk_fails_and_is_saved_afterward(issuer, monkeypatch):
    updater = start_updater()
    issuer.replace_key([3], 0)
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
        updater.apply_snapshot(issuer.export_snapshot().encode(), 0)
    assert updater.roster.get_role(3) is None and not updater.get_status()["is_saved"]
    assert load_node(DIRECTORY).membership.roster.get_role(3)

    updater.handle_timer(updater.timer_s)
    assert updater.get_status()["is_saved"] and load_node(DIRECTORY).membership.roster.get_role(3) is None


@pytest.mark.slow
def test_gateway_retains_no_memory_for_1400_certificates(issuer):
    """The measurement of P3 omits the roster, so this one traces every allocation."""
    members, updater = add_handhelds(issuer, 1400), start_updater()
    certificates = issuer.export_snapshot().certificates
    tracemalloc.start()
    for data in certificates:
        updater.store_certificate(data, 0)
    assert all(updater.roster.find_member(member.address) == member for member in members)
    snapshot = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, "*/ridgemesh/*")])
    tracemalloc.stop()
    assert sum(trace.size for trace in snapshot.traces) < 4096
