"""Schedules a handheld's probes, offers, registrations, and reports of the members that it reaches."""

import math
from collections import OrderedDict
from collections.abc import Iterable
from random import Random
from typing import NamedTuple

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.custody.neighbors import HANDHELD_HOP_COUNT_MAX, NeighborLinks, PeerNeighbor
from ridgemesh.custody.ports import NeighborRadio
from ridgemesh.custody.reach import REACH_LIFETIME_S, REGISTRATION_INTERVAL_S
from ridgemesh.custody.wire import (
    NO_ROUTE,
    REACH_COUNT_MAX,
    REGISTRATION_KEY,
    PeerFlag,
    PeerPacket,
    PeerType,
    Reach,
    encode_reaches,
)
from ridgemesh.radio.access.cells.side_channel import SEARCH_PRIORITY_S, compute_probe_duration_s
from ridgemesh.radio.clock import compute_time_scale

PROBE_AIRTIME_SHARE = 0.05  # The combined airtime limit for the probes of all handhelds in range.

_PROBE_BYTES = 20
_BOOT_DELAY_S, _ISOLATION_DELAY_S = 60.0, 15.0  # A relay is usually found within these times.
# A handheld that decodes any relay's frames is congested and not isolated, so it does not probe.
_SILENCE_S, _EMERGENCY_SILENCE_S = 90.0, 20.0
_LOW_DUTY_SILENCE_S = 600.0  # A relay at its duty-cycle limit is silent for minutes.
_EMERGENCY_DELAY_MAX_S = 60.0  # An audible relay may lack an uplink, or be unable to hear this handheld.
_PROBE_INTERVAL_MIN_S, _PROBE_INTERVAL_GROWTH = 12.0, 1.5
_EMERGENCY_PROBE_INTERVAL_S, _BUNDLE_PROBE_INTERVAL_S, _IDLE_PROBE_INTERVAL_S = 30.0, 90.0, 240.0
_FIRST_IDLE_PROBE_S = 30.0
_SEARCH_REQUEST_INTERVAL_S, _SEARCH_STEP_S = 10.0, 11.0  # `_SEARCH_STEP_S` is per frequency.
# By the offering handheld's hop count. The shortest route answers first, and suppresses the other offers.
_OFFER_DELAY_RANGES_S = (0.3, 4.0), (3.0, 7.0), (4.0, 12.0), (4.0, 12.0)
_SIDE_OFFER_DELAY_SHARE = 0.35  # A prober listens only between its last probe and its next search.
_FEW_CONTENDERS_COUNT = 8  # With more neighbors, a source discovers enough carriers without offers.
_RELAYED_OFFER_COUNT = 4  # The expected number of offers from handhelds that have only an upstream.
_OFFER_COUNT = 2  # A handheld suppresses its offer after this many offers of an equal or shorter route.
_URGENT_PROBE_COUNT = 2  # The number of initial probes for an emergency that set `IS_URGENT`.
_UPSTREAM_COUNT = 2  # Registering with several upstreams tolerates one that drops the reports.
_REPORT_DELAY_S, _REPORT_RETRY_DELAY_S = 5.0, 90.0
_PRESENCE_S = 1.5 * REGISTRATION_INTERVAL_S  # A dependent that is silent for longer counts as carried.
_DEPENDENT_COUNT_MAX = 128


class _Dependent(NamedTuple):
    next_hop: int
    hop_count: int
    heard_s: float


class Demand(NamedTuple):
    """The discovery that a handheld's bundles require."""

    has_bundles: bool = False  # Some bundles need a route to the network.
    has_emergency: bool = False
    has_own_emergency: bool = False
    needs_carriers: bool = False
    needs_upstreams: bool = False  # Two handovers of a message have produced no proof.
    needs_detour: bool = False  # Three handovers have failed, so a route of equal length is accepted.


class PeerDiscovery:
    def __init__(
        self,
        address: int,
        radio: NeighborRadio,
        links: NeighborLinks,
        parameters: RadioParameters,
        random: Random,
        now_s: float,
    ) -> None:
        self.is_connected = False
        self._boot_end_s = now_s + (SEARCH_PRIORITY_S if radio.has_side_channel else _BOOT_DELAY_S)
        self._silence_s = (
            SEARCH_PRIORITY_S if radio.has_side_channel else _SILENCE_S * compute_time_scale(parameters)
        )
        self._has_routine_bundles = parameters.allows_overtaking  # A low duty cycle allows only emergencies.
        # An emergency's probes wait for one frequency scan, which they would interrupt.
        self._search_s = _SEARCH_STEP_S * parameters.frequency_count * radio.has_side_channel
        self._boot_s = self._connected_s = now_s
        self.isolation_start_s = self._boot_end_s  # Infinite while a relay is in range.
        self.timer_s = math.inf
        self._address = address
        self._radio = radio
        self._links = links
        self._random = random
        duty_share = min(parameters.duty_cycle_percent / 10, 1)
        self._probe_spacing_s = parameters.get_airtime_s(_PROBE_BYTES) / (PROBE_AIRTIME_SHARE * duty_share)
        self._probe_duration_s = compute_probe_duration_s(parameters) / compute_time_scale(parameters)
        self._dependents: OrderedDict[int, _Dependent] = OrderedDict()
        self._unreported: set[int] = set()
        self._report_due_s = math.inf
        self._probed_s, self._probe_count, self._probe_jitter = -math.inf, 0, 0.0
        self._targeted_probe_s = -math.inf  # The earliest time of the next targeted probe.

    def update_state(self, now_s: float) -> bool:
        """Read the radio's state, and return whether it has changed."""
        previous = self.is_connected, self.isolation_start_s, self._links.hop_count
        self.is_connected = self._radio.is_connected(now_s)
        if self.is_connected or not self._radio.is_isolated(now_s):
            self.isolation_start_s = math.inf
        else:
            self.isolation_start_s = max(
                min(self.isolation_start_s, now_s + _ISOLATION_DELAY_S),
                self._radio.relay_frame_s + self._silence_s,
                self._boot_end_s,
            )
        if self.is_connected or previous[0]:
            self._connected_s = now_s
        upstreams = [] if self.is_connected else self._links.list_upstreams(now_s)
        hop_count = 0 if self.is_connected else upstreams[0].hop_count + 1 if upstreams else NO_ROUTE
        self._radio.follow_channel(
            *((upstreams[0].channel, upstreams[0].cell_channel) if upstreams else (None, None))
        )
        if hop_count != self._links.hop_count:
            self._links.hop_count, self._probe_count = hop_count, 0
            if hop_count < HANDHELD_HOP_COUNT_MAX:
                self._schedule_report(self._dependents, _REPORT_DELAY_S, now_s)
        return previous != (self.is_connected, self.isolation_start_s, hop_count)

    def find_next_hop(self, member: int, now_s: float) -> PeerNeighbor | None:
        """Return the neighbor through which `member`, which is not in range, has registered or written."""
        dependent = self._dependents.get(member)
        is_current = dependent and now_s < dependent.heard_s + REACH_LIFETIME_S
        return self._links.get_neighbor(dependent.next_hop, now_s) if dependent and is_current else None

    def list_dependents(self, now_s: float) -> list[Reach]:
        return [
            Reach(member, self._address, dependent.hop_count)
            for member, dependent in self._dependents.items()
            if now_s < dependent.heard_s + REACH_LIFETIME_S
        ]

    def is_in_reach(self, member: int, now_s: float) -> bool:
        """Return whether `member` is a dependent that has been heard within its registration interval."""
        dependent = self._dependents.get(member)
        return bool(dependent and dependent.hop_count != NO_ROUTE and now_s < dependent.heard_s + _PRESENCE_S)

    def record_dependents(
        self, next_hop: int, reaches: Iterable[Reach], is_registration: bool, now_s: float
    ) -> None:
        """Record that `next_hop` reaches `reaches`. Only a registration changes a current route."""
        for member, _, hop_count in reaches:
            previous = self._dependents.get(member)
            dependent = _Dependent(next_hop, min(hop_count + 1, NO_ROUTE), now_s)
            is_known = previous is not None and now_s < previous.heard_s + _PRESENCE_S
            is_unchanged = is_known and previous is not None and previous.hop_count == dependent.hop_count
            if member == self._address or (is_known and not (is_registration or is_unchanged)):
                continue
            self._dependents.pop(member, None)
            insert_bounded(self._dependents, member, dependent, _DEPENDENT_COUNT_MAX)
            self._schedule_report(
                [member], REGISTRATION_INTERVAL_S if is_unchanged else _REPORT_DELAY_S, now_s
            )

    def record_carried_sources(self, sources: Iterable[int], now_s: float) -> None:
        """Report the `sources` of bundles that this handheld has carried, since it may meet them again."""
        for source in sources:
            dependent = self._dependents.get(source)
            if dependent is None or now_s > dependent.heard_s + REGISTRATION_INTERVAL_S:
                self._dependents.pop(source, None)
                insert_bounded(self._dependents, source, _Dependent(0, NO_ROUTE, now_s), _DEPENDENT_COUNT_MAX)
                self._schedule_report([source], _REPORT_DELAY_S, now_s)

    def observe_packet(self, sender: int, packet: PeerPacket, now_s: float) -> None:
        """Ask an overheard handheld for an offer if its route is shorter."""
        links = self._links
        is_isolated = now_s >= self.isolation_start_s and self._has_routine_bundles
        if is_isolated and packet.hop_count + 1 < links.hop_count and now_s >= self._targeted_probe_s:
            self._targeted_probe_s = now_s + self._probe_spacing_s * links.count_contenders(
                now_s
            ) * self._random.uniform(0.5, 1.5)
            links.schedule_probe(sender, packet.channel, now_s)

    def answer_probe(self, prober: int, probe: PeerPacket, now_s: float) -> None:
        """Schedule an offer to `prober`. A request with an outdated echo is treated as a targeted probe."""
        links, is_urgent = self._links, bool(probe.flags & PeerFlag.IS_URGENT)
        self.update_state(now_s)
        neighbor, contender_count = links.get_neighbor(prober, now_s), links.count_contenders(now_s)
        is_known = neighbor is not None and now_s < neighbor.verified_s + REGISTRATION_INTERVAL_S
        needs_more = bool(probe.flags & PeerFlag.NEEDS_CARRIERS)
        is_carrier = needs_more and probe.hop_count == NO_ROUTE and (is_urgent or not is_known)
        is_upstream = links.hop_count == 0 or (
            links.hop_count < min(HANDHELD_HOP_COUNT_MAX, probe.hop_count + needs_more)
            and self._random.random() * contender_count < _RELAYED_OFFER_COUNT
        )
        if probe.target:
            links.schedule_offer(prober, probe, 0, math.inf, now_s)
        elif is_upstream or (is_carrier and contender_count <= _FEW_CONTENDERS_COUNT):
            delay_s = self._random.uniform(*_OFFER_DELAY_RANGES_S[links.hop_count])
            if self._radio.has_side_channel:
                delay_s = self._probe_duration_s + _SIDE_OFFER_DELAY_SHARE * delay_s
            suppression_count = _OFFER_COUNT if is_upstream and not is_urgent else _FEW_CONTENDERS_COUNT
            links.schedule_offer(prober, probe, delay_s, suppression_count, now_s)

    def handle_timer(self, demand: Demand, now_s: float) -> None:
        """Send the report, registration or probe that is due, and set `timer_s`."""
        if self.is_connected:
            self._send_report(now_s)
            self.timer_s = min(self._report_due_s, self._links.invite_dependents(now_s))
        elif now_s < (start_s := self._get_start_s(demand)):
            self.timer_s = start_s
        else:
            self.timer_s = min(self._send_registration(now_s), self._send_probe(demand, now_s))
            is_unrouted = self._links.hop_count == NO_ROUTE and now_s >= self.isolation_start_s
            if demand.has_emergency and is_unrouted and self._has_routine_bundles:
                self._radio.expedite_search(now_s)
                self.timer_s = min(self.timer_s, now_s + _SEARCH_REQUEST_INTERVAL_S)

    def _get_start_s(self, demand: Demand) -> float:
        """Return when a handheld without a route may start to probe and to register."""
        if not self._has_routine_bundles:
            start_s = max(self._radio.relay_frame_s + _LOW_DUTY_SILENCE_S, self._boot_end_s)
            return start_s if demand.has_emergency else math.inf
        emergency_start_s = self._search_s + min(
            max(self._radio.relay_frame_s, self._boot_s) + _EMERGENCY_SILENCE_S,
            self._connected_s + _EMERGENCY_DELAY_MAX_S,
        )
        return min(self.isolation_start_s, emergency_start_s if demand.has_own_emergency else math.inf)

    def _schedule_report(self, members: Iterable[int], delay_s: float, now_s: float) -> None:
        self._unreported.update(members)
        if self._unreported:
            self._report_due_s = min(self._report_due_s, now_s + delay_s)

    def _take_unreported(self, now_s: float) -> list[Reach]:
        """Return and clear the pending reaches. Members in reach are included, to batch their renewals."""
        self._unreported.update(member for member in self._dependents if self.is_in_reach(member, now_s))
        reaches = [
            Reach(member, self._address, hop_count if now_s < heard_s + _PRESENCE_S else NO_ROUTE)
            for member, (_, hop_count, heard_s) in reversed(self._dependents.items())
            if now_s < heard_s + REACH_LIFETIME_S and (member in self._unreported or not self.is_connected)
        ]
        self._unreported, self._report_due_s = set(), math.inf
        return reaches[:REACH_COUNT_MAX]

    def _send_report(self, now_s: float) -> None:
        if now_s >= self._report_due_s and (reaches := self._take_unreported(now_s)):
            packet = Packet(PacketKind.CUSTODY, self._address, UPLINK_ADDRESS, encode_reaches(reaches))
            if not self._radio.send_packet(packet, now_s):
                self._schedule_report((reach.member for reach in reaches), _REPORT_RETRY_DELAY_S, now_s)

    def _send_registration(self, now_s: float) -> float:
        """Send a registration if one is due, and return the time of the next."""
        links = self._links
        upstreams = [other for other in links.list_upstreams(now_s) if other.hop_count < links.hop_count]
        del upstreams[1 : 1 - _UPSTREAM_COUNT]  # Keep the best and the newest upstream.
        if now_s >= self._report_due_s and upstreams:
            self._report_due_s = math.inf
            for upstream in upstreams:
                upstream.registered_s = min(upstream.registered_s, now_s - REGISTRATION_INTERVAL_S)
        due_s = self._report_due_s if upstreams else math.inf
        for upstream in upstreams:
            upstream_due_s = max(upstream.registered_s + REGISTRATION_INTERVAL_S, upstream.get_ready_s(now_s))
            if now_s >= upstream_due_s and links.can_request(upstream, REGISTRATION_KEY, False, now_s):
                packet = PeerPacket(
                    PeerType.REGISTER, upstream.address, 0, encode_reaches(self._take_unreported(now_s))
                )
                links.send_request(upstream, packet, REGISTRATION_KEY, False, now_s)
            due_s = min(due_s, upstream_due_s)
        return due_s

    def _send_probe(self, demand: Demand, now_s: float) -> float:
        """Send a probe if one is due, and return the time of the next."""
        links = self._links
        has_upstream = links.hop_count != NO_ROUTE
        self._probe_jitter = self._probe_jitter or self._random.uniform(0.7, 1.3)
        due_s = math.inf
        if not has_upstream:
            interval_s, start_s = _IDLE_PROBE_INTERVAL_S, self.isolation_start_s
            if demand.has_emergency:
                interval_s, start_s = _EMERGENCY_PROBE_INTERVAL_S, now_s
            elif demand.has_bundles:
                interval_s = _BUNDLE_PROBE_INTERVAL_S
            else:
                start_s += _FIRST_IDLE_PROBE_S * self._probe_jitter
            interval_s = min(
                interval_s, _PROBE_INTERVAL_MIN_S * _PROBE_INTERVAL_GROWTH ** min(self._probe_count, 9)
            )
            due_s = max(start_s, self._probed_s + interval_s * self._probe_jitter)
        elif demand.needs_upstreams:
            due_s = self._probed_s + _BUNDLE_PROBE_INTERVAL_S * self._probe_jitter
        spacing_s = self._probe_spacing_s * links.count_contenders(now_s) * max(self._probe_jitter, 1)
        due_s = max(due_s, self._probed_s + spacing_s)
        if now_s < due_s or not links.can_send(demand.has_emergency, now_s):
            return due_s
        is_urgent = has_upstream or (demand.has_own_emergency and self._probe_count < _URGENT_PROBE_COUNT)
        links.send_probe(
            PeerFlag.NEEDS_CARRIERS * (demand.needs_detour if has_upstream else demand.needs_carriers)
            | PeerFlag.IS_URGENT * is_urgent
            | PeerFlag.HAS_EMERGENCY * (demand.has_emergency and self._radio.has_side_channel),
            now_s,
        )
        self._probed_s, self._probe_count, self._probe_jitter = now_s, self._probe_count + 1, 0.0
        return now_s + spacing_s

    def confirm_registration(self, upstream: PeerNeighbor, is_explicit: bool, now_s: float) -> None:
        """The receipt of a bundle renews a registration that lists no other member."""
        if is_explicit or (upstream.registered_s > -math.inf and not self.list_dependents(now_s)):
            upstream.registered_s = now_s

    def restart_probes(self) -> None:
        """Reset the probe backoff. Call it when this handheld has a new bundle."""
        self._probe_count = 0
