"""Districts that an earlier release provisioned and ran, continued by this one."""

from contextlib import ExitStack

import pytest
from support.process_district import ProcessDistrict, extract_release
from support.processes import wait_until

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("commit", "recipient"), [("8c54041", "day"), ("8669a8f", "command")])
def test_pending_messages_and_open_alerts_survive_and_a_new_sos_needs_no_roster_step(
    tmp_path, commit, recipient
):
    with ExitStack() as resources:
        district = ProcessDistrict(tmp_path, resources, environment=extract_release(commit, tmp_path / "old"))
        district.start_nodes("north", "alpha1", "alpha2", "day", "night")
        assert "warnings" not in district.get("day", "/status")["messages"]
        district.send_text("alpha1", recipient, "delivered before")
        district.send_text("day", "alpha1", "answered before")
        district.post("alpha1", "/sos", text="open")
        wait_until(lambda: district.list_alert_states("day") == ["open"])
        district.kill_nodes("north")
        report = district.post("alpha1", "/outbox", to=recipient, text="pending report")
        order = district.post("day", "/outbox", to="alpha2", text="pending order")
        district.post("alpha2", "/sos", text="pending")
        is_order_shared = recipient == "command"
        if is_order_shared:
            district.wait_for_equal_logs("day", "night")
        district.kill_nodes("alpha1", "alpha2", "day", "night")

        district.environment = None
        online, empty = ("night", "day") if is_order_shared else ("day", "night")
        district.erase_disk(empty)
        district.start_nodes("north", "alpha1", "alpha2", "bravo1", online)
        district.wait_for_status(online, order, "delivered", timeout_s=240)
        assert "ridgemesh district upgrade" in district.run_command("sos", "send", "new", node="bravo1")
        wait_until(lambda: "new" in district.list_texts(online), timeout_s=180)

        district.run_command("district", "upgrade", district.directory)
        district.run_command("publish", district.directory / "district.update", node=online)
        for name in online, "alpha1", "alpha2":
            wait_until(lambda name=name: not district.get(name, "/status")["messages"]["warnings"], 240)
        district.wait_for_status("alpha1", report, "delivered", timeout_s=240)
        wait_until(lambda: district.list_alert_states(online) == ["open"] * 3, timeout_s=180)
        assert sorted(district.list_texts(online)) == sorted(
            ["delivered before", "open", "pending report", "pending", "new"]
        )
        assert district.list_texts("alpha2").count("pending order") == 1
        assert "answered before" in district.run_command("conversations", "day", node="alpha1")

        district.kill_nodes(online)
        district.start_nodes(empty)
        district.send_text("alpha1", "command", "after the upgrade")
        wait_until(lambda: "open" in district.list_texts(empty), timeout_s=180)
