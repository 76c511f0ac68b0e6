"""Each report of a handheld's team is an event at `command`, but its resend is not."""

from dataclasses import replace

import pytest
from support.command import create_command_district
from support.simulation import call_node

from ridgemesh.incident.team_changes import TeamService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, NoticeKind, get_notice
from ridgemesh.messaging.notices import resend_notice
from ridgemesh.messaging.store.notices import list_received_copies


@pytest.mark.parametrize("is_superseded", [False, True])
def test_resent_team_report_is_shown_once_and_a_new_report_again(is_superseded):
    simulation = create_command_district()
    handheld, base = simulation.handhelds[0], simulation.coordinators[0]
    messenger = handheld.node.messenger
    call_node(base, TeamService(base.node.messenger).save_team, "Ridge", [handheld.address], "")
    simulation.wait_until(handheld.store.list_inbox)
    notice = get_notice(handheld.store.list_inbox()[0])

    def count_reports():
        simulation.advance_time(60)
        stores = (coordinator.store for coordinator in simulation.coordinators)
        return [len(list_received_copies(store, NoticeKind.TEAM, notice.notice_id)) for store in stores]

    if is_superseded:
        newer_notice = replace(notice, notice_id=b"\xff" * len(notice.notice_id), records=b"")
        call_node(
            handheld,
            messenger.send_notice,
            [COMMAND_RECIPIENT],
            newer_notice,
            expiry_s=600,
            is_emergency=False,
        )
        simulation.advance_time(60)
    (report,) = call_node(
        handheld, messenger.send_notice, [COMMAND_RECIPIENT], notice, expiry_s=600, is_emergency=False
    )
    assert count_reports() == [1, 1]
    (resend,) = call_node(handheld, resend_notice, messenger, report, [COMMAND_RECIPIENT])
    assert count_reports() == [1, 1] and handheld.get_status(resend.message_id) == "delivered"
    call_node(handheld, messenger.send_notice, [COMMAND_RECIPIENT], notice, expiry_s=600, is_emergency=False)
    assert count_reports() == [2, 2]
