"""Where and when the medium and the uplinks observed each packet of a message or a proof.

It reads only a frame's packets and their next hops, so it works for every channel access mode.
"""

from bisect import bisect_right
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from operator import itemgetter
from typing import Literal, NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.proof import parse_signed_share
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.fragments import get_whole_kind
from ridgemesh.radio.wire.frame import parse_frame
from ridgemesh.radio.wire.proofs import list_recipients
from ridgemesh.testbed.scenario.model import Scenario

Leg = Literal["message", "proof"]


class PacketFlow(NamedTuple):
    """The packets from or to one handheld that can belong to the same messages."""

    handheld: str
    is_outgoing: bool
    leg: Leg
    is_for_outsider: bool


# The legs to which a kind of packet can belong, and whether its peer is an outsider.
_KIND_USES: dict[int, tuple[tuple[Leg, ...], bool]] = {
    PacketKind.MESSAGE: (("message",), False),
    PacketKind.PROOF: (("proof",), False),
    PacketKind.OUTSIDER_DATA: (("message",), True),
    PacketKind.OUTSIDER_PROOF: (("proof",), True),
    PacketKind.LINK: (("message", "proof"), True),
}
_INAUDIBLE_OUTCOMES = "off_frequency", "powered_off"


class Attempt(NamedTuple):
    """One transmission of a packet."""

    sender: str
    next_hop: str
    start_s: float
    end_s: float
    outcome: str  # At `next_hop`.
    attempt_id: int
    listeners: tuple[str, ...]  # The gateways and the packet's recipients that decoded it.


@dataclass(slots=True, eq=False)
class PacketHistory:
    packet: Packet
    first_seen_s: float
    attempts: list[Attempt] = field(default_factory=list)
    uplink_arrivals_s: dict[str, float] = field(default_factory=dict)  # From the backbone, by gateway.


class SightingLog:
    """Holds all observations after the warm-up."""

    def __init__(self, scenario: Scenario, short_addresses: dict[str, int]) -> None:
        self.flows: defaultdict[PacketFlow, list[PacketHistory]] = defaultdict(list)
        self.shares: dict[bytes, PacketHistory] = {}  # Coordinators' proofs before aggregation, by id prefix.
        self.names = {address: name for name, address in short_addresses.items()}
        self._scenario = scenario
        self._gateways = scenario.get_names(Role.GATEWAY)
        self._histories: dict[bytes, PacketHistory] = {}  # By payload.
        # By node, in the order of their ends: the frames that it sent or heard, and those with its packets.
        self._audible_frames: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
        self._packet_frame_ends_s: defaultdict[str, list[float]] = defaultdict(list)

    def record_frame(
        self, sender: str, frame: bytes, start_s: float, end_s: float, outcomes: dict[str, str]
    ) -> None:
        if end_s < self._scenario.warmup_s:
            return
        interval_s = start_s, end_s
        self._audible_frames[sender].append(interval_s)
        for name, outcome in outcomes.items():
            if outcome not in _INAUDIBLE_OUTCOMES:
                self._audible_frames[name].append(interval_s)
        with suppress(MalformedPacketError):
            hops = parse_frame(frame).hops
            self._packet_frame_ends_s[sender] += [end_s] * bool(hops)
            for hop in hops:
                if history := self._get_history(hop.packet, start_s):
                    names = *self._gateways, *(self.names.get(a, "") for a in list_recipients(hop.packet))
                    listeners = tuple(name for name in names if outcomes.get(name) == "received")
                    next_hop = self.names.get(hop.next_hop, "")
                    outcome = outcomes.get(next_hop, "no_link")
                    history.attempts.append(
                        Attempt(sender, next_hop, start_s, end_s, outcome, hop.attempt_id, listeners)
                    )

    def record_uplink_arrival(self, gateway: str, packet: Packet, now_s: float) -> None:
        """Record a member's `packet` that `gateway` is about to read from the backbone."""
        if now_s >= self._scenario.warmup_s and (history := self._get_history(packet, now_s)):
            history.uplink_arrivals_s.setdefault(gateway, now_s)
            if packet.kind is PacketKind.PROOF and (share := parse_signed_share(packet.payload)):
                self.shares.setdefault(share.id_prefix, history).uplink_arrivals_s.setdefault(gateway, now_s)

    def find_last_packet_end_s(self, name: str, start_s: float, end_s: float) -> float:
        """Return when node `name` last finished a frame with packets in the interval, or else `start_s`."""
        ends_s = self._packet_frame_ends_s[name]
        return max([start_s, *ends_s[: bisect_right(ends_s, end_s)][-1:]])

    def measure_busy_s(self, name: str, start_s: float, end_s: float) -> float:
        """Return for how much of the interval node `name` sent or heard a frame."""
        frames, radio = self._audible_frames[name], self._scenario.radio
        first_index, last_index = (
            bisect_right(frames, time_s, key=itemgetter(1))
            for time_s in (start_s, end_s + radio.get_airtime_s(radio.mtu_bytes))
        )
        busy_s = 0.0
        for frame_start_s, frame_end_s in sorted(frames[first_index:last_index]):
            busy_s += max(min(frame_end_s, end_s) - max(frame_start_s, start_s), 0)
            start_s = max(start_s, frame_end_s)
        return busy_s

    def _get_history(self, packet: Packet, now_s: float) -> PacketHistory | None:
        """Return the history of `packet`, which starts now if it is new, or None for a control packet."""
        if packet.payload not in self._histories and (uses := _KIND_USES.get(get_whole_kind(packet))):
            history = self._histories[packet.payload] = PacketHistory(packet, now_s)
            ends = (packet.source, True), *((address, False) for address in list_recipients(packet))
            for address, is_outgoing in ends:
                for leg in uses[0] if address in self.names else ():
                    self.flows[PacketFlow(self.names[address], is_outgoing, leg, uses[1])].append(history)
        return self._histories.get(packet.payload)
