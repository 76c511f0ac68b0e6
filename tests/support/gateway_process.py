"""A real gateway process on loopback, with a hub into whose stream load can be written. Linux only."""

import pickle
import re
import socket
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle, islice
from pathlib import Path
from random import Random
from select import select
from typing import NamedTuple

from support.gateway_rig import DISTRICT_KEY, create_members
from support.processes import RIDGEMESH, bind_socket, wait_until

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.hub.transport import Hub
from ridgemesh.core import payloads
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.config import ModemAddress, NodeConfig, TcpAddress
from ridgemesh.node.directory import DistrictCredentials, provision_node
from ridgemesh.testbed.sim.load import HUB_TRANSPORT_ID, generate_announces, generate_flood

GATEWAY = 2
HANDHELDS = range(3, 603)
FULL_ENTRY_COUNTS = [600, 2000, 200, 32]


class Snapshot(NamedTuple):
    heap_bytes: int
    key_digests: list[str]


def read_memory_bytes(process_id, field):
    """Return the `field` of a process, such as Rss or Pss."""
    text = Path(f"/proc/{process_id}/smaps_rollup").read_text()
    return int(re.search(rf"^{field}:\s+(\d+) kB", text, re.MULTILINE)[1]) * 1024


def read_cpu_s(process_id):
    """Return the user and system time of a process's live threads, at the scheduler's resolution."""
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def create_flood(frames_per_kind):
    """Return strangers' announces and four other kinds of packet for random addresses, interleaved."""
    floods = [
        generate_flood(kind, Random(kind)) for kind in ("data", "path_request", "link_request", "proof")
    ]
    groups = zip(generate_announces(0, frames_per_kind), *floods, strict=False)
    return [frame for group in groups for frame in group]


class GatewayProcess:
    """The only gateway of a district of 600 handhelds. Its flash and the hub's paths outlive a process."""

    def __init__(self, directory, hub_listener, modem_listener):
        self._directory = directory
        self._listener = hub_listener
        self._identities, roster = create_members(1, len(HANDHELDS))
        authority = self._identities[0]
        roster_bytes = sign_roster(authority, 1, list(roster))
        credentials = DistrictCredentials(authority.public_key, DISTRICT_KEY, roster_bytes, bytes(32))
        modem = ModemAddress("kiss+tcp", str(TcpAddress(*modem_listener.getsockname())))
        config = NodeConfig(Role.GATEWAY, modem=modem, hubs=(TcpAddress(*hub_listener.getsockname()),))
        provision_node(directory, config, self._identities[GATEWAY], credentials)
        self.client = NodeClient(directory)
        self._hub = Hub(HUB_TRANSPORT_ID, Random(1), lambda _, data: self.send_bytes(data), lambda _: None)
        self._hub_clock_offset_s = 0
        self._connection_id = 0
        self._lock = threading.RLock()

    @contextmanager
    def run_process(self, is_instrumented=False, is_traced=False):
        """Run `ridgemesh run` or `instrumented_gateway.py`, the latter under tracemalloc if `is_traced`."""
        script = Path(__file__).with_name("instrumented_gateway.py")
        instrumented_command = [sys.executable, "-P", *["-Xtracemalloc"] * is_traced, script]
        command = instrumented_command if is_instrumented else [*RIDGEMESH, "run"]
        with ExitStack() as resources:
            self.process = resources.enter_context(
                subprocess.Popen([*command, self._directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            )
            resources.callback(self.process.kill)
            self._socket = resources.enter_context(self._listener.accept()[0])
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            thread = threading.Thread(target=self._serve_hub, daemon=True)
            thread.start()
            resources.callback(thread.join)
            resources.callback(self.process.kill)
            wait_until(self.client.is_running)
            wait_until(lambda: self.client.get_status()["uplink"]["phase"] == "online")
            yield

    def send_bytes(self, data):
        with self._lock:
            self._socket.sendall(data)

    def send_frames(self, frames, rate_per_s, duration_s, frames_per_write):
        """Send `frames` cyclically at `rate_per_s`, late but complete if the gateway reads more slowly."""
        start_s, stream = time.monotonic(), cycle(frames)
        for sent_count in range(0, round(rate_per_s * duration_s), frames_per_write):
            time.sleep(max(0, start_s + sent_count / rate_per_s - time.monotonic()))
            self.send_bytes(b"".join(islice(stream, frames_per_write)))

    def get_drop_count(self):
        return self.client.get_status()["backbone"]["drops"]["unlisted"]

    def wait_for_drops(self, expected_count):
        wait_until(lambda: self.get_drop_count() == expected_count)

    def take_snapshot(self, radio_packets=()):
        """Return the state of an instrumented process, after it has handled `radio_packets`."""
        pickle.dump(radio_packets, self.process.stdin)
        self.process.stdin.flush()
        return Snapshot(*pickle.load(self.process.stdout))

    def fill_whitelist(self):
        self._install_handheld_paths()
        random = Random(2)
        addresses = [random.randbytes(16) for _ in range(2000)]
        mentions = [payloads.PathRequest(address) for address in addresses]
        mentions += [payloads.OutboundData(address, random.randbytes(96)) for address in addresses[:200]]
        mentions += [payloads.OutboundLinkRequest(address, bytes(64)) for address in addresses[:32]]
        packets = [Packet(PacketKind.ATTACH, GATEWAY, UPLINK_ADDRESS, h.to_bytes(2)) for h in HANDHELDS]
        packets += map(payloads.create_outbound_packet, cycle(HANDHELDS), mentions)
        for start in range(0, len(packets), 100):  # Each packet syncs the flash, which blocks the loop.
            self.take_snapshot(packets[start : start + 100])
        self.wait_until_full()

    def wait_until_full(self):
        """Check that every table is full, and wait until the hub path of every handheld is confirmed."""
        wait_until(lambda: not self.client.get_status()["handhelds"]["unconfirmed_paths"])
        entry_counts = [table["count"] for table in self.client.get_status()["whitelist"].values()]
        assert entry_counts == FULL_ENTRY_COUNTS, f"{entry_counts=}, expected {FULL_ENTRY_COUNTS}"

    def _install_handheld_paths(self):
        """Give the hub the announces that the gateway would take seven minutes to send."""
        with self._lock:
            for handheld in HANDHELDS:
                self._hub_clock_offset_s += 1  # Stays under the hub's ingress limit.
                packet = create_announce(self._identities[handheld], 1).to_packet(is_path_response=True)
                self._hub.receive_bytes(self._connection_id, encode_frame(packet.encode()), self._get_hub_s())

    def _get_hub_s(self):
        return time.monotonic() + self._hub_clock_offset_s

    def _serve_hub(self):
        self._connection_id += 1
        self._hub.add_connection(self._connection_id, self._get_hub_s())
        splitter = FrameSplitter()  # `_install_handheld_paths` inserts frames, so pass on only whole ones.
        with suppress(ConnectionError):
            while True:
                data = b""
                if select([self._socket], [], [], 0.1)[0] and not (data := self._socket.recv(65_536)):
                    break
                with self._lock:
                    frames = b"".join(map(encode_frame, splitter.split_packets(data)))
                    self._hub.receive_bytes(self._connection_id, frames, self._get_hub_s())
                    self._hub.handle_timer(self._get_hub_s())
        self._hub.remove_connection(self._connection_id, self._get_hub_s())


@contextmanager
def open_gateway(directory):
    """Yield a provisioned `GatewayProcess`. Its modem accepts frames and receives none."""
    # The hub serves one connection, and other tests' nodes retry closed ports of 127.0.0.1.
    with bind_socket("127.0.0.2") as hub_listener, bind_socket() as modem_listener:
        hub_listener.listen()
        modem_listener.listen()
        yield GatewayProcess(directory, hub_listener, modem_listener)
