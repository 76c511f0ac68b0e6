"""Helpers for tests that run ridgemesh as real processes on loopback."""

import socket
import subprocess
import sys
import time
from contextlib import contextmanager
from random import Random

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.config import (
    RADIO_ROLES,
    UPLINK_ROLES,
    ModemAddress,
    NodeConfig,
    TcpAddress,
    parse_modem_address,
)
from ridgemesh.node.directory import DistrictCredentials, provision_node

TIMEOUT_S = 120
RIDGEMESH = (sys.executable, "-m", "ridgemesh")
RUN_WITH_CLOCK_ERROR = """
import runpy, sys, time
clock_error_s, read_clock = float(sys.argv.pop(1)), time.time
time.time = lambda: read_clock() + clock_error_s
runpy.run_module("ridgemesh", run_name="__main__")
"""
MEMBER_ROLES = {
    "Team 1": Role.HANDHELD,
    "Base": Role.COORDINATOR,
    "Air Desk": Role.COORDINATOR,
    "Saddle": Role.RELAY,
    "North": Role.GATEWAY,
}


def wait_until(get_result, timeout_s=TIMEOUT_S):
    """Return the first true value of `get_result()`."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline_s, f"condition is still false after {timeout_s=}"
        time.sleep(0.05)
    return result


def run_command(*arguments, timeout_s=TIMEOUT_S):
    command = [*RIDGEMESH, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)


def start_command(*arguments, **options):
    return start_process([*RIDGEMESH, *arguments], **options)


@contextmanager
def start_process(command, **options):
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def bind_socket(host="127.0.0.1"):
    """Return a loopback socket that refuses connections until its `listen` is called."""
    bound_socket = socket.socket()
    bound_socket.bind((host, 0))
    bound_socket.settimeout(TIMEOUT_S)
    return bound_socket


@contextmanager
def reserve_port(port=0):
    """Yield a loopback port that a server can bind with `SO_REUSEADDR` but the kernel gives to no other."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", port))
        yield reservation.getsockname()[1]


def create_identity(call_sign):
    return generate_identity(Random(call_sign))


def provision_member(directory, call_sign, port, **settings):
    """Provision one of `MEMBER_ROLES`, with its modem or hub on loopback `port`."""
    authority = create_identity("authority")
    members = [
        create_member(short_address, create_identity(name).public_key, role, name)
        for short_address, (name, role) in enumerate(MEMBER_ROLES.items(), 1)
    ]
    credentials = DistrictCredentials(
        authority.public_key, bytes(range(32)), sign_roster(authority, 1, members), bytes(range(32, 64))
    )
    role, address = MEMBER_ROLES[call_sign], TcpAddress("127.0.0.1", port)
    settings.setdefault("modem", ModemAddress("kiss+tcp", str(address)) if role in RADIO_ROLES else None)
    settings.setdefault("hubs", (address,) if role in UPLINK_ROLES else ())
    provision_node(directory, NodeConfig(role, **settings), create_identity(call_sign), credentials)
    return directory


@contextmanager
def run_node(directory, call_sign, modem_url, **settings):
    """Provision and run a member that has a radio, and yield its client."""
    provision_member(directory, call_sign, 0, modem=parse_modem_address(modem_url), **settings)
    with start_command("run", directory):
        client = NodeClient(directory)
        wait_until(client.is_running)
        yield client


def assert_text_is_delivered(sender, recipient, text):
    """Send `text` between two clients, and wait for its proof."""
    message_id = sender.send_message(
        {"to": recipient.get_status()["call_sign"], "text": text, "is_private": True}
    )["message_id"]
    wait_until(lambda: sender.get_outbox_message(message_id)["status"] == "delivered")
    assert [message.get("text") for message in recipient.list_inbox()].count(text) == 1
