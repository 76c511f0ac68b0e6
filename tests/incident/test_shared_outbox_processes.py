"""Shift changes, SOS alerts and private conversations on real processes and a simulated channel."""

import shutil
import signal
import time

import pytest
from support.process_district import ProcessDistrict
from support.processes import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
def district(tmp_path, resources):
    return ProcessDistrict(tmp_path, resources, settings=["console.overdue_after_s=60"])


def send_proven_alert(district, name, **fields):
    alert = district.post(name, "/sos", **fields)
    district.wait_for_status(name, alert["deliveries"][0], "delivered")
    return f"/sos/{alert['notice_id']}"


def revoke_member(district, name, publisher):
    district.run_command("district", "revoke", district.directory, name)
    district.run_command("publish", district.directory / "district.update", node=publisher)


def test_next_coordinator_sees_an_sos_that_only_a_failed_one_saved(district):
    district.start_nodes("north", "alpha1", "day")
    path = send_proven_alert(district, "alpha1", text="Broken leg", location={"lat": 46.5, "lon": 7.5})
    district.kill_nodes("day")
    district.start_nodes("night")
    wait_until(lambda: district.list_alert_states("night") == ["open"], timeout_s=180)
    alert = district.post("night", f"{path}/acknowledge")
    assert (alert["call_sign"], alert["text"], alert["location"]["lat"]) == ("alpha1", "Broken leg", 46.5)
    wait_until(lambda: district.list_alert_states("alpha1") == ["acknowledged"])


def test_next_coordinator_sees_the_sos_of_a_failed_radio(district):
    """No repetition arrives, as under an overload. The gateway's copy is the only one."""
    district.start_nodes("north", "alpha1", "day")
    send_proven_alert(district, "alpha1", text="Buried")
    district.kill_nodes("day", "alpha1")
    district.start_nodes("night")
    wait_until(lambda: district.list_alert_states("night") == ["open"], timeout_s=180)
    assert district.list_texts("night") == ["Buried"]


def test_next_coordinator_delivers_expires_and_resends_orders(district):
    district.start_nodes("north", "day", "night")
    order = district.post("day", "/outbox", to="alpha1", text="Leave the slope")
    callout = district.post("day", "/groups", team="Alpha", text="Muster", is_callout=True)
    expiring = district.post("day", "/outbox", to="bravo1", text="Return", expiry_s=20)
    district.wait_for_equal_logs("day", "night")
    district.kill_nodes("day")
    assert len(district.get("night", "/outbox?status=pending")["messages"]) == 4
    district.start_nodes("alpha1", "alpha2")

    assert district.wait_for_status("night", order, "delivered")["sent_by"] == "day"
    wait_until(lambda: district.get("night", f"/groups/{callout['notice_id']}")["proven_count"] == 2)
    messages = district.get("alpha1", "/conversations/command")["messages"][::-1]
    assert [(m["text"], m["sent_by"]) for m in messages] == [("Leave the slope", "day"), ("Muster", "day")]
    assert messages[0]["message_id"] == order["message_id"]

    district.wait_for_status("night", expiring, "failed")
    district.start_nodes("bravo1")
    district.send_text("bravo1", "command", "Radio check")
    resent = district.post("night", f"/outbox/{expiring['message_id']}/resend")
    district.wait_for_status("night", resent, "delivered")
    district.start_nodes("day")
    assert district.wait_for_status("day", expiring, "failed")["is_resent"]
    district.wait_for_status("day", order, "delivered")
    assert (district.list_texts("bravo1"), len(district.list_texts("alpha1"))) == (["Return"], 2)


def test_three_shifts_with_a_kill_a_pause_and_empty_disks_lose_no_sos_or_order(district):
    district.start_nodes("north", "alpha1", "bravo1", "day", "night")
    send_proven_alert(district, "alpha1")
    orders = [district.post("day", "/outbox", to="alpha2", text="First shift")]
    orders.append(district.post("day", "/outbox", to="alpha2", text="Expiring", expiry_s=30))
    district.wait_for_equal_logs("day", "night")
    district.signal_node("night", signal.SIGSTOP)
    send_proven_alert(district, "bravo1")
    district.kill_nodes("day")
    district.erase_disk("day")

    district.signal_node("night", signal.SIGCONT)
    orders.append(district.post("night", "/outbox", to="alpha2", text="Second shift"))
    wait_until(lambda: district.list_alert_states("night") == ["open"] * 2, timeout_s=180)
    district.wait_for_status("night", orders[1], "failed")
    district.kill_nodes("night")

    district.start_nodes("day")
    orders.append(district.post("day", "/outbox", to="alpha2", text="Third shift"))
    wait_until(lambda: district.list_alert_states("day") == ["open"] * 2, timeout_s=180)
    district.start_nodes("night", "alpha2")
    for name in "day", "night":
        for order in orders:
            status = "failed" if order["text"] == "Expiring" else "delivered"
            district.wait_for_status(name, order, status, timeout_s=240)
    messages = district.get("alpha2", "/conversations/command")["messages"][::-1]
    assert [message["text"] for message in messages] == ["First shift", "Second shift", "Third shift"]


def test_acknowledgement_says_whether_the_sender_was_told_and_outlives_its_author(district):
    district.start_nodes("north", "alpha1", "day", "night")
    path = send_proven_alert(district, "alpha1")
    district.kill_nodes("alpha1")
    district.post("day", f"{path}/acknowledge")
    wait_until(lambda: district.list_alert_states("night") == ["acknowledged"])
    assert "sender has NOT been told" in district.run_command("sos", "list", node="night")
    district.kill_nodes("day")
    district.start_nodes("alpha1")
    wait_until(lambda: district.get("night", path)["is_acknowledgement_delivered"])
    assert [record["call_sign"] for record in district.get("alpha1", path)["acknowledgements"]] == ["day"]


def test_called_out_team_that_never_reports_becomes_overdue(district):
    district.start_nodes("day", "night")
    district.post("day", "/groups", team="Alpha", text="Muster", is_callout=True)
    wait_until(lambda: district.get_team_state("night", "Alpha") == "called_out", timeout_s=30)
    wait_until(lambda: district.get_team_state("night", "Alpha") == "overdue", timeout_s=90)
    assert district.get_team_state("night", "Bravo") == "inactive"


def test_sos_without_an_uplink_reaches_the_handhelds_in_range(tmp_path, resources):
    names = [f"h{index}" for index in range(12)]
    roster = "call sign,role,team\nsaddle,relay,\nday,coordinator,\n"
    roster += "".join(f"{name},handheld,T{index // 3}\n" for index, name in enumerate(names))
    district = ProcessDistrict(tmp_path, resources, roster)
    district.start_nodes("saddle", *names)
    wait_until(lambda: all(district.get(name, "/status")["radio"]["neighbors"] for name in names), 240)
    path = f"/sos/{district.post('h0', '/sos', text='Avalanche')['notice_id']}"
    # A handheld that misses the first broadcast gets the second, two minutes later.
    wait_until(lambda: all(district.list_alert_states(name) == ["open"] for name in names), timeout_s=180)
    assert district.get("h0", path)["is_nearby_alerted"]
    district.post("h0", f"{path}/cancel")
    wait_until(lambda: all(district.list_alert_states(n) == ["cancelled"] for n in names), timeout_s=180)
    assert district.list_texts("h1").count("Avalanche") == 1


def test_revoked_radio_refuses_an_sos_and_a_coordinator_closes_its_earlier_one(district):
    district.start_nodes("north", "alpha1", "day", "night")
    path = send_proven_alert(district, "alpha1")
    revoke_member(district, "alpha1", "day")
    wait_until(lambda: district.get("alpha1", "/status")["membership"]["is_revoked"])
    assert "revoked" in district.run_command("sos", "send", node="alpha1", expected_status=2)
    assert "closed by day" in district.run_command("sos", "close", path.rpartition("/")[2], node="day")
    wait_until(lambda: district.list_alert_states("night") == ["closed"])


def test_order_and_its_answers_are_one_conversation_with_command(district):
    district.start_nodes("north", "alpha1", "day", "night")
    district.send_text("alpha1", "command", "Glove found")
    district.send_text("day", "alpha1", "Mark the spot")
    (conversation,) = district.get("alpha1", "/conversations")["conversations"]
    order = conversation["last_message"]
    assert (order["call_sign"], order["sent_by"], order["is_private"]) == ("command", "day", False)
    district.kill_nodes("day")
    answer = district.send_text("alpha1", order["sender"], "Rockfall", is_emergency=True)
    assert answer["proof"]["call_sign"] == "night"


def test_reply_to_a_private_message_needs_a_choice_and_only_the_contact_is_shared(district):
    district.start_nodes("north", "alpha1", "day", "night")
    assert district.send_text("alpha1", "day", "We found a body")["status"] == "delivered"
    wait_until(lambda: district.get_team_state("night", "Alpha") == "active", timeout_s=30)
    district.send_text("alpha1", "command", "Segment 3 clear")
    assert "--private" in district.run_command("send", "alpha1", "Name?", node="day", expected_status=2)
    output = district.run_command("send", "alpha1", "Name?", "--private", "--wait", node="day")
    assert "PRIVATE" in output
    district.wait_for_equal_logs("day", "night")

    def list_texts(name, query=""):
        return [m["text"] for m in district.get(name, f"/conversations/alpha1{query}")["messages"]][::-1]

    assert list_texts("night") == list_texts("day", "?is_private=0") == ["Segment 3 clear"]
    assert list_texts("day", "?is_private=1") == ["We found a body", "Name?"]
    district.post("day", "/conversations/alpha1/read", row_id=1000, is_private=False)
    conversations = district.get("day", "/conversations")["conversations"]
    assert [(c["is_private"], c["unread_count"]) for c in conversations] == [(True, 1), (False, 0)]


@pytest.mark.parametrize("is_online", [True, False])
def test_revoked_coordinator_reports_it_and_reads_nothing_new(district, is_online):
    district.start_nodes("north", "alpha1", "day", *["night"] * is_online)
    district.send_text("alpha1", "command", "before")
    revoke_member(district, "night", "day")
    wait_until(lambda: district.get("north", "/status")["membership"]["key_epoch"])
    district.start_nodes(*["night"] * (not is_online))
    wait_until(lambda: district.get("night", "/status")["membership"]["is_revoked"], timeout_s=60)
    district.post("night", "/outbox", to="alpha1", text="Climb", expected_status=400)
    district.send_text("alpha1", "command", "after")
    assert "after" not in district.list_texts("night")


def test_restored_author_shows_the_delivery_that_its_peers_show(district, tmp_path):
    district.start_nodes("north", "day", "night", "alpha1")
    district.send_text("alpha1", "command", "Radio check")
    district.kill_nodes("alpha1")
    order = district.post("day", "/outbox", to="alpha1", text="Leave the slope", expiry_s=90)
    district.kill_nodes("day")
    shutil.copytree(district.get_directory("day") / "state", tmp_path / "backup")
    district.start_nodes("day", "alpha1")
    district.wait_for_status("night", order, "delivered")
    district.kill_nodes("day", "alpha1")
    district.erase_disk("day")
    shutil.copytree(tmp_path / "backup", district.get_directory("day") / "state")
    time.sleep(max(0, order["expires_at_s"] - time.time()))
    district.start_nodes("day")
    district.wait_for_equal_logs("day", "night")
    assert district.get("day", f"/outbox/{order['message_id']}")["status"] == "delivered"
