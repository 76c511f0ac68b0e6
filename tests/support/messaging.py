"""Member messengers on a packet network with a fixed latency and scripted loss, in virtual time."""

import heapq
import math
from itertools import count
from random import Random

from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import NEARBY_ADDRESS
from ridgemesh.crypto.bls import BlsKey
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import ProofKey, Role, Roster, create_member
from ridgemesh.crypto.roster_changes import (
    encode_proof_key,
    encode_revocation,
    sign_change,
    sign_command_key,
    sign_roster,
)
from ridgemesh.incident.messenger import IncidentMessenger
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.network import RADIO_PROFILE
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.testbed.sim.host import create_memory_database

UTC_ORIGIN_S = 1_800_000_000


def create_roster(random, roles, revoked_indexes=(), overrides=None):
    """Return the identities for `roles` and their roster. `overrides` maps indexes to `Member` fields."""
    authority, *identities = (generate_identity(random) for _ in range(len(roles) + 1))
    members = [
        create_member(index + 1, identity.public_key, role, f"member-{index}")._replace(
            is_revoked=index in revoked_indexes, **(overrides or {}).get(index, {})
        )
        for index, (identity, role) in enumerate(zip(identities, roles, strict=True))
    ]
    return identities, Roster(sign_roster(authority, 1, members), authority.public_key)


class EventLoop:
    """Runs delayed callbacks, and the timers of the objects in `timer_owners`."""

    def __init__(self):
        self.now_s = 0.0
        self.timer_owners = {}
        self._callbacks = []
        self._sequence = count()

    def get_utc_s(self):
        return UTC_ORIGIN_S + self.now_s

    def call_later(self, delay_s, callback, *arguments):
        """Call `callback` with `arguments` and the current time after `delay_s`."""
        heapq.heappush(self._callbacks, (self.now_s + delay_s, next(self._sequence), callback, arguments))

    def advance_time(self, duration_s):
        end_s = self.now_s + duration_s
        while True:
            owner = min(self.timer_owners.values(), key=lambda owner: owner.get_timer())
            callback_s = self._callbacks[0][0] if self._callbacks else math.inf
            due_s = min(callback_s, owner.get_timer())
            self.now_s = min(max(self.now_s, due_s), end_s)
            if due_s > end_s:
                return
            if callback_s == due_s:
                _, _, callback, arguments = heapq.heappop(self._callbacks)
                callback(*arguments, self.now_s)
            else:
                owner.handle_timer(self.now_s)


class Endpoint:
    """A messenger, its database, its `PacketNetwork` and, after `reboot_host`, its `HostPort`."""

    def __init__(self, network, identity, short_address):
        self.network, self.identity, self.short_address = network, identity, short_address
        self.database = create_memory_database()
        self.profile = RADIO_PROFILE
        self.events = []
        self.has_route = self.has_queue_capacity = self.is_online = True
        self.clock_error_s = self.boot_count = self.booted_at_s = 0
        self.free_bytes = math.inf
        self.is_queue_stalled = False
        self.queued_packets = []
        self.restart_messenger()

    def restart_messenger(self):
        network = self.network
        self.store = MessageStore(self.database)
        context = MessagingContext(
            self.identity,
            network.roster,
            self.short_address,
            self,
            self.profile,
            self.store,
            network.random,
            self.get_utc_s,
            self.events,  # Never taken, so it also holds those before a restart.
            host=self if self.boot_count else None,
        )
        self._get_network_utc_s = network.get_utc_s
        self.messenger = network.timer_owners[self.short_address] = IncidentMessenger(context, network.now_s)

    def reboot_host(self):
        self.boot_count, self.booted_at_s = self.boot_count + 1, self.network.now_s
        self.restart_messenger()

    def get_utc_s(self):
        return self._get_network_utc_s() + self.clock_error_s

    def get_boot_id(self):
        return str(self.boot_count)

    def get_uptime_s(self):
        return self.network.now_s - self.booted_at_s

    def get_free_bytes(self):
        return self.free_bytes

    def send_message(self, recipient, content, **options):
        return self.messenger.send_message(recipient.identity.address, content, self.network.now_s, **options)

    def get_status(self, now_s):
        return {}

    def find_custody(self, message_id):
        return None

    def get_message_status(self, message):
        return self.store.get_outbox_message(message.message_id).status

    def list_event_contents(self, kind):
        return [event.message.content for event in self.events if event.kind == kind]

    @property
    def congestion_level(self):
        return 0

    answer_window_share, paces_senders = 1.0, False

    @property
    def busy_share(self):
        return 0

    def get_retry_timeout_s(self, destination):
        return 0

    def get_overload_age_s(self, now_s):
        return math.inf

    def has_many_emergencies(self, now_s):
        return False

    def expect_proof(self, packet):
        pass

    has_uplink = True

    def can_reach(self, destination, now_s):
        return self.has_route

    def send_packet(self, packet, now_s):
        if self.is_queue_stalled:
            self.queued_packets.append(packet)
        elif self.has_queue_capacity:
            self.network.transmit_packet(packet)
        return self.has_queue_capacity

    def is_queued(self, packet):
        return packet in self.queued_packets

    def cancel_packet(self, packet):
        self.queued_packets = [queued for queued in self.queued_packets if queued != packet]

    def receive_packet(self, packet, now_s):
        if self.is_online:
            self.messenger.receive_member_packet(packet, now_s)


class MemberNetwork(EventLoop):
    def __init__(self, member_count=2, seed=1, revoked_indexes=(), overrides=None):
        super().__init__()
        self.random = Random(seed)
        self._authority = generate_identity(Random(seed))
        self._command_replies = None
        identities, self.roster = create_roster(
            self.random, [Role.HANDHELD] * member_count, revoked_indexes, overrides
        )
        self.get_delays_s = lambda packet: [2]  # One delay per delivered copy.
        self.transmissions = []
        self.endpoints = [Endpoint(self, identity, index) for index, identity in enumerate(identities, 1)]

    def transmit_packet(self, packet):
        if self._command_replies is not None:
            self._command_replies.append(packet)
            return
        self.transmissions.append((self.now_s, packet))
        for delay_s in self.get_delays_s(packet) if packet.destination else ():
            self.call_later(delay_s, self._deliver_packet, packet)

    def _deliver_packet(self, packet, now_s):
        """Like a gateway, copy a packet for `command` to every coordinator, and return one of the replies."""
        if packet.destination == NEARBY_ADDRESS:
            return
        if packet.destination != COMMAND_ADDRESS:
            self.endpoints[packet.destination - 1].receive_packet(packet, now_s)
            return
        replies = self._command_replies = []
        for short_address in self.roster.list_short_addresses(Role.COORDINATOR):
            if short_address != packet.source:
                self.endpoints[short_address - 1].receive_packet(packet, now_s)
        self._command_replies = None
        if replies:
            self.transmit_packet(self.random.choice(replies))

    def revoke_member(self, endpoint):
        sign_change(self.roster, self._authority, encode_revocation(endpoint.short_address))
        sign_command_key(self.roster, self._authority)

    def add_proof_key(self, endpoint):
        key = ProofKey(endpoint.short_address, BlsKey(endpoint.identity).public_key)
        sign_change(self.roster, self._authority, encode_proof_key(key))

    def drop_packets(self, is_dropped):
        self.get_delays_s = lambda packet: [] if is_dropped(packet) else [2]

    def list_packets(self, source):
        return [packet for _, packet in self.transmissions if packet.source == source.short_address]
