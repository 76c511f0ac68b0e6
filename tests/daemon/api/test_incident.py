"""The incident routes and commands, against two coordinators and a hub as real processes."""

import json
import re
import subprocess
from contextlib import closing
from http.client import HTTPConnection
from importlib.resources import files
from urllib.parse import urlsplit

import pytest
from support.api import invoke_command, send_request
from support.processes import TIMEOUT_S, provision_member, start_command, wait_until

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.model import PendingReason
from ridgemesh.node.config import TcpAddress
from ridgemesh.node.config_file import parse_config


def test_sos_is_sent_acknowledged_and_cancelled_by_commands(directories):
    base, air_desk = directories["Base"], directories["Air Desk"]
    result = invoke_command(air_desk, "sos", "send", "Engine", "fire", "--location", "46.5,7.8", "--json")
    notice_id = json.loads(result.stdout)["notice_id"]
    wait_until(lambda: f"SOS {notice_id} from Air Desk  open" in invoke_command(base, "sos", "list").stdout)
    for arguments in (), ("air desk",):
        assert "Air Desk  location 46.50000, 7.80000" in invoke_command(base, "positions", *arguments).stdout
    assert "Air Desk  1 unread\n  [SOS]  Engine fire" in invoke_command(base, "conversations").stdout
    client = NodeClient(base)
    client.mark_read(client.list_conversation_messages("Air Desk")[0])
    assert client.list_conversations()[0]["unread_count"] == 0

    invoke_command(base, "sos", "acknowledge", notice_id.upper())
    wait_until(lambda: "acknowledged by Base" in invoke_command(air_desk, "sos", "list").stdout)
    invoke_command(air_desk, "sos", "cancel")
    wait_until(lambda: client.get_sos(notice_id)["state"] == "cancelled")
    assert "[SOS cancelled]" in invoke_command(base, "conversations", "Air Desk").stdout
    assert "no SOS to cancel" in invoke_command(air_desk, "sos", "cancel").output


def test_sos_reports_the_age_of_the_last_sent_position(directories):
    client = NodeClient(directories["Base"])
    fix_time_s = client.get_status()["daemon"]["utc_s"] - 900
    client.send_message({"to": "Team 1", "location": {"lat": 1, "lon": 2}, "fix_time_s": fix_time_s})
    alert = client.send_sos({"to": ["Team 1", "team-1"]})
    assert (alert["location"]["lon"], len(alert["deliveries"])) == (2, 1)
    assert alert["created_at_s"] - alert["fix_age_s"] == pytest.approx(fix_time_s, abs=1)


def test_group_commands_list_the_missing_member(directories):
    base = directories["Base"]
    output = invoke_command(base, "group", "send", "--everyone", "--callout", "Muster").stdout
    notice_id = re.search(r"call-out (\w+) to everyone", output)[1]
    wait_until(lambda: "1 of 2 proven" in invoke_command(base, "group", "list").stdout)
    for subcommand in "show", "resend":
        assert re.findall(
            "missing (.*?): pending", invoke_command(base, "group", subcommand, notice_id).stdout
        ) == ["Team 1"]
    assert "[CALL-OUT to everyone]  Muster" in invoke_command(directories["Air Desk"], "inbox").stdout
    assert "use --limit or --all" in invoke_command(base, "outbox", "--limit", "1").stderr
    assert invoke_command(base, "outbox", "--all").stderr == ""


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_status", "expected_error"),
    [
        ("POST", "/groups", {"text": "x"}, 400, "either 'team' or"),
        ("POST", "/groups", {"text": "x", "team": ""}, 400, "not in the roster"),
        ("POST", "/groups", {"text": "x" * 4097, "is_to_everyone": True}, 400, "exceeding the limit"),
        ("POST", "/groups", {"text": " ", "is_to_everyone": True}, 400, "is blank"),
        ("POST", "/sos", {"to": "Air Desk"}, 400, "expected an array"),
        ("POST", "/sos", {"to": ["Air Desk", "ab" * 16]}, 400, "outside the roster"),
        ("POST", "/sos", {"location": {"lat": 91, "lon": 0}}, 400, "lat=91"),
        ("POST", "/sos", {"expiry_s": 0}, 400, "expiry_s=0"),
        ("POST", "/sos/abcd/acknowledge", {}, 404, "no SOS has"),
        ("POST", "/outbox/abcd/resend", {}, 404, "no message"),
        ("POST", "/conversations/Air%20Desk/read", {"row_id": 1.5}, 400, "row_id is 1.5"),
        ("GET", "/groups/xyz", {}, 400, "not hexadecimal"),
        ("GET", "/positions/nobody", {}, 400, "not a known call sign"),
        ("GET", "/conversations?limit=0", {}, 400, "from 1 to 200"),
    ],
)
def test_invalid_request_names_its_cause_and_saves_nothing(
    directories, method, path, body, expected_status, expected_error
):
    client = NodeClient(directories["Base"])
    message_count = len(client.list_outbox())
    status, response = send_request(directories["Base"], method, path, json.dumps(body))
    assert status == expected_status
    assert expected_error in response["error"]
    assert send_request(directories["Base"], method, path, json.dumps(body), token="wrong")[0] == 401
    assert len(client.list_outbox()) == message_count


def test_console_listener_serves_only_static_files_without_the_token(
    tmp_path, start_node, create_listener, reserved_port
):
    hub_port = create_listener().getsockname()[1]
    address = TcpAddress("127.0.0.1", reserved_port)
    start_node(provision_member(tmp_path / "node", "Base", hub_port, listen=address))
    url = urlsplit(invoke_command(tmp_path / "node", "console").stdout.split()[-1])
    assert url.netloc == str(address)
    for path, expected_status in [
        ("/", 200),
        ("/static/leaflet/LICENSE", 200),
        ("/static/../console.py", 404),
        ("/static/../api/v1/inbox", 404),
        ("/api/v1/tiles", 401),
    ]:
        with closing(HTTPConnection(url.netloc, timeout=TIMEOUT_S)) as connection:
            connection.request("GET", path, headers={"Origin": "null"})
            response = connection.getresponse()
            assert (response.status, response.getheader("Access-Control-Allow-Origin")) == (
                expected_status,
                None,
            )


@pytest.mark.parametrize("url", ["tiles/{z}/{x}/{y}.png", "https://tiles.example/{zoom}/{x}/{y}.png"])
def test_invalid_tile_url_is_refused(url):
    with pytest.raises(InputError, match=r"console\.tile_url: expected an http"):
        parse_config(f'format = 1\nrole = "handheld"\n[console]\ntile_url = "{url}"')


def test_console_explains_every_pending_reason():
    script = files("ridgemesh.daemon").joinpath("console/static/delivery.js").read_text()
    assert [reason for reason in PendingReason if f"  {reason}: " not in script] == []


def test_mistyped_call_sign_gets_a_suggestion_and_logs_no_traceback(tmp_path, create_listener):
    directory = provision_member(tmp_path / "node", "Base", create_listener().getsockname()[1])
    with start_command("run", directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        wait_until(NodeClient(directory).is_running)
        assert "similar call signs: Air Desk" in invoke_command(directory, "send", "AIR-DISK", "Hello").output
        process.terminate()
        assert "Traceback" not in process.stdout.read()
