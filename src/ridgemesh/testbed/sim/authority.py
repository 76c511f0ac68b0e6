"""Publication of roster changes in a simulated district."""

from copy import copy

from ridgemesh.crypto.roster import Roster
from ridgemesh.crypto.roster_changes import get_update, sign_change, sign_command_key
from ridgemesh.provisioning.update_file import encode_update_file, parse_update_file
from ridgemesh.testbed.scenario.district import ScenarioDistrict
from ridgemesh.testbed.sim.host import SimulatedHost


def publish_changes(district: ScenarioDistrict, host: SimulatedHost, *changes: bytes) -> None:
    """Sign `changes` on top of the roster of `host`, and apply them there as `ridgemesh publish` does."""
    assert host.membership is not None
    roster = copy(host.membership.roster)
    sign_changes(district, roster, *changes)
    publish_roster(district, host, roster)


def sign_changes(district: ScenarioDistrict, roster: Roster, *changes: bytes) -> None:
    for change in changes:
        sign_change(roster, district.authority, change)
    sign_command_key(roster, district.authority)
    district.added_addresses.update(m.address for m in roster if not district.is_member_address(m.address))


def publish_roster(district: ScenarioDistrict, host: SimulatedHost, roster: Roster) -> None:
    assert host.node is not None and host.node.updater is not None
    updater = host.node.updater
    for number in range(updater.membership.roster.number + 1, roster.number + 1):
        updater.apply_update(get_update(roster, number) or b"", host.now_s)
    update_file = parse_update_file(encode_update_file(district.authority, roster))
    updater.apply_authority_grant(update_file.get_wrapped_grant(updater.membership.short_address), host.now_s)
    host.schedule_timer()
