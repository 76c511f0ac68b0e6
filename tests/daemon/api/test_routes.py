"""The local API and the client commands, against two coordinators and a hub as real processes."""

import json
import signal
import socket
from contextlib import ExitStack

import pytest
from support.api import invoke_command, send_request
from support.processes import TIMEOUT_S, create_identity, provision_member, run_command, wait_until

from ridgemesh.cli.locations import parse_location
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.identity import verify_signature
from ridgemesh.daemon.api.bounded_server import CONNECTION_COUNT_MAX
from ridgemesh.daemon.api.routes import SUBSCRIPTION_COUNT_MAX
from ridgemesh.daemon.client import NodeClient, NodeUnavailableError

ABSENT_ADDRESS = "ab" * 16


def test_text_is_proven_streamed_and_printed_without_control_characters(directories):
    text = "Süd 山 \x1b[2J\nline two"
    with NodeClient(directories["Air Desk"]).open_event_stream() as events:
        result = invoke_command(
            directories["Base"], "send", "air-desk", text, "--emergency", "--wait", "--json"
        )
        event = next(events)
    sent = json.loads(result.stdout)
    assert (result.exit_code, sent["status"]) == (0, "delivered")
    proof = (bytes.fromhex(sent["proof"][key]) for key in ("signature", "signed_bytes"))
    assert verify_signature(create_identity("Air Desk").public_key, *proof)

    (shown,) = json.loads(invoke_command(directories["Air Desk"], "inbox", "--json", "--limit", "1").stdout)
    assert event == {"kind": "shown", "message": shown}
    assert (shown["text"], shown["call_sign"], shown["is_emergency"]) == (text, "Base", True)
    assert "Süd 山 \\x1b[2J\\nline two" in invoke_command(directories["Air Desk"], "inbox").stdout


def test_location_is_sent_to_an_address(directories):
    address = f"<{create_identity('Base').address.hex().upper()}>"
    arguments = "send", address, "--location", "-43.59503, 170.14180, 3724", "--wait"
    assert invoke_command(directories["Air Desk"], *arguments).exit_code == 0
    assert "-43.59503, 170.14180, altitude 3724 m" in invoke_command(directories["Base"], "inbox").stdout


@pytest.mark.parametrize("text", ["46,5,7,8", "46,5 7,8", "46.5", "46.5N 7.8N", "nan,0"])
def test_ambiguous_location_is_refused(text):
    with pytest.raises(InputError, match="location"):
        parse_location(text)


@pytest.mark.parametrize(
    ("options", "expected_exit_code", "expected_status"),
    [((), 0, "pending"), (("--wait", "--expiry", "1"), 1, "failed"), (("--timeout", "0.1"), 3, "pending")],
)
def test_send_exits_by_outcome(directories, options, expected_exit_code, expected_status):
    text = f"exit code {expected_exit_code}"
    assert (
        invoke_command(directories["Base"], "send", "Team 1", text, *options).exit_code == expected_exit_code
    )
    assert text in invoke_command(directories["Base"], "outbox", "--status", expected_status).stdout


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("Teem 1", "hello"), "similar call signs: Team 1"),
        (("Saddle", "hello"), "is a relay"),
        (("Team 1", "x" * 4097), "4096"),
        (("Team 1", "x" * 99_999), "4096"),
        (("Team 1", "\udcff"), "Unicode"),
        (("Team 1", "--location", "91,0"), "lat=91"),
        (("Team 1", "hello", "--expiry", "nan"), "expiry_s is nan, expected a finite number"),
        (("Team 1",), "either TEXT or --location"),
    ],
)
def test_refused_send_prints_one_line_and_saves_nothing(directories, arguments, expected_message):
    client = NodeClient(directories["Base"])
    expected_count = len(client.list_outbox())
    result = invoke_command(directories["Base"], "send", *arguments)
    (line,) = result.output.splitlines()
    assert expected_message in line
    assert (result.exit_code, len(client.list_outbox())) == (2, expected_count)


@pytest.mark.parametrize("path", ["/status", "/inbox", "/outbox", "/outbox/00", "/events"])
@pytest.mark.parametrize("token", ["", "0" * 64, "é".encode().decode("latin-1")])
def test_every_route_requires_the_token(directories, path, token):
    assert send_request(directories["Base"], "GET", path, token=token)[0] == 401


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_status"),
    [
        ("POST", "/outbox", "{", 400),
        ("POST", "/outbox", "[]", 400),
        ("POST", "/outbox", "[" * 20_000, 400),
        ("POST", "/outbox", " " * 33_000, 413),
        ("POST", "/outbox", '{"to": "Team 1", "text": 5}', 400),
        ("POST", "/outbox", '{"to": "Team 1", "text": "a", "emergency": true}', 400),
        ("POST", "/outbox", '{"to": "Team 1", "location": {"lat": 1}}', 400),
        ("GET", "/" + "x" * 17_000, None, 400),
        ("GET", "/inbox?limit=0", None, 400),
        ("GET", "/outbox?status=lost", None, 400),
        ("GET", "/outbox/xyz", None, 400),
        ("GET", "/outbox/00", None, 404),
        ("DELETE", "/inbox", None, 405),
    ],
    ids=lambda value: str(value)[:30],
)
def test_invalid_request_gets_a_json_error(directories, method, path, body, expected_status):
    status, response = send_request(directories["Base"], method, path, body)
    assert (status, list(response)) == (expected_status, ["error"])


def test_opened_incident_is_listed(directories):
    assert invoke_command(directories["Base"], "incident", "open", "North face").exit_code == 0
    assert "North face" in invoke_command(directories["Base"], "incident", "list").stdout


def test_listing_spans_pages(directories, monkeypatch):
    monkeypatch.setattr("ridgemesh.daemon.client.PAGE_SIZE_MAX", 2)
    client = NodeClient(directories["Base"])
    for text in "abcde":
        client.send_message({"to": ABSENT_ADDRESS, "text": text})
    assert [message["text"] for message in client.list_outbox(limit=5)] == list("abcde")
    assert client.list_outbox()[0]["row_id"] == 1


def test_event_streams_are_limited_and_released(directories):
    client = NodeClient(directories["Base"])
    for _ in range(2):
        with ExitStack() as streams:
            for _ in range(SUBSCRIPTION_COUNT_MAX):
                streams.enter_context(client.open_event_stream())
            with pytest.raises(InputError, match="event streams"):
                streams.enter_context(client.open_event_stream())
        assert client.get_status()["call_sign"] == "Base"


def test_connections_are_limited_and_released(directories):
    directory = directories["Air Desk"]
    address = "127.0.0.1", int((directory / "api.port").read_text())
    with ExitStack() as connections:
        for _ in range(CONNECTION_COUNT_MAX):
            connections.enter_context(socket.create_connection(address))
        assert send_request(directory, "GET", "/status")[0] == 503
    wait_until(lambda: send_request(directory, "GET", "/status")[0] == 200)


def test_waiting_on_a_stopped_node_fails_after_the_expiry(tmp_path, hub_port):
    client = NodeClient(provision_member(tmp_path / "node", "Base", hub_port))
    message = {"message_id": "00", "status": "pending", "expires_at_s": float("inf")}
    assert client.wait_for_outcome(message, timeout_s=0.1) == message
    with pytest.raises(NodeUnavailableError, match="not running"):
        client.wait_for_outcome(message | {"expires_at_s": 0})


def test_second_process_is_refused(directories):
    result = run_command("run", directories["Base"])
    assert (result.returncode, "already running" in result.stderr) == (2, True)
    assert "role: coordinator" in invoke_command(directories["Base"], "status").stdout


def test_confirmed_message_survives_a_kill_and_is_not_doubled(tmp_path, create_listener, start_node):
    directory = provision_member(tmp_path / "node", "Team 1", create_listener().getsockname()[1])
    request = {"to": "Base", "text": "Segment 3 clear", "idempotency_key": "first"}
    process, client = start_node(directory)
    message_id = client.send_message(request)["message_id"]
    process.kill()
    process.wait()
    assert "node is not running" in invoke_command(directory, "outbox").output

    process, client = start_node(directory)
    client.send_message(request)
    assert [(message["message_id"], message["status"]) for message in client.list_outbox()] == [
        (message_id, "pending")
    ]
    assert {path.stat().st_mode & 0o077 for path in directory.rglob("*")} == {0}
    process.send_signal(signal.SIGINT)
    assert process.wait(TIMEOUT_S) == 0
