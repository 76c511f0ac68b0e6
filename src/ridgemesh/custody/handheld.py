"""Custody at a handheld: it forwards, carries and decrypts bundles.

The next hop is the first of these that exists: the destination, a neighbor that reaches the destination, a
gateway, or the upstream. Without a next hop, the bundle stays stored. Only its source makes copies for
carriers.
"""

import math
from collections import OrderedDict
from contextlib import suppress
from random import Random
from typing import Any

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import Flash, RadioParameters
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.custody.bundle import Bundle, has_member_endpoints, is_bundle_valid, parse_bundle
from ridgemesh.custody.discovery import Demand, PeerDiscovery
from ridgemesh.custody.neighbors import FAILURE_COUNT_MAX, HANDHELD_HOP_COUNT_MAX, NeighborLinks, PeerNeighbor
from ridgemesh.custody.own_bundles import COPY_COUNTS, OwnBundle, OwnBundles
from ridgemesh.custody.ports import Custody, EndpointPort, NeighborRadio
from ridgemesh.custody.store import HANDHELD_LIMITS, BundleStore, Entry
from ridgemesh.custody.wire import (
    NO_ROUTE,
    REGISTRATION_KEY,
    CustodyStatus,
    PeerFlag,
    PeerPacket,
    PeerType,
    Reach,
    Receipt,
    parse_custody_payload,
    parse_peer_packet,
)
from ridgemesh.radio.access.cells.side_channel import compute_probe_duration_s

COPY_AIRTIME_SHARE = 0.15  # The combined airtime limit for the routine copies of all handhelds in range.

# The limit on outstanding routine uploads to a gateway, which adapts their rate to congestion.
_UPLOAD_WINDOW, _CELL_UPLOAD_WINDOW = 2, 5
_RECEIPT_DELAY_S = 40.0  # A message that is forwarded within this time needs no receipt to the network.
_DETOUR_ATTEMPT_COUNT = 3
_LOW_DUTY_COPY_COUNT, _LOW_DUTY_RECEIPT_TIMEOUT_S = 2, 180.0
_RECEIPT_TIMEOUT_S, _EMERGENCY_RECEIPT_TIMEOUT_S = 75.0, 20.0
_CELL_RECEIPT_TIMEOUT_S = 110.0  # A busy tree takes over 75 s for a bundle and its proof.
# The backoff between handovers of an unproven message.
_RETRY_GROWTH = 1.5
_RETRY_INTERVAL_S, _EMERGENCY_RETRY_INTERVAL_S = 150.0, 40.0
_RETRY_INTERVAL_MAX_S, _EMERGENCY_RETRY_INTERVAL_MAX_S = 1800.0, 300.0
_WAITING_INTERVAL_S = 1800.0  # The retry interval after a gateway's receipt, in case it loses its disk.
_DUPLICATE_AGE_S = 30.0  # A bundle received again within this time of its handover indicates a lost receipt.
_PROBED_ATTEMPT_COUNT = 5  # After this many handovers, the recipient is probably off.
_RECEIPT_BYTES = 30
_LISTENING_S = 2.5  # After a probe, its sender is certain to be on its side frequency for this long.
_LISTENING_TIMEOUT_S = 90.0  # If no carrier is heard for this long, a copy is sent regardless.
_NEWCOMER_DELAY_S = 300.0  # Handhelds that were in range from the start are discovered within this time.
_STATE_INTERVAL_S, _BUSY_INTERVAL_S, _IDLE_INTERVAL_S = 2.0, 1.0, 30.0


class HandheldCustody:
    """Call `handle_timer` at `timer_s`, and with the node's other timers."""

    def __init__(
        self,
        address: int,
        roster: Roster,
        endpoint: EndpointPort,
        radio: NeighborRadio,
        flash: Flash,
        parameters: RadioParameters,
        random: Random,
        now_s: float,
    ) -> None:
        self.store = BundleStore(flash, HANDHELD_LIMITS, now_s, is_cached=True)
        self._address = address
        self._roster = roster
        self._endpoint = endpoint
        self._radio = radio
        self._parameters = parameters
        self._links = NeighborLinks(address, radio, parameters, random)
        self._discovery = PeerDiscovery(address, radio, self._links, parameters, random, now_s)
        self._own = OwnBundles(address, endpoint, self.store, self._discovery, parameters.allows_overtaking)
        self._uploads: dict[bytes, tuple[Packet, float]] = {}  # By key, each with its timeout.
        self._delayed_receipts: dict[bytes, tuple[int, float]] = {}  # The target and due time, by key.
        self._handover_times_s: OrderedDict[bytes, float] = OrderedDict()  # By key.
        self._copy_allowed_s = self._state_due_s = self._proven_s = -math.inf
        self._pending_count = 0
        self._probe_duration_s = compute_probe_duration_s(parameters)
        for entry in self.store.list_entries():
            if entry.status == CustodyStatus.WAITING:  # Gives a gateway time to send the proof first.
                entry.due_s = self.store.get_time_s(now_s) + _RETRY_INTERVAL_S
        self.timer_s = now_s if self.store.entry_count else self._discovery.isolation_start_s

    def handle_timer(self, now_s: float) -> None:
        pending_count, own = self._endpoint.pending_count, self._own
        if pending_count > self._pending_count:
            own.scan_due_s = self._state_due_s = now_s
        self._pending_count = pending_count
        if now_s >= min(self._state_due_s, self.timer_s):
            self._state_due_s = now_s + _STATE_INTERVAL_S
            if self._discovery.update_state(now_s):
                own.scan_due_s = self.timer_s = now_s
        needs_scan = now_s >= own.scan_due_s and (pending_count or self.store.entry_count)
        if needs_scan:
            own.update_bundles(self._links.hop_count != NO_ROUTE, now_s)
        if now_s >= self.timer_s or (needs_scan and self.store.entry_count):
            self._advance_transfers(now_s)

    def receive_packet(self, packet: Packet, now_s: float) -> None:
        """Handle a BUNDLE or CUSTODY packet."""
        role = self._roster.get_role(packet.source)
        if self._discovery.update_state(now_s):
            self._own.scan_due_s = self.timer_s = now_s
        with suppress(MalformedPacketError):
            if packet.destination == NEARBY_ADDRESS and role is Role.HANDHELD:
                self._receive_peer_packet(packet.source, parse_peer_packet(packet.payload), now_s)
            elif packet.destination == self._address and role in (Role.GATEWAY, Role.COORDINATOR):
                self._receive_network_packet(packet, now_s)

    def find_custody(self, message_id: bytes) -> Custody | None:
        """Return the last holder of a copy of this handheld's pending message."""
        for entry in self.store.list_entries():
            if (
                entry.holder
                and not (entry.depositor or entry.is_proof)
                and message_id.startswith(entry.id_prefix)
            ):
                return Custody(CustodyStatus(entry.status), entry.holder)
        return None

    def get_status(self, now_s: float) -> dict[str, Any]:
        """Return the upstream handheld, and a summary of the bundles stored for other members."""
        get_call_sign = self._roster.get_call_sign
        upstreams = [] if self._discovery.is_connected else self._links.list_upstreams(now_s)
        entries = [entry for entry in self.store.list_entries() if entry.depositor]
        emergencies = (
            entry
            for entry in entries
            if entry.is_emergency
            and not entry.is_proof
            and self._roster.get_role(entry.destination) is not Role.HANDHELD
        )
        return {
            "through": get_call_sign(upstreams[0].address) if upstreams else None,
            "held": len(entries),
            "unconfirmed_emergencies": sorted(
                {get_call_sign(entry.source) or "a new member" for entry in emergencies}
            ),
            "airtime_s": round(self._links.airtime_s, 1),
            "storage_errors": self.store.error_count,
        }

    def _receive_network_packet(self, packet: Packet, now_s: float) -> None:
        self.timer_s = now_s
        if packet.kind is PacketKind.BUNDLE:
            bundle = parse_bundle(packet.payload)
            receipt = self._accept_bundle(bundle, packet.source, True, now_s)
            if receipt is None or (bundle.is_proof and bundle.is_live):
                return
            if receipt.status is CustodyStatus.FORWARDED and not bundle.is_proof:
                self._delayed_receipts.setdefault(bundle.key, (packet.source, now_s + _RECEIPT_DELAY_S))
            else:
                self._radio.send_packet(receipt.create_packet(self._address, packet.source), now_s)
        elif isinstance(payload := parse_custody_payload(packet.payload), Receipt):
            self._end_upload(payload.key)
            self._apply_receipt(payload, packet.source, now_s)
        else:
            for reach in payload:
                self._own.record_hint(reach.member, now_s)

    def _receive_peer_packet(self, sender: int, packet: PeerPacket, now_s: float) -> None:
        links, discovery = self._links, self._discovery
        neighbor = links.receive_packet(sender, packet, now_s)
        is_addressed = packet.target == self._address
        is_carrier_listening = self._radio.has_side_channel and links.hop_count == NO_ROUTE
        if is_addressed or not packet.target or packet.hop_count < links.hop_count or is_carrier_listening:
            self.timer_s = now_s
        if is_carrier_listening and packet.peer_type is PeerType.PROBE:
            self._copy_allowed_s = max(self._copy_allowed_s, now_s + self._probe_duration_s)
        if neighbor:
            self._receive_current_packet(neighbor, packet, now_s)
        elif _is_request(packet) and (is_addressed or not packet.target):
            discovery.answer_probe(sender, packet, now_s)
        elif packet.peer_type is not PeerType.PROBE:
            discovery.observe_packet(sender, packet, now_s)
        if packet.peer_type is PeerType.BUNDLE and not is_addressed:  # A proof needs no freshness check.
            bundle = parse_bundle(packet.body)
            is_held = any(entry.id_prefix == bundle.id_prefix for entry in self.store.list_entries())
            if bundle.is_proof and is_held and is_bundle_valid(bundle, self._roster):
                self._apply_proof(bundle, now_s)
                self.timer_s = now_s

    def _receive_current_packet(self, neighbor: PeerNeighbor, packet: PeerPacket, now_s: float) -> None:
        links, sender = self._links, neighbor.address
        self._discovery.update_state(now_s)
        match packet.peer_type:
            case PeerType.OFFER:
                links.finish_requests(target=sender)  # The offer has the neighbor's new token.
                if now_s > neighbor.registered_s + _RECEIPT_TIMEOUT_S:  # It may have restarted.
                    neighbor.registered_s = -math.inf
                neighbor.is_dependent = False
                if neighbor.hop_count < HANDHELD_HOP_COUNT_MAX:
                    self._retry_elsewhere(sender, now_s)
            case PeerType.REGISTER if isinstance(reaches := parse_custody_payload(packet.body), list):
                neighbor.is_dependent = True
                self._discovery.record_dependents(sender, [Reach(sender, sender, 0), *reaches], True, now_s)
                body = Receipt(CustodyStatus.FORWARDED, REGISTRATION_KEY).encode()
                links.send_reply(neighbor, PeerType.RECEIPT, body, False, now_s)
            case PeerType.RECEIPT if isinstance(receipt := parse_custody_payload(packet.body), Receipt):
                links.finish_requests(sender, receipt.key)
                self._discovery.confirm_registration(neighbor, receipt.key == REGISTRATION_KEY, now_s)
                self._apply_receipt(receipt, sender, now_s)
            case PeerType.BUNDLE:
                bundle, is_inbound = parse_bundle(packet.body), bool(packet.flags & PeerFlag.IS_INBOUND)
                if packet.hop_count and self._roster.get_role(bundle.source) is Role.HANDHELD:
                    reach = Reach(bundle.source, sender, bundle.source != sender)
                    if not is_inbound or bundle.source == sender:
                        self._discovery.record_dependents(sender, [reach], False, now_s)
                if answer := self._accept_bundle(bundle, sender, is_inbound, now_s):
                    links.send_reply(neighbor, PeerType.RECEIPT, answer.encode(), bundle.is_emergency, now_s)

    def _retry_elsewhere(self, upstream: int, now_s: float) -> None:
        """Expedite the retry, for `upstream`, of messages whose other holders have returned no proof."""
        for entry in self.store.list_entries():
            if (
                entry.holder not in (0, upstream)
                and entry.status != CustodyStatus.WAITING
                and entry.attempt_count > 1
            ):
                entry.due_s = min(entry.due_s, self.store.get_time_s(now_s) + _DUPLICATE_AGE_S)

    def _accept_bundle(
        self, bundle: Bundle, depositor: int, is_inbound: bool, now_s: float
    ) -> Receipt | None:
        """Return the receipt, or None if the proof that this handheld sends next replaces it."""
        store, roster = self.store, self._roster
        refusal = Receipt(CustodyStatus.FULL, bundle.key)
        # Without the signer's certificate, this handheld forwards a proof but does not apply it.
        is_valid, is_unknown = is_bundle_valid(bundle, roster), roster.get_member(bundle.source) is None
        is_plausible = is_unknown and has_member_endpoints(bundle.source, bundle.destination, roster)
        if not (is_valid or is_plausible) or bundle.source == self._address:
            return refusal
        if bundle.is_proof:
            if is_valid:
                self._apply_proof(bundle, now_s)
            if bundle.destination == self._address:
                return Receipt(CustodyStatus.FORWARDED, bundle.key)
        elif bundle.destination == self._address:
            proof = self._endpoint.open_bundle(bundle, now_s)
            if not (proof and (entry := store.add_bundle(proof, self._address, 0, False, now_s))):
                return refusal
            entry.due_s, entry.copy_count, entry.attempt_count, entry.holder = 0.0, 0, 0, depositor
            store.save_state(entry)
            hop = self._find_route(entry, now_s)
            is_returned = isinstance(hop, PeerNeighbor) and hop.address == depositor
            is_from_network = roster.get_role(depositor) is not Role.HANDHELD
            return None if is_returned or is_from_network else Receipt(CustodyStatus.FORWARDED, bundle.key)
        elif held_proof := store.find_proof(bundle, roster, now_s):
            held_proof[0].due_s = 0.0
            store.save_state(held_proof[0])
            return Receipt(CustodyStatus.FORWARDED, bundle.key)
        if now_s < self._handover_times_s.get(bundle.key, -math.inf) + _DUPLICATE_AGE_S:
            return Receipt(CustodyStatus.FORWARDED, bundle.key)
        account = bundle.destination if is_inbound else bundle.source
        if not (entry := store.add_bundle(bundle, account, depositor, is_inbound, now_s)):
            return refusal
        hop = self._find_route(entry, now_s)
        is_moving = hop is not None and not (
            isinstance(hop, PeerNeighbor) and hop.failure_count >= FAILURE_COUNT_MAX
        )
        return Receipt(CustodyStatus.FORWARDED if is_moving else CustodyStatus.CARRIED, bundle.key)

    def _apply_proof(self, proof: Bundle, now_s: float) -> None:
        """Apply the verified `proof`, and remove the stored copies of its message."""
        if proof.destination == self._address:
            self._endpoint.apply_proof(proof, now_s)
            self._own.scan_due_s = self._proven_s = now_s
        for entry in self.store.remove_proven_entries(proof, self._roster):
            self._end_upload(entry.key)
            self._links.finish_requests(key=entry.key)

    def _apply_receipt(self, receipt: Receipt, holder: int, now_s: float) -> None:
        store, status = self.store, receipt.status
        if (entry := store.find_entry(receipt.key)) is None:
            return
        is_own, is_carried = not entry.depositor, status is CustodyStatus.CARRIED
        if is_own:
            record = self._own.get_record(entry, now_s)
            entry.copy_count -= status is CustodyStatus.FULL and holder in record.unconfirmed_carriers
            record.unconfirmed_carriers.discard(holder)
            record.carriers.add(holder)
        if status is not CustodyStatus.FULL:
            # Each holder keeps an SOS until its proof, so that it can report the SOS as unconfirmed.
            is_kept = (entry.is_emergency or is_own) and not entry.is_proof
            if not (is_kept or (is_own and is_carried)):
                self._finish_handover(entry, now_s)
                return
            entry.holder, entry.status = holder, status
        if not (is_own and is_carried) or self._find_route(entry, now_s):
            self._defer_entry(entry, _WAITING_INTERVAL_S if status is CustodyStatus.WAITING else 0, now_s)
        store.save_state(entry, is_synced=is_own)

    def _defer_entry(self, entry: Entry, delay_min_s: float, now_s: float) -> None:
        delay_s = _RETRY_INTERVAL_S * _RETRY_GROWTH ** min(entry.attempt_count, 16)
        delay_s = max(min(delay_s, _RETRY_INTERVAL_MAX_S), delay_min_s)
        if entry.is_emergency:
            delay_s = min(
                _EMERGENCY_RETRY_INTERVAL_S * _RETRY_GROWTH ** min(entry.attempt_count, 8),
                _EMERGENCY_RETRY_INTERVAL_MAX_S,
            )
        entry.attempt_count, entry.due_s = entry.attempt_count + 1, self.store.get_time_s(now_s) + delay_s

    def _find_route(self, entry: Entry, now_s: float) -> PeerNeighbor | int | None:
        """Return the next hop toward the destination: a neighbor, `UPLINK_ADDRESS`, or None."""
        links, discovery = self._links, self._discovery
        neighbors = [links.get_neighbor(entry.destination, now_s)]
        if neighbors[0] and not neighbors[0].hop_count and self._radio.is_intermittent:
            neighbors = []  # The destination listens on its own cell's frequency.
        # An inbound bundle from a neighbor gets only one more hop, and so cannot loop.
        if not (entry.is_inbound and self._roster.get_role(entry.depositor) is Role.HANDHELD):
            next_hop = discovery.find_next_hop(entry.destination, now_s)
            neighbors += [next_hop] * (next_hop is not None and next_hop.address != entry.depositor)
        inward_hops = sorted(
            filter(None, neighbors), key=lambda other: other.failure_count >= FAILURE_COUNT_MAX
        )
        if entry.is_inbound:
            return inward_hops[0] if inward_hops else None
        routes: list[PeerNeighbor | int] = [
            hop for hop in inward_hops[:1] if hop.failure_count < FAILURE_COUNT_MAX
        ]
        if not discovery.is_connected:
            may_wait = not entry.is_emergency and entry.attempt_count < _PROBED_ATTEMPT_COUNT
            has_detour = _needs_detour(entry) and not (may_wait and self._has_working_upstream(now_s))
            hop_count_max = links.hop_count - (not has_detour)
            routes += [
                o for o in links.list_upstreams(now_s) if o.hop_count <= hop_count_max and o not in routes
            ]
        elif entry.depositor or self._own.get_record(entry, now_s).needs_gateway:
            routes.append(UPLINK_ADDRESS)
        # A proof takes the reverse path of its message. After an unproven handover, the next route is used.
        addresses = [route.address if isinstance(route, PeerNeighbor) else route for route in routes]
        index = (
            addresses.index(entry.holder) + bool(entry.attempt_count)
            if entry.holder and entry.holder in addresses
            else 0
        )
        return routes[index % len(routes)] if routes else None

    def _advance_transfers(self, now_s: float) -> None:
        store, links, discovery = self.store, self._links, self._discovery
        links.handle_timer(now_s)
        discovery.update_state(now_s)
        self._check_uploads(now_s)
        self._send_delayed_receipts(now_s)
        entries = store.list_current_entries(self._roster, now_s)
        entries.sort(key=lambda entry: self._rank_entry(entry, now_s))
        time_s, due_s = store.get_time_s(now_s), now_s + _IDLE_INTERVAL_S if entries else math.inf
        unrouted, hops = [], [self._find_route(entry, now_s) for entry in entries]
        for entry, hop in zip(entries, hops, strict=True):
            if not entry.is_inbound and (hop is None or entry.attempt_count > 1):
                unrouted.append(entry)
            if hop is None or entry.key in self._uploads:
                continue
            entry_due_s = max(
                store.convert_time_s(entry.due_s),
                hop.get_ready_s(now_s) if isinstance(hop, PeerNeighbor) else -math.inf,
            )
            if time_s >= entry.due_s and now_s >= entry_due_s:
                self._send_entry(entry, hop, now_s)
            due_s = min(due_s, entry_due_s)
        demand = Demand() if discovery.is_connected else self._copy_to_carriers(unrouted, now_s)
        discovery.handle_timer(demand, now_s)
        if self._uploads:
            due_s = now_s
        if demand.has_bundles:
            due_s = min(due_s, self._copy_allowed_s if self._copy_allowed_s > now_s else math.inf)
        if not discovery.is_connected and now_s < discovery.isolation_start_s < math.inf:
            self._own.scan_due_s = min(self._own.scan_due_s, discovery.isolation_start_s)
        due_s = min(due_s, discovery.timer_s)
        self.timer_s = min(due_s if due_s > now_s else now_s + _BUSY_INTERVAL_S, links.get_timer())

    def _rank_entry(self, entry: Entry, now_s: float) -> tuple[bool, bool, int, float]:
        """Return the sort key: emergencies, proofs, texts, and last positions, which expire first."""
        own_class = 0 if entry.depositor else self._own.get_record(entry, now_s).message_class
        return not entry.is_emergency, not entry.is_proof, own_class, -(entry.expiry_s // 3600)

    def _send_entry(self, entry: Entry, hop: PeerNeighbor | int, now_s: float) -> None:
        if isinstance(hop, PeerNeighbor):
            is_inward = hop.address == entry.destination or hop is self._discovery.find_next_hop(
                entry.destination, now_s
            )
            self._send_to_neighbor(entry, hop, is_inward, now_s)
        else:
            self._upload_entry(entry, now_s)

    def _upload_entry(self, entry: Entry, now_s: float) -> None:
        is_present = not entry.depositor or self._discovery.is_in_reach(entry.source, now_s)
        is_live = is_present and not entry.is_emergency
        window = _CELL_UPLOAD_WINDOW if self._radio.is_intermittent else _UPLOAD_WINDOW
        if len(self._uploads) >= window and not (entry.is_emergency or (is_live and entry.is_proof)):
            return
        if self._radio.has_side_channel and not entry.is_emergency and self._is_emergency_queued():
            return  # Both would share one longer grant, with more latency and loss.
        bundle = self.store.read_bundle(entry, now_s)
        packet = bundle and bundle._replace(is_live=is_live).create_packet(self._address, UPLINK_ADDRESS)
        if not (packet and self._radio.send_packet(packet, now_s)):
            return
        if is_live and entry.is_proof:
            self._finish_handover(entry, now_s)
        else:
            self._uploads[entry.key] = packet, math.inf
        if not is_present:
            self._discovery.record_carried_sources([entry.source], now_s)

    def _is_emergency_queued(self) -> bool:
        return any(packet.is_emergency and due_s == math.inf for packet, due_s in self._uploads.values())

    def _send_delayed_receipts(self, now_s: float) -> None:
        for key, (target, due_s) in list(self._delayed_receipts.items()):
            is_held = self.store.find_entry(key) is not None
            if is_held and now_s >= due_s:
                self._radio.send_packet(
                    Receipt(CustodyStatus.FORWARDED, key).create_packet(self._address, target), now_s
                )
            if not is_held or now_s >= due_s:
                del self._delayed_receipts[key]

    def _send_to_neighbor(self, entry: Entry, neighbor: PeerNeighbor, is_inbound: bool, now_s: float) -> bool:
        can_send = self._links.can_request(neighbor, entry.key, entry.is_emergency, now_s)
        if not (can_send and (bundle := self.store.read_bundle(entry, now_s))):
            return False
        packet = PeerPacket(
            PeerType.BUNDLE, neighbor.address, PeerFlag.IS_INBOUND * is_inbound, bundle.encode()
        )
        self._links.send_request(neighbor, packet, entry.key, entry.is_emergency, now_s)
        return True

    def _finish_handover(self, entry: Entry, now_s: float) -> None:
        self.store.remove_entry(entry)
        insert_bounded(self._handover_times_s, entry.key, now_s, HANDHELD_LIMITS.slot_count)

    def _copy_to_carriers(self, entries: list[Entry], now_s: float) -> Demand:
        """Copy one of this node's bundles in `entries`, which lack a working route, to another carrier."""
        links = self._links
        emergencies = [entry for entry in entries if entry.is_emergency]
        is_working = not emergencies and self._has_working_upstream(now_s)
        demand = Demand(
            has_bundles=bool(entries),
            has_emergency=bool(emergencies),
            has_own_emergency=any(not entry.depositor for entry in emergencies),
            needs_upstreams=not is_working
            and any(1 < e.attempt_count <= _PROBED_ATTEMPT_COUNT for e in entries),
            needs_detour=any(map(_needs_detour, entries)),
        )
        neighbors = [other for other in links.list_neighbors(now_s) if now_s >= other.get_ready_s(now_s)]
        for entry in entries:
            if entry.depositor or (links.hop_count != NO_ROUTE and not entry.is_emergency):
                continue
            record = self._own.get_record(entry, now_s)
            copy_count = COPY_COUNTS[record.message_class]
            if not self._parameters.allows_overtaking:  # Each carrier's upload costs the gateway a proof.
                copy_count = _LOW_DUTY_COPY_COUNT
            since_s = max(record.created_s, self._discovery.isolation_start_s + _NEWCOMER_DELAY_S)
            candidates = [
                other
                for other in neighbors
                if other.address in record.unconfirmed_carriers
                or (
                    other.address not in record.carriers
                    and entry.copy_count < copy_count * (1 + (other.met_s > since_s))
                )
            ]
            if entry.copy_count < copy_count and not candidates:
                demand = demand._replace(needs_carriers=True)
            if self._radio.has_side_channel and not entry.is_emergency:
                candidates = self._select_listening_carriers(candidates, record, now_s)
            if candidates and (entry.is_emergency or now_s >= self._copy_allowed_s):
                self._send_copy(entry, record, candidates, now_s)
        return demand

    def _has_working_upstream(self, now_s: float) -> bool:
        """An upstream that delivers other proofs is only slow, and probes or rerouting would add delay."""
        return self._radio.has_side_channel and now_s < self._proven_s + 2 * _RETRY_INTERVAL_S

    def _select_listening_carriers(
        self, candidates: list[PeerNeighbor], record: OwnBundle, now_s: float
    ) -> list[PeerNeighbor]:
        """Between its exchanges, a neighbor searches other frequencies. A new neighbor may soon be gone."""
        since_s = now_s - self._probe_duration_s - _LISTENING_S
        listening = [other for other in candidates if other.overheard_s > since_s]
        if not listening and now_s > max(self._copy_allowed_s, record.created_s) + _LISTENING_TIMEOUT_S:
            listening = candidates
        return sorted(listening, key=lambda other: other.met_s)[-1:]

    def _send_copy(
        self, entry: Entry, record: OwnBundle, candidates: list[PeerNeighbor], now_s: float
    ) -> None:
        """A copy counts from its first transmission, because only its receipt may be lost."""
        unconfirmed = record.unconfirmed_carriers
        carrier = max(candidates, key=lambda other: (other.address in unconfirmed, other.heard_s))
        if not self._send_to_neighbor(entry, carrier, False, now_s):
            return
        entry.copy_count += carrier.address not in unconfirmed
        unconfirmed.add(carrier.address)
        self.store.save_state(entry)
        if not entry.is_emergency:
            airtime_s = sum(
                map(self._parameters.get_airtime_s, (entry.size_bytes + _RECEIPT_BYTES, _RECEIPT_BYTES))
            )
            self._copy_allowed_s = (
                now_s + airtime_s * self._links.count_contenders(now_s) / COPY_AIRTIME_SHARE
            )

    def _check_uploads(self, now_s: float) -> None:
        """Start the timeout of each bundle that has left the radio's queue."""
        for key, (packet, timeout_s) in list(self._uploads.items()):
            if not self._discovery.is_connected:
                self._end_upload(key)
            elif timeout_s == math.inf and not self._radio.is_queued(packet):
                duration_s = _EMERGENCY_RECEIPT_TIMEOUT_S if packet.is_emergency else _RECEIPT_TIMEOUT_S
                if self._radio.is_intermittent and not packet.is_emergency:
                    duration_s = _CELL_RECEIPT_TIMEOUT_S
                if not self._parameters.allows_overtaking:
                    duration_s = _LOW_DUTY_RECEIPT_TIMEOUT_S
                self._uploads[key] = packet, now_s + duration_s
            elif now_s >= timeout_s:
                self._end_upload(key)
                if (entry := self.store.find_entry(key)) and not entry.is_emergency:
                    self._defer_entry(entry, 0, now_s - _RETRY_INTERVAL_S)
                    self.store.save_state(entry)

    def _end_upload(self, key: bytes) -> None:
        if upload := self._uploads.pop(key, None):
            self._radio.cancel_packet(upload[0])


def _needs_detour(entry: Entry) -> bool:
    """Only the source may use a route of equal length, as teammates usually share a congested upstream."""
    return not entry.depositor and entry.attempt_count >= _DETOUR_ATTEMPT_COUNT


def _is_request(packet: PeerPacket) -> bool:
    return packet.peer_type not in (PeerType.OFFER, PeerType.RECEIPT)
