"""A hub and coordinators as real processes, with a roster of handhelds whose history can be generated."""

import subprocess
import time
from contextlib import closing
from random import Random

from support.commands import run_hub
from support.delay_proxy import run_delay_proxy
from support.processes import TIMEOUT_S, create_identity, start_command, wait_until

from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.daemon.client import NodeClient
from ridgemesh.incident.log import IncidentLog
from ridgemesh.incident.log_entries import MessageEntry
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.config import NodeConfig, parse_tcp_address
from ridgemesh.node.directory import DistrictCredentials, provision_node
from ridgemesh.node.layout import NodeLayout


def create_position_entries(senders, times_s):
    """Return an encoded log entry for each sender at each of `times_s`."""
    random, bodies = Random(times_s[0]), []
    for time_s in times_s:
        for sender in senders:
            location = Location(46 + random.random(), 7 + random.random(), 1500, 5)
            plaintext = encode_record(MessageRecord(int(time_s), 0, False, location))
            copies = [(random.randbytes(32), COMMAND_RECIPIENT)]
            bodies.append(MessageEntry(sender, copies, plaintext, time_s).encode())
    return bodies


class CoordinatorProcess:
    def __init__(self, directory, resources, proxy=None):
        self.proxy = proxy
        self.layout, self.client, self._resources = NodeLayout(directory), NodeClient(directory), resources

    def start_node(self):
        command = start_command("run", self.layout.directory, stderr=subprocess.DEVNULL)
        self.process = self._resources.enter_context(command)
        wait_until(self.client.is_running)

    def kill_node(self):
        self.process.kill()
        self.process.wait()

    def get_log_status(self):
        return self.client.get_status()["incident_log"]

    def add_entries(self, bodies):
        """Write to the log of the stopped node."""
        self.layout.state_directory.mkdir(exist_ok=True)
        with closing(open_database(self.layout.database)) as database:
            IncidentLog(MessageStore(database), b"").merge_entries(bodies, time.time(), 0)


def provision_coordinators(
    directory, resources, coordinator_count, handheld_count, latency_s=None, **settings
):
    """Start a hub that ends with `resources`. Return stopped coordinators and the handhelds' addresses.

    With a `latency_s`, each coordinator connects through its own `proxy`.
    """
    hub_address = parse_tcp_address(resources.enter_context(run_hub()))
    roles = {f"coordinator{index}": Role.COORDINATOR for index in range(coordinator_count)}
    roles |= {f"handheld{index}": Role.HANDHELD for index in range(handheld_count)}
    members = [
        create_member(short_address, create_identity(name).public_key, role, name)
        for short_address, (name, role) in enumerate(roles.items(), 1)
    ]
    authority = create_identity("authority")
    credentials = DistrictCredentials(
        authority.public_key, bytes(range(32)), sign_roster(authority, 1, members), bytes(range(32, 64))
    )
    coordinators = []
    for name in list(roles)[:coordinator_count]:
        proxy = (
            None if latency_s is None else resources.enter_context(run_delay_proxy(hub_address, latency_s))
        )
        config = NodeConfig(Role.COORDINATOR, hubs=(proxy.address if proxy else hub_address,), **settings)
        provision_node(directory / name, config, create_identity(name), credentials)
        coordinators.append(CoordinatorProcess(directory / name, resources, proxy))
    return coordinators, [member.address for member in members[coordinator_count:]]


def wait_for_equal_logs(coordinators, timeout_s=TIMEOUT_S):
    def are_logs_equal():
        statuses = [coordinator.get_log_status() for coordinator in coordinators]
        return {(status["state"], status["digest"]) for status in statuses} == {
            ("current", statuses[0]["digest"])
        }

    wait_until(are_logs_equal, timeout_s)
