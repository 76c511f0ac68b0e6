"""Times from other coordinators' log entries, after a power cycle or with a wrong clock."""

import pytest
from support.command import exchange_logs, list_team_states
from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.model import COMMAND_RECIPIENT


@pytest.fixture
def network():
    network = MemberNetwork(3, overrides=dict.fromkeys((1, 2), {"role": Role.COORDINATOR}))  # noqa: RUF024
    for endpoint in network.endpoints:
        endpoint.reboot_host()
    return network


def report_to_command(network):
    network.endpoints[0].messenger.send_message(COMMAND_RECIPIENT, "Segment clear", network.now_s)
    network.advance_time(10)


@pytest.mark.parametrize("contact", ["message", "proof"])
@pytest.mark.parametrize(
    ("off_s", "silence_s", "expected"), [(7 * 86400, 2700, "overdue"), (3600, 300, "active")]
)
def test_contacts_from_the_time_without_power_count(network, contact, off_s, silence_s, expected):
    handheld, day, night = network.endpoints
    report_to_command(network)
    night.is_online = False
    del network.timer_owners[night.short_address]
    network.now_s += off_s
    if contact == "message":
        report_to_command(network)
    else:
        day.send_message(handheld, "Report")
    network.advance_time(silence_s)
    night.reboot_host()
    exchange_logs(day, night)
    assert list_team_states(night.messenger) == list_team_states(day.messenger) == [expected]


@pytest.mark.parametrize(
    ("clock_error_s", "silence_s", "expected"), [(-3600, 2400, "overdue"), (3600, 60, "active")]
)
def test_wrong_clock_during_a_merge_leaves_no_trace(network, clock_error_s, silence_s, expected):
    _, day, night = network.endpoints
    night.is_online, night.clock_error_s = False, clock_error_s
    report_to_command(network)
    network.advance_time(silence_s)
    exchange_logs(day, night)
    night.clock_error_s = 0
    assert night.store.list_inbox()[0].received_at_s == day.store.list_inbox()[0].received_at_s
    assert list_team_states(night.messenger) == [expected]


def test_peer_with_a_fast_clock_neither_prolongs_a_contact_nor_hides_a_later_one(network):
    _, day, night = network.endpoints
    night.is_online = False
    for day.clock_error_s in 86400, 0:
        report_to_command(network)
        exchange_logs(day, night)
        assert list_team_states(night.messenger) == ["active"]
        network.advance_time(1900)
        assert list_team_states(night.messenger) == ["overdue"]
