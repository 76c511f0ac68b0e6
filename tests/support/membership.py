"""Roster changes, added devices and duplicated devices in a simulated district."""

from copy import copy
from dataclasses import replace
from random import Random
from unittest.mock import patch

from support.simulation import create_chain, create_simulation

from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import create_member
from ridgemesh.crypto.roster_changes import (
    KEY_REPLACEMENT,
    encode_addition,
    encode_revocation,
    sign_change,
    sign_command_key,
)
from ridgemesh.crypto.snapshot import export_snapshot
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.node.factory import create_node
from ridgemesh.provisioning.update_file import encode_district_update, parse_update_file
from ridgemesh.testbed.sim.authority import publish_changes

LINKS = [
    *create_chain("gateway0", "relay0", "relay1", "handheld0", loss=0.05),
    *create_chain("relay1", "handheld1", loss=0.05),
    *create_chain("gateway1", "handheld2", loss=0.05),
]


def create_district(seed=1, links=LINKS, **options):
    return create_simulation(seed, links=links, backbone={"announces_per_s": 0.1}, **options)


def omit_command_key():
    """Return a context in which rosters are signed as by the releases before 0.2.0."""
    return patch("ridgemesh.crypto.roster_changes.create_command_key_records", return_value=[])


def create_update_file(district, roster=None):
    roster = copy(roster or district.roster)
    roster.own_short_address = 0
    return parse_update_file(encode_district_update(district.authority, roster, export_snapshot(roster)))


def sign_serial_changes(district, *changes):
    """Return the roster that a release before 0.8.0 would have signed."""
    founding = copy(district.roster.founding)
    for change in changes:
        sign_change(founding, district.authority, change)
    sign_command_key(founding, district.authority)
    return CertifiedRoster(founding)


def revoke_node(simulation, node, publisher=None):
    host = (publisher or simulation.coordinators[0]).host
    publish_changes(
        simulation.district, host, encode_revocation(node.host.membership.short_address), KEY_REPLACEMENT
    )


def ignore_revocation(node):
    """Let a revoked node go on sending, as one with modified software would."""
    node.host.membership.is_revoked = False


def create_addition(role, call_sign="Ü" * 24):
    return encode_addition(
        create_member(0, generate_identity(Random(call_sign)).public_key, role, call_sign, "t" * 48)
    )


def list_outdated_nodes(simulation, key_epoch=1):
    return [node for node in simulation.nodes.values() if node.host.membership.key_epoch < key_epoch]


def assert_text_is_delivered(simulation, sender, recipient):
    message_id = sender.send_text(recipient.address, "Segment 3 clear")
    simulation.wait_until(lambda: sender.get_status(message_id) is MessageStatus.DELIVERED, timeout_s=900)


def list_frames(simulation):
    return [bytes.fromhex(line["frame"]) for line in simulation.read_trace("transmitted")]


def boot_as(node, identity, membership):
    """Reboot the computer of `node` with another member's credentials."""
    node.host.power_off()
    node.host.membership = membership = replace(membership, roster=copy(membership.roster))
    membership.roster.own_short_address = membership.short_address
    node.host.power_on(lambda context, now_s: create_node(replace(context, identity=identity), now_s))


def list_alerts(node):
    return [(alert["kind"], alert["call_sign"]) for alert in node.node.updater.get_status()["alerts"]]
