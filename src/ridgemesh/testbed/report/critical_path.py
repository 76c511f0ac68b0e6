"""Reconstructs the path of each message and its proof from a `SightingLog`.

Packets are encrypted, so a message gets the last packet of its flow that arrived before it was shown or
proven. From there the path leads back along the first copy that each node decoded. The steps of a path always
add up to the message's time, even if two messages of one flow exchange their packets.
docs/reference/scenario-format.md defines the phases and the causes.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.proof import SHARE_ID_BYTES
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.wire.frame import FRAME_OVERHEAD_BYTES
from ridgemesh.radio.wire.proofs import encode_aggregate_proof, parse_aggregate_proof
from ridgemesh.testbed.checker.context import INTERRUPTIONS, CheckContext
from ridgemesh.testbed.checker.messages import MessageHistory
from ridgemesh.testbed.report.sightings import Attempt, Leg, PacketFlow, PacketHistory, SightingLog

BACKBONE = "(backbone)"
PHASES = "outbox", "first_hop", "relay_hops", "backbone", "proof_backbone", "proof_hops", "proof_last_hop"


class Step(NamedTuple):
    phase: str
    node: str
    cause: str
    duration_s: float


@dataclass(slots=True)
class MessagePath:
    record: MessageHistory
    steps: list[Step] = field(default_factory=list)
    limits_s: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))  # By phase.
    lost_attempts: list[str] = field(default_factory=list)  # The outcome of each.
    hop_count: int = 0
    has_fault: bool = False  # A node had a fault while it held the message or the proof.
    has_outsider: bool = False
    open_phase: str | None = None  # Where an unproven message was at its failure, or at the end of the run.


class _Hop(NamedTuple):
    history: PacketHistory
    attempt: Attempt
    receiver: str


@dataclass(slots=True)
class _Transit:
    """One leg of a message. If it is not complete, `end_s` is the end of the observation."""

    path: MessagePath
    leg: Leg
    origin: str
    destination: str
    start_s: float
    end_s: float
    is_complete: bool
    hops: list[_Hop] = field(default_factory=list)
    open_history: PacketHistory | None = None  # The packet that has not arrived.


class PathFinder:
    def __init__(self, context: CheckContext, log: SightingLog) -> None:
        self._context = context
        self._scenario = context.scenario
        self._radio = context.scenario.radio
        self._log = log
        self._claims: set[tuple[PacketHistory, str]] = set()  # With the handheld, which shares an aggregate.

    def find_paths(self, records: Iterable[MessageHistory]) -> list[MessagePath]:
        """Return the paths of the measured messages. The other `records` only claim their packets."""
        paths = [MessagePath(record) for record in records if not record.event.is_callout]
        transits = [transit for path in paths for transit in self._list_transits(path)]
        for transit in sorted(transits, key=lambda t: (not t.is_complete, t.end_s, t.start_s)):
            if transit.is_complete:
                self._find_complete_hops(transit)
            else:
                self._find_open_hops(transit)
        for transit in transits:
            self._add_steps(transit)
        return [path for path in paths if self._scenario.is_measured(path.record.event.at_s)]

    def _list_transits(self, path: MessagePath) -> list[_Transit]:
        record, event = path.record, path.record.event
        recipient = record.signer or event.recipient
        path.has_outsider = Role.OUTSIDER in map(self._scenario.roles.get, (event.sender, recipient))
        is_proven = record.delivered_at_s is not None
        end_s = record.delivered_at_s or record.failed_at_s or self._context.scheduler.now_s
        shown_at_s = record.shown_times_s.get(recipient, record.shown_at_s)
        is_shown = is_proven or (shown_at_s is not None and shown_at_s <= end_s)
        turn_s = min(end_s if shown_at_s is None else shown_at_s, end_s)
        message = _Transit(path, "message", event.sender, recipient, event.at_s, turn_s, is_shown)
        proof = _Transit(path, "proof", recipient, event.sender, turn_s, end_s, is_proven)
        return [message, proof] if is_shown else [message]

    def _has_role(self, name: str, role: Role) -> bool:
        return self._scenario.roles.get(name) is role

    def _list_candidates(self, transit: _Transit, handheld: str) -> list[PacketHistory]:
        """Return the packets from or to `handheld`, which is one end of `transit`, that can be its own."""
        is_outgoing = handheld == transit.origin
        peer = transit.destination if is_outgoing else transit.origin
        peer = peer if self._has_role(peer, Role.HANDHELD) else ""  # Any coordinator can act for another.

        def get_peer(history: PacketHistory) -> str:
            name = self._log.names.get(
                history.packet.destination if is_outgoing else history.packet.source, ""
            )
            return name if self._has_role(name, Role.HANDHELD) else ""

        flow = PacketFlow(handheld, is_outgoing, transit.leg, transit.path.has_outsider)
        submitted_at_s = transit.path.record.event.at_s
        return [
            history
            for history in self._log.flows.get(flow, ())
            if submitted_at_s <= history.first_seen_s <= transit.end_s and get_peer(history) == peer
        ]

    def _find_complete_hops(self, transit: _Transit) -> None:
        origin, destination, hops = transit.origin, transit.destination, transit.hops
        if self._has_role(destination, Role.HANDHELD):
            arrivals = [
                _Hop(history, attempt, destination)
                for history in self._list_candidates(transit, destination)
                for attempt in self._list_attempts(transit, history, transit.end_s - self._radio.latency_s)
                if destination in attempt.listeners
            ]
            hops += self._follow_hops(transit, self._select_arrival(arrivals, destination))
        if self._has_role(origin, Role.HANDHELD) and not (hops and hops[0].attempt.sender == origin):
            histories = self._list_candidates(transit, origin)
            histories = [hops[0].history] if hops and hops[0].history in histories else histories
            deadline_s = hops[0].attempt.start_s if hops else transit.end_s - self._radio.latency_s
            arrivals = list(filter(None, (self._find_upload(transit, h, deadline_s) for h in histories)))
            hops[:0] = self._follow_hops(transit, self._select_arrival(arrivals, origin))
        self._claims.update((hop.history, name) for hop in hops for name in (origin, destination))

    def _find_open_hops(self, transit: _Transit) -> None:
        """Follow the first unclaimed packet to its last reception."""
        handheld = transit.origin if self._has_role(transit.origin, Role.HANDHELD) else transit.destination
        histories = [
            history
            for history in self._list_candidates(transit, handheld)
            if (history, handheld) not in self._claims and (history.attempts or transit.leg == "message")
        ]
        if histories:
            history = transit.open_history = histories[0]
            self._claims.add((history, handheld))
            attempts = self._list_attempts(transit, history, transit.end_s)
            # The first reception at each node. The last of them is the furthest.
            firsts = {a.next_hop: a for a in reversed(attempts) if a.outcome == "received"}
            last = max(firsts.values(), key=lambda attempt: attempt.end_s, default=None)
            transit.hops += self._follow_hops(transit, last and _Hop(history, last, last.next_hop))

    def _list_attempts(self, transit: _Transit, history: PacketHistory, end_s: float) -> list[Attempt]:
        end_s += 1e-6  # A delivery can follow a frame by exactly the modem's latency.
        return [a for a in history.attempts if transit.start_s <= a.start_s and a.end_s <= end_s]

    def _select_arrival(self, arrivals: list[_Hop], handheld: str) -> _Hop | None:
        return max(
            arrivals,
            key=lambda hop: (hop.attempt.end_s, (hop.history, handheld) not in self._claims),
            default=None,
        )

    def _find_upload(self, transit: _Transit, history: PacketHistory, deadline_s: float) -> _Hop | None:
        """Return the first reception by a gateway as the next hop, or else the last that one overheard."""
        hop = None
        for attempt in self._list_attempts(transit, history, deadline_s):
            for name in attempt.listeners:
                if self._has_role(name, Role.GATEWAY):
                    hop = _Hop(history, attempt, name)
                    if name == attempt.next_hop:
                        return hop
        return hop

    def _follow_hops(self, transit: _Transit, hop: _Hop | None) -> list[_Hop]:
        """Return the consecutive radio hops that end with `hop`."""
        hops: list[_Hop] = []
        while hop:
            hops.insert(0, hop)
            history, (sender, *_), attempt_id = hop.history, hop.attempt, hop.attempt.attempt_id
            receptions = [
                attempt
                for attempt in self._list_attempts(transit, history, hop.attempt.start_s)
                if attempt.next_hop == hop.attempt.sender and attempt.outcome == "received"
            ]
            first = min(receptions, key=lambda attempt: attempt.attempt_id != attempt_id, default=None)
            hop = _Hop(history, first, first.next_hop) if first and sender != transit.origin else None
        return hops

    def _add_steps(self, transit: _Transit) -> None:
        path, radio, node, time_s = transit.path, self._radio, transit.origin, transit.start_s
        latency_s = radio.latency_s + radio.jitter_s / 2
        for index, (history, attempt, receiver) in enumerate(transit.hops):
            is_first = attempt.sender != node or index == 0
            attempts = self._list_own_attempts(transit, history, attempt.sender, is_first)
            attempts = [a for a in attempts if time_s <= a.start_s < attempt.start_s]
            is_unseen_hop = self._has_role(node, Role.HANDHELD) and self._has_role(attempt.sender, Role.RELAY)
            if attempt.sender != node and not is_unseen_hop:
                time_s = self._add_download(transit, history, node, time_s, [*attempts, attempt][0])
            node, phase = attempt.sender, self._get_hop_phase(transit, attempt.sender, receiver)
            self._add_wait(transit, phase, node, time_s, attempt.start_s, attempts)
            later_hops = transit.hops[index + 1 :]
            deadline_s = later_hops[0].attempt.start_s if later_hops else transit.end_s
            is_final = receiver == transit.destination and transit.is_complete
            time_s = min(
                attempt.end_s + (radio.latency_s + radio.jitter_s if is_final else latency_s), deadline_s
            )
            path.steps.append(Step(phase, node, "sending", attempt.end_s - attempt.start_s))
            path.steps.append(Step(phase, node, "latency", time_s - attempt.end_s))
            path.limits_s[phase] += self._get_airtime_min_s(history, attempt) + latency_s
            path.hop_count, node = path.hop_count + 1, receiver
        if not transit.is_complete:
            self._add_open_steps(transit, node, time_s)
        elif node == transit.destination:
            path.steps.append(
                path.steps[-1]._replace(node=node, cause="host", duration_s=transit.end_s - time_s)
            )
        else:
            self._add_crossing(transit, node, transit.destination, time_s, transit.end_s)

    def _add_open_steps(self, transit: _Transit, node: str, time_s: float) -> None:
        history = transit.open_history or self._get_share(transit)
        attempts = self._list_attempts(transit, history, transit.end_s) if history else []
        attempts = [attempt for attempt in attempts if attempt.start_s >= time_s]
        holder = node if self._has_role(node, Role.HANDHELD) or self._has_role(node, Role.RELAY) else None
        if not holder and history and self._has_role(transit.destination, Role.HANDHELD):
            gateways = [a.sender for a in attempts if self._has_role(a.sender, Role.GATEWAY)]
            holder = next(iter([*gateways, *history.uplink_arrivals_s]), None)
        if holder is None:
            transit.path.open_phase = self._add_crossing(transit, node, None, time_s, transit.end_s)
            return
        attempts = [attempt for attempt in attempts if attempt.sender == holder]
        if holder != node and history:
            first = attempts[0] if attempts else Attempt(holder, "", transit.end_s, transit.end_s, "", 0, ())
            time_s = self._add_download(transit, history, node, time_s, first)
        phase = self._get_hop_phase(transit, holder, attempts[-1].next_hop if attempts else "")
        self._add_wait(transit, phase, holder, time_s, transit.end_s, attempts, is_sent=False)
        transit.path.open_phase = "outbox" if phase == "first_hop" and not attempts else phase

    def _get_share(self, transit: _Transit) -> PacketHistory | None:
        id_prefix = transit.path.record.message_id[:SHARE_ID_BYTES]
        return self._log.shares.get(id_prefix) if transit.leg == "proof" else None

    def _get_hop_phase(self, transit: _Transit, sender: str, receiver: str) -> str:
        if transit.leg == "message":
            return "first_hop" if sender == transit.origin else "relay_hops"
        return "proof_last_hop" if receiver == transit.destination else "proof_hops"

    def _get_airtime_min_s(self, history: PacketHistory, attempt: Attempt) -> float:
        """Return the airtime of a frame with only this packet, and only one share of an aggregate proof."""
        payload = history.packet.payload
        if proof := parse_aggregate_proof(history.packet):
            payload = encode_aggregate_proof(proof._replace(shares=proof.shares[:1]))
        airtime_s = self._radio.get_airtime_s(FRAME_OVERHEAD_BYTES + len(payload))
        return min(airtime_s, attempt.end_s - attempt.start_s)

    def _list_own_attempts(
        self, transit: _Transit, history: PacketHistory, sender: str, is_first: bool
    ) -> list[Attempt]:
        """Return the attempts of `sender`. The first node on the radio may also have sent lost packets."""
        histories = {history}
        handheld = sender if sender == transit.origin else transit.destination
        for other in self._list_candidates(transit, handheld) if is_first else ():
            if (other, handheld) not in self._claims and other.packet.kind is not PacketKind.FRAGMENT:
                histories.add(other)
        attempts = (a for other in histories for a in self._list_attempts(transit, other, transit.end_s))
        return sorted(
            {a.start_s: a for a in attempts if a.sender == sender}.values(), key=lambda a: a.start_s
        )

    def _get_crossing_s(self, *names: str | None) -> float:
        return sum(self._scenario.get_uplink_latency_s(name or "") for name in names)

    def _add_download(
        self, transit: _Transit, history: PacketHistory, node: str, time_s: float, first: Attempt
    ) -> float:
        """Add the crossing from `node` to the sender of `first`, and return when it ended.

        No outsider's packet is matched on the uplink, so such a crossing takes the backbone's latency.
        """
        arrivals = [
            (min(max(arrival_s, time_s), first.start_s), gateway)
            for packet in filter(None, (history, self._get_share(transit)))
            for gateway, arrival_s in packet.uplink_arrivals_s.items()
        ] or [(min(time_s + self._get_crossing_s(node, first.sender), first.start_s), first.sender)]
        first_arrival_s, first_gateway = min(arrivals)
        arrival_s = min((s for s, gateway in arrivals if gateway == first.sender), default=first_arrival_s)
        phase = self._add_crossing(transit, node, first_gateway, time_s, first_arrival_s)
        transit.path.steps.append(Step(phase, first_gateway, "other_gateway", arrival_s - first_arrival_s))
        return arrival_s

    def _add_crossing(
        self, transit: _Transit, sender: str, receiver: str | None, start_s: float, end_s: float
    ) -> str:
        path, phase = transit.path, "backbone" if transit.leg == "message" else "proof_backbone"
        latency_s = min(self._get_crossing_s(sender, receiver), end_s - start_s)
        path.steps.append(Step(phase, BACKBONE, "latency", latency_s))
        path.steps.append(Step(phase, BACKBONE, "backbone_wait", end_s - start_s - latency_s))
        path.limits_s[phase] += latency_s
        for name in filter(None, (sender, receiver)):
            path.has_fault |= self._context.was_interrupted(name, start_s, end_s, *INTERRUPTIONS)
        return phase

    def _add_wait(
        self,
        transit: _Transit,
        phase: str,
        node: str,
        start_s: float,
        end_s: float,
        attempts: list[Attempt],
        is_sent: bool = True,
    ) -> None:
        """Add the time for which `node` queued the packet. `attempts` are the failed ones in that time."""
        path, first_s = transit.path, attempts[0].start_s if attempts else end_s
        first_phase = "outbox" if phase == "first_hop" else phase
        if attempts or is_sent:
            turn_s = self._log.find_last_packet_end_s(node, start_s, first_s)
            busy_s = self._log.measure_busy_s(node, turn_s, first_s)
            times_s = {
                "queue": turn_s - start_s,
                "channel_busy": busy_s,
                "channel_idle": first_s - turn_s - busy_s,
            }
        else:
            times_s = {"never_sent": end_s - start_s}
        path.steps += (Step(first_phase, node, cause, time_s) for cause, time_s in times_s.items())
        for attempt, next_s in zip(attempts, [*(a.start_s for a in attempts[1:]), end_s], strict=False):
            is_received = attempt.outcome == "received"
            path.lost_attempts.append("lost_later" if is_received else attempt.outcome)
            path.steps.append(Step(phase, node, "sending_lost", attempt.end_s - attempt.start_s))
            cause = "end_to_end_retry" if is_received else "hop_retry"
            path.steps.append(Step(phase, node, cause, next_s - attempt.end_s))
        for name in {node, *(attempt.next_hop for attempt in attempts)}:
            path.has_fault |= self._context.was_interrupted(name, start_s, end_s, "crash", "pause")
