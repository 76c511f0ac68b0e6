"""Collects what either driver observes, writes the trace and feeds the promise checker."""

import json
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import asdict
from functools import partial
from typing import Any, NamedTuple, TextIO

from ridgemesh.backbone.packet import BackbonePacket
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.stored_proof import ProofFields, StoredProof, parse_proof_fields
from ridgemesh.messaging.model import EventKind, InboxMessage, MessageEvent, Notice
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.radio.wire.frame import measure_frame
from ridgemesh.testbed.checker.boundary import BoundaryChecker
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.messages import Mailboxes, MessageChecker, get_shown_id, is_same_content
from ridgemesh.testbed.checker.state import StateChecker
from ridgemesh.testbed.checker.unscripted import UnscriptedMessageChecker
from ridgemesh.testbed.report.airtime import RadioTimeCounter
from ridgemesh.testbed.report.critical_path import MessagePath, PathFinder
from ridgemesh.testbed.report.sightings import SightingLog
from ridgemesh.testbed.scenario.district import ScenarioDistrict
from ridgemesh.testbed.scenario.model import CalloutEvent, Scenario, SendEvent
from ridgemesh.testbed.scenario.schema import Disk, FaultType
from ridgemesh.testbed.sim.medium import RadioLink
from ridgemesh.testbed.sim.scheduler import SIMULATED_UTC_ORIGIN_S, Scheduler


class RouteSample(NamedTuple):
    """The route in one status of a relay or gateway."""

    at_s: float
    name: str
    parent: str | None
    has_uplink: bool


class Recorder:
    """The record of one run. A real-time driver sets `utc_origin_s` to the UTC of scenario time 0.

    Events of a message may be recorded before its submission; they take effect when that is recorded.
    """

    def __init__(
        self, scenario: Scenario, district: ScenarioDistrict, scheduler: Scheduler, trace_file: TextIO | None
    ) -> None:
        self.utc_origin_s = SIMULATED_UTC_ORIGIN_S
        self._context = CheckContext(scenario, district, scheduler, self.record_violation)
        self.messages = MessageChecker(self._context)
        self.unscripted: UnscriptedMessageChecker | None = None
        self._sightings = SightingLog(scenario, district.short_addresses)
        self.boundary = BoundaryChecker(
            self._context, self._sightings.record_uplink_arrival if scenario.has_breakdown else None
        )
        routers = scenario.get_names(*ROUTER_ROLES)
        self.airtime = RadioTimeCounter(scenario, {name: district.short_addresses[name] for name in routers})
        self.skipped_events: list[SendEvent] = []
        self.violation_times_s: dict[tuple[str, str, str], float] = {}  # By promise, node and detail.
        self.class_airtimes_s: dict[str, float] = defaultdict(float, payload=0, proof=0, header=0, control=0)
        self.node_airtimes_s: dict[str, float] = defaultdict(float)
        self.node_control_airtimes_s: dict[str, float] = defaultdict(float)
        self.backbone_counts: Counter[str] = Counter(received=0, dropped=0, admitted=0)
        self.state = StateChecker(self._context)
        self.watchdog_reset_count = 0
        self.route_samples: list[RouteSample] = []  # Of the measured phase.
        self._scenario = scenario
        self._scheduler = scheduler
        self._trace_file = trace_file
        self._early_events: defaultdict[bytes, list[Callable[[], None]]] = defaultdict(list)
        self._unmatched_shown: dict[bytes, tuple[str, str | dict[str, float]]] = {}
        self._backbone_counts_since_boot: dict[str, dict[str, int]] = {}

    def allow_unscripted_messages(self) -> UnscriptedMessageChecker:
        """Check messages that no event submitted against their sender's outbox instead of rejecting them."""
        self.unscripted = self.unscripted or UnscriptedMessageChecker(self._context)
        return self.unscripted

    def record_submission(self, event: SendEvent, message_id: bytes, notice_id: bytes | None = None) -> None:
        """Record an accepted message. Only an SOS has a `notice_id`."""
        record = self.messages.record_submission(event, message_id, notice_id)
        self._write_trace(event.sender, "submitted", index=event.index, message_id=message_id)
        self._unmatched_shown.pop(record.shown_id, None)
        for key in record.shown_id, message_id:
            for record_event in self._early_events.pop(key, ()):
                record_event()

    def record_callout(self, event: CalloutEvent, message_ids: dict[bytes, bytes]) -> None:
        """Record each member's copy as a message. `message_ids` is keyed by the recipient's address."""
        for copy in event.list_copies(self._scenario.roles):
            if message_id := message_ids.get(self._context.district.identities[copy.recipient].address):
                self.record_submission(copy, message_id)
            else:
                self.record_violation("P2", event.sender, f"call-out {event.index} omits {copy.recipient}")

    def record_skip(self, event: SendEvent | CalloutEvent, reason: str) -> None:
        self.skipped_events += (
            [event] if isinstance(event, SendEvent) else event.list_copies(self._scenario.roles)
        )
        self._write_trace(event.sender, "skipped", index=event.index, reason=reason)

    def start_real_time(self, utc_s: float) -> None:
        """Note that scenario time 0 is the Unix time `utc_s` on the nodes' real clocks."""
        self.utc_origin_s = utc_s

    def record_message_event(self, name: str, event: MessageEvent) -> None:
        message = event.message
        if self.unscripted:
            self.unscripted.record_event(name, event)
        if isinstance(message, InboxMessage):
            value = message.content.text if isinstance(message.content, Notice) else message.content
            content = value if isinstance(value, str) else asdict(value)
            author = message.author or message.sender
            self.record_shown(
                name, get_shown_id(message), author, content, message.created_at_s, message.is_shared
            )
        elif event.kind is EventKind.FAILED:
            self.record_failure(name, message.message_id)
        else:
            proof = message.proof or StoredProof(b"", b"", b"")
            self.record_delivery(name, message.message_id, proof.format_fields())

    def record_shown(
        self,
        name: str,
        shown_id: bytes,
        sender_address: bytes,
        content: str | dict[str, float],
        created_at_utc_s: float,
        is_shared: bool,
    ) -> None:
        """`shown_id` is from `get_shown_id`. With `is_shared`, it was shown as to or from `command`."""
        record = self.messages.records_by_shown_id.get(shown_id)
        if record is None:
            self._unmatched_shown[shown_id] = name, content
            self._defer_event(
                self.record_shown, name, shown_id, sender_address, content, created_at_utc_s, is_shared
            )
            return
        fields = {"text" if isinstance(content, str) else "location": content}
        self._write_trace(name, "shown", index=record.event.index, **fields)
        self.messages.record_shown(
            record, name, sender_address, content, created_at_utc_s - self.utc_origin_s, is_shared
        )

    def record_delivery(self, name: str, message_id: bytes, proof_fields: ProofFields) -> None:
        record = self.messages.records.get(message_id)
        if record is None:
            self._defer_event(self.record_delivery, name, message_id, proof_fields)
            return
        proof = parse_proof_fields(proof_fields)
        if name == record.event.sender:
            self._write_trace(name, "delivered", index=record.event.index, **proof.format_fields())
        self.messages.record_delivery(record, name, proof)

    def record_failure(self, name: str, message_id: bytes) -> None:
        record = self.messages.records.get(message_id)
        if record is None:
            self._defer_event(self.record_failure, name, message_id)
            return
        if name == record.event.sender:
            self._write_trace(name, "failed", index=record.event.index)
        self.messages.record_failure(record, name)

    def record_transmission(self, name: str, frame: bytes) -> None:
        airtimes_s = self._classify_airtime(frame)
        control_s = round(airtimes_s.get("control", 0), 6)
        self._write_trace(
            name, "transmitted", frame=frame, frequency=self._context.frequencies[name], control_s=control_s
        )
        self.boundary.record_transmission(name, frame)
        if self._scenario.is_measured(self._scheduler.now_s):
            self.node_airtimes_s[name] += self._scenario.radio.get_airtime_s(len(frame))
            self.node_control_airtimes_s[name] += airtimes_s.get("control", 0)
            for byte_class, airtime_s in airtimes_s.items():
                self.class_airtimes_s[byte_class] += airtime_s

    def record_outcomes(
        self, name: str, frame: bytes, start_s: float, end_s: float, outcomes: dict[str, str]
    ) -> None:
        self.airtime.record_frame(name, frame, start_s, end_s, outcomes)
        if self._scenario.has_breakdown:
            self._sightings.record_frame(name, frame, start_s, end_s, outcomes)

    def record_tuning(self, name: str, frequency: int) -> None:
        self._context.frequencies[name] = frequency
        self._write_trace(name, "tuned", frequency=frequency)

    def record_signal_reports(
        self, name: str, frame: bytes, start_s: float, margins_db: dict[str, float]
    ) -> None:
        """Record the end of a frame of node `name`. `margins_db` has the nodes that decoded it."""
        self._write_trace(name, "received", start_s=round(start_s, 6), margins_db=margins_db)

    def record_status(self, name: str, status: dict[str, Any]) -> None:
        """Take a relay's or gateway's counters and check P3."""
        self.state.record_state(name, status["state"])
        if self._scenario.is_measured(now_s := self._scheduler.now_s) and (radio := status.get("radio")):
            parent = self._sightings.names.get(radio["path"][0]) if radio["path"] else None
            self.route_samples.append(RouteSample(now_s, name, parent, radio["has_uplink"]))
        if "backbone" in status:
            self.boundary.record_status(name, status)
            counts = {key: status["backbone"][key] for key in self.backbone_counts}
            self.backbone_counts.update(counts)
            self.backbone_counts.subtract(self._backbone_counts_since_boot.get(name, {}))
            self._backbone_counts_since_boot[name] = counts

    def record_fault(self, name: str, fault_type: FaultType, is_active: bool) -> None:
        self._context.record_fault(name, fault_type, is_active)
        self._write_trace(name, "fault_started" if is_active else "fault_ended", type=fault_type)
        if fault_type == "crash" and not is_active:
            self._backbone_counts_since_boot.pop(name, None)

    def record_replayed_announce(self, announce: BackbonePacket) -> None:
        self.boundary.record_replayed_announce(announce)

    def record_hub_outage(self, name: str, duration_s: float) -> None:
        self._context.record_hub_outage(name, duration_s)
        self._write_trace(name, "hub_unresponsive", duration_s=round(duration_s, 3))

    def record_disk_loss(self, name: str, disk: Disk) -> None:
        self._context.record_disk_loss(name)
        self._write_trace(name, "disk_replaced", disk=disk)

    def record_link_change(self, name: str, links: list[RadioLink]) -> None:
        self._context.record_link_change(name, links)
        self._write_trace(name, "links_replaced")

    def record_watchdog_reset(self, name: str) -> None:
        self.watchdog_reset_count += 1
        self.record_violation("watchdog", name, "stalled and was reset by its watchdog")

    def record_violation(self, promise: str, name: str, detail: str) -> None:
        """Record a broken promise, unless the same violation is already recorded."""
        if (promise, name, detail) not in self.violation_times_s:
            self.violation_times_s[promise, name, detail] = self._scheduler.now_s
            self._write_trace(name, "violation", promise=promise, detail=detail)

    def record_mailboxes(self, name: str, mailboxes: Mailboxes) -> None:
        """Audit the disk of an endpoint at the end of the run."""
        self.messages.audit_mailboxes(name, mailboxes)

    def find_paths(self) -> list[MessagePath]:
        """Return the critical path of each measured message. This requires the scenario's `has_breakdown`."""
        return PathFinder(self._context, self._sightings).find_paths(self.messages.records.values())

    def check_deadlines(self) -> None:
        self.messages.check_deadlines()
        self.boundary.check_deadlines()
        if self.unscripted:
            for message_id in self.unscripted.check_messages(set(self.messages.records)):
                self._unmatched_shown.pop(message_id, None)
        for message_id, (name, content) in self._unmatched_shown.items():
            # A sender that loses power between its commit and its answer sends a message counted as skipped.
            if not any(
                self.messages.may_show(e, name) and is_same_content(e.content, content)
                for e in self.skipped_events
            ):
                self.record_violation(
                    "P1", name, f"showed message {message_id.hex()}, which nobody submitted"
                )

    def _classify_airtime(self, frame: bytes) -> dict[str, float]:
        """Return the frame's airtime by class. A frame without payload or proof is wholly control."""
        radio = self._scenario.radio
        try:
            sizes = measure_frame(frame)
        except MalformedPacketError:
            sizes = {}
        if not (sizes.get("payload") or sizes.get("proof")):
            return {"control": radio.get_airtime_s(len(frame))}
        airtimes_s = {name: 8 * size_bytes / radio.bitrate_bps for name, size_bytes in sizes.items()}
        return airtimes_s | {"header": radio.get_airtime_s(sizes.get("header", 0))}

    def _defer_event(self, method: Callable[..., None], name: str, message_id: bytes, *args: object) -> None:
        self._early_events[message_id].append(partial(method, name, message_id, *args))

    def _write_trace(self, name: str, event: str, **fields: object) -> None:
        if self._trace_file:
            line = {"at_s": round(self._scheduler.now_s, 6), "node": name, "event": event, **fields}
            self._trace_file.write(json.dumps(line, separators=(",", ":"), default=bytes.hex) + "\n")
