"""The live feeds and metrics of real nodes, against local servers."""

import asyncio
import os
import socket
import subprocess
import time
from contextlib import closing
from datetime import datetime
from http.client import HTTPConnection
from pathlib import Path
from xml.etree.ElementTree import XMLPullParser, fromstring

import pytest
from prometheus_client.parser import text_string_to_metric_families
from support.commands import run_hub
from support.inboxes import add_inbox_messages
from support.messaging import MemberNetwork
from support.processes import TIMEOUT_S, provision_member, start_command, wait_until

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.feeds.cot_feed import CotFeed
from ridgemesh.daemon.feeds.sources import FeedArbiter
from ridgemesh.messaging.model import InboxMessage, Location, Notice, NoticeKind
from ridgemesh.node.config import NodeConfig, TcpAddress
from ridgemesh.node.config_file import parse_config


@pytest.fixture
def hub_port():
    """Each test has its own hub, because the nodes of `start_node` outlive a test and share identities."""
    with run_hub() as address:
        yield int(address.rpartition(":")[2])


def read_events(connection):
    parser = XMLPullParser()
    parser.feed("<stream>")
    connection.settimeout(TIMEOUT_S)
    while data := connection.recv(4096):
        parser.feed(data)
        yield from (element for _, element in parser.read_events() if element.tag == "event")


def answer_request(listener, status_line):
    """Return the target of the next HTTP request. `status_line` may quote it as {target}."""
    with listener.accept()[0] as connection, connection.makefile("rb") as stream:
        request_line, *_ = iter(lambda: stream.readline().strip(), b"")
        method, target, _ = request_line.decode().split()
        connection.sendall(f"{status_line.format(target=target)}\r\n\r\n".encode())
    assert method == "GET"
    return target


@pytest.mark.slow
def test_cot_over_tcp_carries_positions_an_sos_and_its_cancellation(
    tmp_path, hub_port, create_listener, start_node
):
    server = create_listener()
    url = f"tcp://{TcpAddress(*server.getsockname())}"
    _, base = start_node(provision_member(tmp_path / "base", "Base", hub_port, cot=url))
    _, sender = start_node(provision_member(tmp_path / "sender", "Air Desk", hub_port))
    fix_time_s = int(time.time()) - 300
    sender.send_message({"to": "command", "location": {"lat": 46.5, "lon": 7.25}, "fix_time_s": fix_time_s})
    wait_until(lambda: base.list_inbox() and base.get_status()["daemon"]["cot"]["error"])
    server.listen()

    with server.accept()[0] as connection:
        events = read_events(connection)
        position = next(events)
        connection.sendall(bytes(8_000_000))
        notice_id = sender.send_sos({"text": "Fall <&> \x02"})["notice_id"]
        alert = next(event for event in events if event.get("type") == "b-a-o-tbl")
    sender.cancel_sos(notice_id)
    with server.accept()[0] as connection:
        events = read_events(connection)
        cancellation = next(event for event in events if event.get("type") == "b-a-o-can")
        assert next(events).attrib == position.attrib

    assert (position.get("type"), position.find("detail/contact").get("callsign")) == (
        "a-f-G-U-C",
        "Air Desk",
    )
    assert datetime.fromisoformat(position.get("start")).timestamp() == fix_time_s
    assert alert.find("point").get("lat") == position.find("point").get("lat") == "46.500000"
    assert alert.findtext("detail/remarks").startswith("Fall <&> \ufffd")
    assert alert.find("detail/link").get("uid") == position.get("uid")
    assert cancellation.get("uid") == alert.get("uid")
    assert cancellation.find("detail/emergency").get("cancel") == "true"


@pytest.mark.slow
def test_cot_over_udp_omits_strangers_and_stale_fixes_but_not_an_sos_without_a_position(tmp_path, hub_port):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        server.settimeout(TIMEOUT_S)
        url = f"udp://{TcpAddress(*server.getsockname())}"
        directory = provision_member(tmp_path / "base", "Base", hub_port, cot=url)
        messages = [
            ("stranger", time.time(), Location(1, 1)),
            ("Air Desk", time.time() - 7200, Location(2, 2)),
            ("Team 1", time.time(), Notice(NoticeKind.SOS, bytes(6))),
        ]
        add_inbox_messages(directory, messages, is_to_command=True)
        with start_command("run", directory):
            client = NodeClient(directory)
            wait_until(lambda: client.is_running() and client.get_status()["daemon"]["cot"]["sent_count"])
            assert client.get_status()["daemon"]["cot"]["alerts_without_position"] == 1
            add_inbox_messages(directory, [("Team 1", time.time(), Location(3, 3))], is_to_command=True)
            events = [fromstring(server.recv(65_536)) for _ in range(3)]
    assert events[0].findtext("detail/remarks").startswith("SOS by Team 1. [NO POSITION")
    assert events[0].find("detail/__chat").get("chatroom") == "All Chat Rooms"
    assert events[1].find("detail/contact").get("callsign") == "Team 1-Alert"
    assert events[0].find("point").get("ce") == "9999999.0"
    assert [(event.get("type"), event.find("point").get("lat")) for event in events] == [
        ("b-t-f", "0.000000"),
        ("b-a-o-tbl", "3.000000"),
        ("a-f-G-U-C", "3.000000"),
    ]


def test_sos_overtakes_the_unsent_positions_of_a_cot_refresh(monkeypatch):
    monkeypatch.setattr("ridgemesh.daemon.feeds.cot_feed.POLL_INTERVAL_S", 0)
    base, *handhelds = MemberNetwork(member_count=6).endpoints
    event_types = []

    def add_message(sender, content):
        utc_s = time.time()
        base.store.add_inbox_message(
            InboxMessage(0, os.urandom(32), sender.identity.address, content, utc_s, utc_s, False)
        )

    async def record_event(event):
        event_types.append(fromstring(event).get("type"))
        if len(event_types) == 2:
            raise ConnectionResetError
        add_message(handhelds[0], Notice(NoticeKind.SOS))

    for handheld in handhelds:
        add_message(handheld, Location(46, 7))
    with pytest.raises(ConnectionResetError):
        asyncio.run(
            CotFeed(
                NodeConfig(Role.COORDINATOR, cot="tcp://127.0.0.1:1"), Path(), base.messenger, FeedArbiter()
            )._send_changes(record_event, None)
        )
    assert event_types == ["a-f-G-U-C", "b-a-o-tbl"]


@pytest.mark.slow
def test_caltopo_gets_only_fresh_newest_fixes_and_its_key_stays_secret(tmp_path, hub_port, create_listener):
    server, utc_s = create_listener(), time.time()
    server.listen()
    settings = {
        "caltopo_url": f"http://{TcpAddress(*server.getsockname())}/",
        "caltopo_connect_key": "SECRET/1",
    }
    directory = provision_member(tmp_path / "base", "Base", hub_port, **settings)
    messages = [
        ("Team 1", utc_s - 10, Location(46.5, 7.25)),
        ("Team 1", utc_s - 20, Location(1, 1)),
        ("Air Desk", utc_s - 600, Location(2, 2)),
        ("stranger", utc_s - 15, Location(3, 3)),
    ]
    add_inbox_messages(directory, messages, is_to_command=True)
    prefix = "/api/v1/position/report/SECRET%2F1?id=Team+1"
    with start_command("run", directory, stderr=subprocess.PIPE) as process:
        for status_line in "invalid {target}", "HTTP/1.1 503 {target}", "HTTP/1.1 200 OK":
            assert answer_request(server, status_line) == f"{prefix}&lat=46.50000&lng=7.25000"
        add_inbox_messages(directory, [("Team 1", utc_s, Location(-46.6, -7.3))], is_to_command=True)
        assert answer_request(server, "HTTP/1.1 403 {target}") == f"{prefix}&lat=-46.60000&lng=-7.30000"
        client = NodeClient(directory)
        wait_until(lambda: client.get_status()["daemon"]["caltopo"]["error"] == "HTTP status 403")
        assert "SECRET" not in str(client.get_status())
        process.terminate()
        log = process.stderr.read()
    assert "HTTP status 503" in log and "SECRET" not in log


@pytest.mark.parametrize(
    ("line", "expected_error"),
    [
        ('feeds.cot = "127.0.0.1:8087"', "does not start with tls:// or"),
        ('feeds.caltopo_connect_key = "SECRET"', "requires feeds.caltopo_url"),
        ('feeds.caltopo_url = "http://127.0.0.1/api/v1/position/report/SECRET"', "without a path"),
        ('position.report_to = "Base"', "requires position.gpsd"),
    ],
)
def test_invalid_setting_is_named_without_the_key(line, expected_error):
    with pytest.raises(InputError, match=expected_error) as error:
        parse_config(f'format = 1\nrole = "coordinator"\nbackbone.hubs = "127.0.0.1:1"\n{line}')
    assert "SECRET" not in str(error.value)


def test_gateway_metrics_agree_with_its_status(tmp_path, create_listener, start_node):
    directory = provision_member(
        tmp_path / "node", "North", create_listener().getsockname()[1], memory_limit_mib=64
    )
    _, client = start_node(directory)
    headers = {"Authorization": f"Bearer {(directory / 'api.token').read_text().strip()}"}
    with closing(HTTPConnection("127.0.0.1", int((directory / "api.port").read_text()))) as connection:
        connection.request("GET", "/api/v1/metrics", headers=headers)
        families = text_string_to_metric_families(connection.getresponse().read().decode())
    values = {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}

    status = client.get_status()
    assert values["ridgemesh_info", status["address"], "North", "gateway"] == 1
    assert values["ridgemesh_daemon_is_modem_connected",] == 0
    assert values["ridgemesh_backbone_drops", "unlisted"] == 0
    assert values["ridgemesh_whitelist_capacity", "remote_addresses"] == 2000
    for table, size_bytes in status["state"]["tables"].items():
        assert values["ridgemesh_state_tables", table] == size_bytes
