"""Invalid requests are refused, and a refusal or an exit status reaches the caller unchanged."""

import asyncio
import errno
import json
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from support.api import invoke_command, send_request
from support.processes import RIDGEMESH, TIMEOUT_S, provision_member, wait_until

from ridgemesh.cli.output import format_time
from ridgemesh.cli.sos import _format_fix_time
from ridgemesh.daemon.api import bounded_server
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.port_file import PortFile, read_port
from ridgemesh.messaging.model import FIX_AGE_S_MAX

UNKNOWN_ID = "ab" * 16
LARGE_BODY = bytes(8 * 2**20)  # It exceeds the socket buffers.


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_text"),
    [
        ("GET", "/positions?since_s=1", None, "since_s"),
        ("GET", "/members?team=Red", None, "team"),
        ("GET", "/urgent?limit=1&limit=2", None, "limit"),
        ("GET", "/admission?address=Base&other=1", None, "other"),
        ("GET", f"/admission?address={UNKNOWN_ID * 2}", None, "only a gateway"),
        ("POST", "/outbox?is_emergency=1", {"to": "Team 1", "text": "Stop"}, "is_emergency"),
        ("POST", f"/outbox/{UNKNOWN_ID}/resend", {"expiry_s": 60}, "expiry_s"),
        ("POST", "/teams", {"name": "Red", "members": ["Team 1"] * 3000}, "at most 100"),
    ],
)
def test_invalid_request_is_refused(directories, method, path, body, expected_text):
    status, response = send_request(directories["Base"], method, path, body and json.dumps(body))
    assert status == 400
    assert expected_text in response["error"]


def test_chunked_body_is_refused(directories):
    assert send_request(directories["Base"], "POST", "/incidents", iter([b"{}"]))[0] == 411


def test_refusals_reach_a_client_that_is_still_sending(directories):
    directory = directories["Air Desk"]
    assert send_request(directory, "POST", "/outbox", LARGE_BODY)[0] == 413
    with ExitStack() as connections:
        for _ in range(bounded_server.CONNECTION_COUNT_MAX + 1):
            address = "127.0.0.1", read_port(directory / "api.port")
            connections.enter_context(socket.create_connection(address))
        assert send_request(directory, "POST", "/outbox", LARGE_BODY)[0] == 503
    wait_until(lambda: send_request(directory, "GET", "/status")[0] == 200)


def list_served_user_timeouts_ms(is_stopped):
    """Return the `TCP_USER_TIMEOUT` of a request's connection, if the request reaches its handler."""
    server, timeouts_ms = bounded_server.BoundedServer(), []

    @server.get("/")
    async def record_request(request):
        connection = request.sock[1].get_extra_info("socket")
        timeouts_ms.append(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT))
        raise asyncio.CancelledError

    async def serve_connection(connection):
        if is_stopped:
            server.stop_listening()
        await server.handle_request(*await asyncio.open_connection(sock=connection))

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
    ):
        client.sendall(b"GET / HTTP/1.1\r\n\r\n")
        asyncio.run(serve_connection(listener.accept()[0]))
    return timeouts_ms


def test_connection_that_was_accepted_just_before_a_stop_is_not_served():
    assert list_served_user_timeouts_ms(is_stopped=True) == []


def test_kernel_closes_a_connection_whose_client_acknowledges_nothing():
    assert list_served_user_timeouts_ms(is_stopped=False) == [30_000]


def test_interrupted_wait_is_not_reported_as_a_failure(directories, monkeypatch):
    def interrupt_wait(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(NodeClient, "wait_for_outcome", interrupt_wait)
    assert invoke_command(directories["Base"], "send", "Team 1", "Return", "--wait").exit_code == 130


@pytest.mark.parametrize(("arguments", "expected"), [(["send", "Team 1", "Return"], 0), (["status"], 2)])
def test_full_standard_output_is_not_reported_as_a_failure(directories, arguments, expected):
    command = [*RIDGEMESH, *arguments, "--node", directories["Base"]]
    with Path("/dev/full").open("w") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, timeout=TIMEOUT_S)
    assert (result.returncode, len(result.stderr.splitlines())) == (expected, 1)


@pytest.mark.slow
def test_wait_for_a_paused_node_ends_at_its_timeout(tmp_path, reserved_port, start_node):
    process, client = start_node(provision_member(tmp_path / "node", "Base", reserved_port))
    message = client.send_message({"to": "Team 1", "text": "Return"})
    process.send_signal(signal.SIGSTOP)
    start_s = time.monotonic()
    assert client.wait_for_outcome(message, timeout_s=0.5)["status"] == "pending"
    assert time.monotonic() - start_s < 20


def test_port_is_published_if_the_state_directory_is_another_file_system(tmp_path, monkeypatch):
    def replace_in_directory(source, target):
        if source.parent != target.parent:
            raise OSError(errno.EXDEV, "Invalid cross-device link")
        source.rename(target)

    monkeypatch.setattr(Path, "replace", replace_in_directory)
    (tmp_path / "state").mkdir()
    for previous_port, port in (0, 4000), (4000, 5000):
        with closing(PortFile(tmp_path / "api.port", tmp_path / "state/previous.port")) as port_file:
            assert port_file.read_previous_port() == previous_port
            port_file.publish_port(port)
            assert read_port(tmp_path / "api.port") == port


def test_fix_of_an_alert_is_not_shown_as_newer_than_it_is():
    alert = {"created_at_s": 9000, "received_at_s": 1800, "fix_age_s": 600}
    assert _format_fix_time(alert) == f"at {format_time(1200)}"
    assert "unknown" in _format_fix_time(alert | {"fix_age_s": FIX_AGE_S_MAX})


def test_text_may_start_with_a_negative_number(directories):
    arguments = "-10C, hypothermic", "-5", "--location", "-43.5,170.1", "--json"
    alert = json.loads(invoke_command(directories["Air Desk"], "sos", "send", *arguments).stdout)
    assert (alert["text"], alert["location"]["lat"]) == ("-10C, hypothermic -5", -43.5)


def test_event_stream_leaves_the_callers_own_error_unchanged(directories):
    with pytest.raises(FileNotFoundError), NodeClient(directories["Base"]).open_event_stream():
        raise FileNotFoundError


def test_send_keeps_its_exit_status_if_both_outputs_are_full(directories):
    command = [*RIDGEMESH, "send", "Team 1", "Return", "--node", directories["Base"]]
    with Path("/dev/full").open("w") as output:
        assert subprocess.run(command, stdout=output, stderr=output, timeout=TIMEOUT_S).returncode == 0
