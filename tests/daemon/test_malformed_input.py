"""Malformed requests, arguments and settings get an error message and never a traceback."""

import json
import socket
from contextlib import suppress
from itertools import product

import pytest
from support.api import invoke_command, send_request
from support.processes import TIMEOUT_S, provision_member, run_command, start_command, wait_until

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.config_file import format_config, parse_shared_config
from ridgemesh.node.settings import SETTINGS

DIGITS = "9" * 5000
URL_VALUES = ["%ff", "%zz", "%", "%00", "-1", "%C2%B2", "%ED%A0%80", "9" * 20, DIGITS]
JSON_SCALARS = ["NaN", "-Infinity", "1e308", "-1e308", "9" * 400, DIGITS, str(2**63), "-1", "true", '""']
JSON_SCALARS += [r'"\ud800"', r'"\u0000"', f'"{DIGITS}"', "[" * 900 + "]" * 900]
JSON_TEMPLATES = ["%s", "[%s]", '{"lat": %s, "lon": 1}', '{"lat": 1, "lon": 1, "altitude_m": %s}']
TOML_VALUES = [DIGITS, f"0x{DIGITS}", f"[0x{DIGITS}]", f"{{a = {{b = 0x{DIGITS}}}}}", f"1.{DIGITS}", "nan"]
TOML_VALUES += ["-inf", "true", "2027-01-08", "[]", "[" * 400 + "]" * 400, "[" * 5000, '""', r'"a\u0000b:1"']
TOML_VALUES += [f'"{prefix}a:{DIGITS}"' for prefix in ("", "http://", "tcp://", "kiss+tcp://")]
TOML_VALUES += ['"[:1"', '"http://[:]"', f'"{"a" * 300}:1"', '"kiss+serial:///a?baud=%ff"']


@pytest.fixture
def directory(tmp_path, create_listener):
    """Yield the directory of a running coordinator. A traceback in its log fails the test."""
    hub_port = create_listener().getsockname()[1]
    directory = provision_member(tmp_path / "node", "Base", hub_port, tile_file="absent.mbtiles")
    with (tmp_path / "log").open("w") as log, start_command("run", directory, stderr=log, stdout=log):
        wait_until(NodeClient(directory).is_running)
        yield directory
        assert NodeClient(directory).get_status()["call_sign"] == "Base"
    assert "Traceback" not in (tmp_path / "log").read_text()


def test_malformed_http_gets_status_400(directory):
    heads = [b"GET /", b"GET / HTTP", b"\x16\x03\x01\xff", b"GET /api/v1/inbox?limit=%ff HTTP/1.1"]
    headers = [b"no colon", b"A: \xff", b"A: " + bytes(17_000), b"A: b\r\n" * 3000]
    headers += [b"Content-Length: " + value for value in (b"x", b"-1", b"5", DIGITS.encode())]
    address = "127.0.0.1", int((directory / "api.port").read_text())
    for head in heads + [b"POST /api/v1/outbox HTTP/1.1\r\n" + header for header in headers]:
        with socket.create_connection(address, TIMEOUT_S) as connection, connection.makefile("rb") as stream:
            connection.sendall(head + b"\r\n\r\n")
            with suppress(OSError):  # The node may already have answered and closed.
                connection.shutdown(socket.SHUT_WR)
            assert stream.readline().split()[1] == b"400", head[:80]


def test_malformed_queries_and_path_segments_are_refused(directory):
    get_paths = ["/inbox?limit=@", "/inbox?@=1", "/inbox?limit=1&limit=@", "/outbox?status=@", "/outbox/@"]
    get_paths += ["/conversations?offset=@", "/conversations/@", "/positions/@", "/positions/Base?since_s=@"]
    get_paths += ["/groups/@", "/sos/@", "/admission?address=@", "/tiles/@/0/0", "/tiles/0/0/@"]
    post_paths = ["/outbox/@/resend", "/groups/@/resend", "/sos/@/cancel", "/sos/@/acknowledge"]
    for path, value in product(get_paths + post_paths, URL_VALUES):
        method = "GET" if path in get_paths else "POST"
        status, response = send_request(directory, method, path.replace("@", value))
        assert status in (400, 404) and response["error"], (path, value[:80])


@pytest.mark.slow
@pytest.mark.parametrize(
    ("path", "valid_body", "other_names"),
    [
        ("/outbox", {"to": "Team 1", "text": "a"}, ["expiry_s", "fix_time_s", "idempotency_key"]),
        ("/outbox", {"to": "ab" * 16, "location": {"lat": 1, "lon": 1}}, ["fix_time_s"]),
        ("/outbox", {"to": "Team 1", "location": {"lat": 1, "lon": 1}}, ["fix_time_s"]),
        ("/groups", {"is_to_everyone": True, "text": "a"}, ["team", "expiry_s", "idempotency_key"]),
        ("/sos", {}, ["to", "text", "location", "expiry_s", "idempotency_key"]),
        ("/conversations/Team%201/read", {}, ["row_id"]),
        ("/membership/update", {}, ["hex"]),
        ("/membership/key", {}, ["hex"]),
    ],
)
def test_extreme_body_values_cause_no_internal_error(directory, path, valid_body, other_names):
    for name, template, scalar in product([*valid_body, *other_names], JSON_TEMPLATES, JSON_SCALARS):
        body = json.dumps(valid_body | {name: "@"}).replace('"@"', template % scalar)
        assert send_request(directory, "POST", path, body)[0] in (200, 400), body[:200]
    assert invoke_command(directory, "outbox").exit_code == 0


def test_malformed_arguments_print_one_error_line(directory):
    commands = ["conversations", "positions", "status --explain", "group show", "sos cancel", "sos send --to"]
    for command, value in product([*commands, "send Base --location"], ["\udcff", DIGITS, "%ff"]):
        result = invoke_command(directory, *command.split(), value)
        assert (result.exit_code, len(result.output.splitlines())) == (2, 1), (command, value[:80])


def test_extreme_setting_is_refused_or_survives_formatting():
    base = {"format": "1", "radio.modem": '"kiss+tcp://127.0.0.1:1"', "backbone.hubs": '"127.0.0.1:1"'}
    for setting, value in product(SETTINGS, TOML_VALUES):
        key, role = "format" if setting.key == "role" else setting.key, setting.roles[0]
        text = "\n".join(map(" = ".join, (base | {key: value}).items()))
        try:
            config = parse_shared_config(text, role)
        except InputError:
            continue
        assert "u0000" not in value
        assert parse_shared_config(format_config(config), role) == config


def test_node_names_a_setting_with_5000_digits(tmp_path):
    path = provision_member(tmp_path / "node", "Base", 1) / "config.toml"
    path.write_text(path.read_text().replace("api_port = 0", f"api_port = {DIGITS}"))
    result = run_command("run", path.parent)
    (line,) = result.stderr.splitlines()
    assert result.returncode == 2 and "api_port" in line
