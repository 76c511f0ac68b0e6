"""Distributes the statement and keys over one radio hop: nodes advertise a version, and request a newer one.

The frames need no current key, mesh time or route, so a node can rejoin after any absence.
"""

import hmac
import math
from collections.abc import Callable

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.context import NodeContext
from ridgemesh.node.updates.key_preview import KeyPreviewer
from ridgemesh.node.updates.key_schedule import KEY_SWITCH_AGE_S
from ridgemesh.node.updates.messages import (
    GRANT_TYPES,
    PUBLIC_TYPES,
    REQUEST_TYPES,
    KeyPhase,
    UpdateMessage,
    UpdateType,
    compute_payload_bytes_max,
    parse_key_phase,
    parse_message,
)
from ridgemesh.node.updates.updater import MembershipUpdater
from ridgemesh.radio.clock import compute_time_scale
from ridgemesh.radio.wire.frame import (
    TAG_BYTES,
    Frame,
    StandaloneType,
    encode_standalone_frame,
)

_NO_ADDRESS = 0
_ADDRESS_BYTES = 2
_ADVERTISEMENT_INTERVAL_MIN_S = 8.0
_ADVERTISEMENT_INTERVAL_MAX_S = 300.0  # An idle handheld with an obsolete key waits for an advertisement.
_TRANSITION_INTERVAL_S = 120.0  # The longest interval while the old key is still in use.
_BOOT_INTERVAL_S = 30.0  # A handheld that starts during a transition sends with a key that others may lack.
_ROUTER_SILENCE_MAX_S = 1200.0  # A handheld advertises once no router has done so for half to all of this.
_TRIGGER_INTERVAL_S = 15.0  # Between advertisements that other nodes' frames cause.
_RESPONSE_AIRTIME_SHARE = 0.3
_CHUNK_DUTY_CYCLE_SHARE = 0.4  # Requests, advertisements, beacons and messages need the rest.
_BOOT_CHUNK_SHARE = 0.2  # After a start, beacons and attachments need the credit first.
_CHUNK_BURST_S = 180.0  # The time in which the duty cycle's credit fills.
_ROUTER_WINDOW_S = 3.0
_HANDHELD_WINDOW_MIN_S = 10.0
_EXPEDITED_WINDOW_S = 45.0  # A cell of 20 handhelds needs this long for its key grants.
_EMERGENCY_URGENCY_S = 120.0  # Outlasts the interval between two rejected attempts of an emergency.
_ROUTER_PRIORITY_S = 12.0  # An advertisement and the exchange that it causes.
_WINDOW_PER_MEMBER_S = 1.5
_WINDOW_MAX_S = KEY_SWITCH_AGE_S / 2
_RETRY_WINDOW_SHARE = 0.15
_BACKOFF_EXPONENT_MAX = 3
_RESPONSE_TIMEOUT_S = 6.0
_FAILURE_PENALTY_DB = 3.0
_REQUESTS_PER_SERVER = 6
_ALERT_DELAY_MIN_S = 5.0
_ALERT_DELAY_MAX_S = 15.0
_HANDHELD_ALERT_DELAY_MAX_S = 30.0  # Alerts get no acknowledgement, and handhelds rarely hear each other.
_ALERT_GAP_S = 45.0  # With the delay, it limits frames of alerts to 1.5% of a node's time.
_ALERT_TAG_BYTES = 4
_HOP_DELAY_MAX_S = 3.0
_BACKOFF_UNIT_S = 2.0
_BACKOFF_MAX_S = 60.0  # A revocation must spread during an overload too.


def _append_alert_tag(district_key: bytes, entries: bytes) -> bytes:
    """Alerts are not signed, so unlike other messages they need a key that revoked members lack."""
    return entries + hmac.digest(district_key, b"ridgemesh reports 1" + entries, "sha256")[:_ALERT_TAG_BYTES]


class RadioDistributor:
    """Implements `UpdateDistributor` in a fixed number of scalars. It is silent until an update or alert."""

    def __init__(
        self,
        context: NodeContext,
        updater: MembershipUpdater,
        get_congestion_level: Callable[[], float],
        list_cell_members: Callable[[], list[int]],
        now_s: float,
    ) -> None:
        self.due_s = math.inf
        self._get_congestion_level = get_congestion_level
        self._updater = updater
        self._previewer = KeyPreviewer(updater, list_cell_members, self._draw_delay_s)
        self._membership = updater.membership
        self._random = context.random
        self._parameters = context.radio_parameters
        self._time_scale = compute_time_scale(context.radio_parameters)
        self._is_handheld = context.role is Role.HANDHELD
        self._advertised_version, self._advertised_phase = (1, 0), updater.phase
        self._advertisement_interval_s = _ADVERTISEMENT_INTERVAL_MAX_S
        self._advertisement_due_s = self._request_due_s = self._response_due_s = math.inf
        self._idle_due_s = math.inf  # A handheld's next advertisement, unless a neighbor needs one sooner.
        self._router_expiry_s = -math.inf  # Until then, a router that is ahead counts as in range.
        self._alerts_due_s = math.inf
        self._trigger_allowed_s = self._response_allowed_s = self._alerts_allowed_s = now_s
        self._newest_version = self._advertised_version
        self._router_priority_end_s = -math.inf
        self._server = _NO_ADDRESS
        self._server_margin_db, self._server_epoch = 0.0, 0
        self._is_request_urgent = False  # This node and a neighbor may refuse each other's frames.
        self._urgent_until_s = -math.inf  # Until then, every request is urgent.
        self._request_count = 0  # Since the last useful response.
        self._pending_requests: dict[bool, tuple[int, UpdateMessage]] = {}  # By whether it needs a chunk.
        self._chunk_allowed_s = now_s  # The duty cycle starts without credit.
        self._credit_full_s = now_s + 2 * _CHUNK_BURST_S
        if not self._is_handheld:
            self.handle_membership_change(now_s)
        elif updater.version != self._advertised_version:  # No other node may have this version yet.
            self._advertised_version = updater.version
            interval_s = _BOOT_INTERVAL_S if self._membership.key_ages else _ADVERTISEMENT_INTERVAL_MAX_S
            self._restart_advertisements(interval_s, now_s)

    def take_frame(self, now_s: float) -> bytes | None:
        message: UpdateMessage | None
        if self._response_due_s <= now_s:
            target, message = self._take_response(now_s)
        elif self._request_due_s <= now_s:
            target, message = self._server, self._take_request(now_s)
        elif self._previewer.due_s <= now_s < self._advertisement_due_s:
            target, message = _NO_ADDRESS, self._previewer.take_message(now_s)
        elif self._alerts_due_s <= now_s:
            target, message = _NO_ADDRESS, self._take_alerts(now_s)
        else:
            target, message = _NO_ADDRESS, self._take_advertisement(now_s)
        self._update_due_time()
        return message and self._encode_frame(target, message)

    def receive_frame(self, frame: Frame, data: bytes, margin_db: float | None, now_s: float) -> bool:
        updater, body = self._updater, frame.update or b""
        if not hmac.compare_digest(data, self._append_tag(data[:-TAG_BYTES])):
            return False
        try:
            message = parse_message(body[_ADDRESS_BYTES:])
        except MalformedPacketError:
            return False
        is_addressed = int.from_bytes(body[:_ADDRESS_BYTES]) == self._membership.short_address
        message = self._observe_message(frame.sender, message, is_addressed, now_s)
        if message.message_type == UpdateType.ALERTS:
            self._receive_alerts(frame.sender, message.payload, now_s)
        elif message.message_type == UpdateType.CONFLICT:
            updater.receive_conflict(frame.sender, message, now_s)
            if is_addressed:
                self._server, self._request_due_s, self._request_count = _NO_ADDRESS, math.inf, 0
        elif updater.is_forked(message):
            self._receive_forked_message(frame.sender, message, is_addressed, now_s)
        elif self._is_behind(message) or (is_addressed and message.message_type in GRANT_TYPES):
            # One node can have the newer roster, and the other the newer key.
            if is_addressed and message.message_type in REQUEST_TYPES:
                self._schedule_response(frame.sender, message, now_s)
            self._receive_newer_message(frame.sender, message, is_addressed, margin_db or 0.0, now_s)
        elif message.message_type == UpdateType.ADVERTISEMENT and updater.is_ahead(message):
            self.handle_stale_neighbor(frame.sender, now_s)
        elif message.message_type in REQUEST_TYPES and is_addressed:
            self._schedule_response(frame.sender, message, now_s)
        elif message.version == updater.version:
            self._receive_equal_message(frame.sender, message, now_s)
        if self._is_handheld:
            self._yield_to_routers(frame.sender, int.from_bytes(body[:_ADDRESS_BYTES]), message, now_s)
        self._update_due_time()
        return is_addressed

    def _observe_message(
        self, sender: int, message: UpdateMessage, is_addressed: bool, now_s: float
    ) -> UpdateMessage:
        """A hook that returns `message`, or the part of it that remains to be handled."""
        return message

    def _receive_response(self, sender: int, message: UpdateMessage, now_s: float) -> bool:
        return self._updater.receive_response(sender, message, now_s)

    def _is_behind(self, message: UpdateMessage) -> bool:
        return self._updater.is_behind(message)

    def _receive_equal_message(self, sender: int, message: UpdateMessage, now_s: float) -> None:
        if sender == self._server and message.message_type == UpdateType.ADVERTISEMENT:
            self._stop_requests()  # This node's own timer has reached the server's phase.
        if self._is_handheld and self._idle_due_s < math.inf:  # Another node in range serves this version.
            self._advertisement_due_s = self._idle_due_s
            if self._is_router(sender):
                self._advertisement_interval_s = _ADVERTISEMENT_INTERVAL_MAX_S
                self._restart_advertisements(_ROUTER_SILENCE_MAX_S, now_s)

    def _stop_requests(self) -> None:
        self._server, self._request_due_s, self._is_request_urgent = _NO_ADDRESS, math.inf, False

    def _has_common_keys(self, phase: KeyPhase) -> bool:
        """Return whether this node and a neighbor in `phase` surely accept each other's frames."""
        membership = self._membership
        return (
            phase.send_epoch in membership.list_accepted_epochs()
            and phase.base_epoch <= membership.send_epoch <= phase.send_epoch
        )

    def _yield_to_routers(self, sender: int, target: int, message: UpdateMessage, now_s: float) -> None:
        """Delay expedited requests while relays fetch a version for their subtrees, or send previews."""
        roles = map(self._membership.roster.get_role, (sender, target))
        is_preview = message.message_type == UpdateType.KEY_PREVIEW
        if (
            is_preview
            or message.version > self._newest_version
            or all(role in ROUTER_ROLES for role in roles)
        ):
            self._newest_version = max(self._newest_version, message.version)
            self._router_priority_end_s = now_s + _ROUTER_PRIORITY_S * self._time_scale
        if now_s < self._updater.expedited_until_s and self._request_due_s < self._router_priority_end_s:
            self._request_due_s = self._router_priority_end_s + self._draw_delay_s(0, _EXPEDITED_WINDOW_S)

    def handle_stale_neighbor(self, sender: int, now_s: float) -> None:
        if self._membership.roster.get_role(sender):
            # Any handheld in range could answer, and the first one silences the others.
            self._advertise_within((10, 60) if self._is_handheld else (0, _ROUTER_WINDOW_S), now_s)

    def schedule_advertisement(self, now_s: float) -> None:
        self._advertise_within((_ROUTER_WINDOW_S, _HANDHELD_WINDOW_MIN_S), now_s)

    def _advertise_within(self, delays_s: tuple[float, float], now_s: float) -> None:
        if self._membership.roster.number > 1 and not self._membership.is_revoked:
            due_s = max(now_s + self._draw_delay_s(*delays_s), self._trigger_allowed_s)
            self._advertisement_due_s = min(self._advertisement_due_s, due_s)
            self._update_due_time()

    def handle_unknown_member(self, now_s: float) -> None:
        """Fetch an advertised roster at once, because a message or a proof may need it."""
        if self._request_due_s < math.inf and not self._is_request_urgent:
            self._is_request_urgent = True
            due_s = now_s + self._draw_delay_s(0, _HANDHELD_WINDOW_MIN_S) + self._draw_request_backoff_s()
            self._request_due_s = min(self._request_due_s, due_s)
            self._update_due_time()

    def handle_rejected_emergency(self, now_s: float) -> None:
        """Fetch a newer command key at once, or as soon as a neighbor has it."""
        self._urgent_until_s = now_s + _EMERGENCY_URGENCY_S * self._time_scale
        self.handle_unknown_member(now_s)

    def handle_missing_coordinator(self, now_s: float) -> None:
        """Fetch a newer roster at once, if a neighbor has one, because an emergency has no recipient."""
        if self._newest_version[0] > self._membership.roster.number:
            self.handle_unknown_member(now_s)

    def handle_broadcast(self, now_s: float) -> None:
        self._previewer.handle_broadcast(now_s)
        self._update_due_time()

    def handle_own_address_frame(self, now_s: float) -> None:
        """Handle a fresh, authenticated frame that has this node's address but came from another radio."""
        self._updater.alerts.record_duplicate_device(now_s)

    def _schedule_response(self, requester: int, request: UpdateMessage, earliest_s: float) -> None:
        """A relay's request replaces a handheld's, because a whole subtree waits for the answer."""
        is_for_chunk = (
            request.message_type == UpdateType.REQUEST and request.version[0] < self._membership.roster.number
        )
        pending = self._pending_requests.get(is_for_chunk)
        if not pending or (self._is_router(requester) and not self._is_router(pending[0])):
            self._pending_requests[is_for_chunk] = requester, request
            self._update_response_due_time(earliest_s)

    def _is_router(self, short_address: int) -> bool:
        return self._membership.roster.get_role(short_address) in ROUTER_ROLES

    def _take_response(self, now_s: float) -> tuple[int, UpdateMessage | None]:
        """A key goes before a chunk, which can also wait for the duty cycle."""
        is_for_chunk = min(self._pending_requests)
        target, request = self._pending_requests.pop(is_for_chunk)
        payload_bytes = compute_payload_bytes_max(self._parameters)
        if message := self._updater.create_response(target, request, payload_bytes, now_s):
            airtime_s = self._parameters.get_airtime_s(len(self._encode_frame(target, message)))
            self._response_allowed_s = now_s + airtime_s / _RESPONSE_AIRTIME_SHARE
            if is_for_chunk:
                duty_cycle = self._parameters.duty_cycle_percent / 100
                is_credit_low = duty_cycle < 1 and now_s < self._credit_full_s
                share = duty_cycle * (_BOOT_CHUNK_SHARE if is_credit_low else _CHUNK_DUTY_CYCLE_SHARE)
                self._chunk_allowed_s = max(self._chunk_allowed_s, now_s - _CHUNK_BURST_S) + airtime_s / share
        self._update_response_due_time(now_s)
        return target, message

    def _update_response_due_time(self, earliest_s: float) -> None:
        times_s = (
            self._chunk_allowed_s if is_for_chunk else earliest_s for is_for_chunk in self._pending_requests
        )
        self._response_due_s = max(earliest_s, self._response_allowed_s, min(times_s, default=math.inf))

    def _receive_forked_message(
        self, sender: int, message: UpdateMessage, is_addressed: bool, now_s: float
    ) -> None:
        self._updater.handle_forked_peer(sender, now_s)
        if is_addressed:
            self._schedule_response(sender, message, now_s)
        elif message.message_type == UpdateType.ADVERTISEMENT and message.version < self._updater.version:
            self.handle_stale_neighbor(sender, now_s)

    def _receive_alerts(self, sender: int, payload: bytes, now_s: float) -> None:
        entries = payload[:-_ALERT_TAG_BYTES]
        if self._membership.roster.get_role(sender) and any(
            hmac.compare_digest(payload, _append_alert_tag(key, entries))
            for key in self._updater.list_district_keys()
        ):
            delay_s = _HOP_DELAY_MAX_S * self._time_scale
            self._updater.alerts.receive_entries(entries, delay_s, now_s, is_from_radio=True)

    def schedule_alerts(self, now_s: float) -> None:
        if self._alerts_due_s == math.inf and self._updater.alerts.has_radio_entries():
            delay_max_s = _HANDHELD_ALERT_DELAY_MAX_S if self._is_handheld else _ALERT_DELAY_MAX_S
            delay_s = self._draw_delay_s(_ALERT_DELAY_MIN_S, delay_max_s)
            self._alerts_due_s = max(now_s, self._alerts_allowed_s) + delay_s + self._draw_backoff_s()
            self._update_due_time()

    def _take_alerts(self, now_s: float) -> UpdateMessage | None:
        updater = self._updater
        entries = updater.alerts.take_radio_entries(now_s)
        self._alerts_due_s, self._alerts_allowed_s = math.inf, now_s + _ALERT_GAP_S * self._time_scale
        self.schedule_alerts(now_s)
        payload = _append_alert_tag(updater.list_district_keys()[0], entries)
        return updater.create_message(UpdateType.ALERTS, payload) if entries else None

    def _receive_newer_message(
        self, sender: int, message: UpdateMessage, is_addressed: bool, margin_db: float, now_s: float
    ) -> None:
        updater = self._updater
        if self._is_router(sender):
            self._router_expiry_s = now_s + _ADVERTISEMENT_INTERVAL_MAX_S * self._time_scale
        self._select_server(sender, message.version[1], margin_db)
        # Every node in range uses a chunk, whichever of them asked for it.
        is_usable = is_addressed or message.message_type in PUBLIC_TYPES
        is_useful = is_usable and self._receive_response(sender, message, now_s)
        # A long run of other nodes' chunks must not postpone a handheld's request for the key.
        is_key_awaited = self._is_handheld and message.version[1] > self._membership.key_epoch
        if is_useful and (is_addressed or not is_key_awaited):
            self._request_count, self._request_due_s = 0, math.inf
        if message.message_type == UpdateType.KEY_PREVIEW and updater.receive_preview(sender, message, now_s):
            self._request_count, self._request_due_s = 0, math.inf
        if not self._is_behind(message):
            self._stop_requests()
            return
        is_advertisement = message.message_type == UpdateType.ADVERTISEMENT
        # Requests are spread for the sake of a router's cell, which this handheld may have left.
        is_without_router = self._is_handheld and now_s >= self._router_expiry_s
        is_unlisted = not self._membership.roster.has_record(sender)
        if (
            is_advertisement
            and not self._is_request_urgent
            and (
                is_without_router
                or is_unlisted
                or not self._has_common_keys(parse_key_phase(message.payload))
            )
        ):
            self._is_request_urgent, self._request_due_s = True, math.inf
        if self._request_due_s == math.inf:
            window_s = _ROUTER_WINDOW_S if is_addressed else self._compute_window_s(now_s)
            self._request_due_s = now_s + self._draw_delay_s(0, window_s) + self._draw_request_backoff_s()
        if now_s < self._urgent_until_s:
            self.handle_unknown_member(now_s)

    def _select_server(self, sender: int, epoch: int, margin_db: float) -> None:
        """A key that this node lacks outranks the signal, unless the node that has it does not answer."""
        own_epoch = self._updater.version[1]
        epoch_gain = max(epoch, own_epoch) - max(self._server_epoch, own_epoch)
        is_silent = self._request_count >= _REQUESTS_PER_SERVER // 2
        is_stronger = margin_db > self._server_margin_db and (epoch_gain == 0 or is_silent)
        if not self._server or epoch_gain > 0 or is_stronger:
            self._server, self._server_margin_db, self._server_epoch = sender, margin_db, epoch

    def _take_request(self, now_s: float) -> UpdateMessage:
        self._request_count += 1
        self._server_margin_db -= _FAILURE_PENALTY_DB  # Its response restores the margin.
        delay_s = self._draw_delay_s(_RESPONSE_TIMEOUT_S, _RESPONSE_TIMEOUT_S + self._compute_window_s(now_s))
        self._request_due_s = now_s + delay_s + self._draw_request_backoff_s()
        if self._request_count % _REQUESTS_PER_SERVER == 0:
            self._server, self._request_due_s = _NO_ADDRESS, math.inf
        return self._updater.create_request(is_resumed=True)

    def _take_advertisement(self, now_s: float) -> UpdateMessage | None:
        if self._is_handheld and self._membership.is_revoked:
            self._advertisement_due_s = self._idle_due_s = math.inf
            return None
        if self._is_handheld and self._server and now_s < self._router_expiry_s:  # A router is ahead of it.
            self._restart_advertisements(_ROUTER_SILENCE_MAX_S, now_s)
            return None
        interval_s = min(2 * self._advertisement_interval_s, _ADVERTISEMENT_INTERVAL_MAX_S)
        self._advertisement_interval_s = interval_s
        if self._updater.phase.scheduled_send_epoch < self._membership.key_epoch:
            interval_s = min(interval_s, _TRANSITION_INTERVAL_S)
        backoff_s = self._draw_backoff_s()
        self._advertisement_due_s = now_s + self._draw_delay_s(interval_s / 2, interval_s) + backoff_s
        if self._is_handheld:
            self._advertisement_due_s = self._idle_due_s = max(self._advertisement_due_s, self._idle_due_s)
        self._trigger_allowed_s = now_s + _TRIGGER_INTERVAL_S * self._time_scale + backoff_s
        return self._updater.create_advertisement()

    def handle_membership_change(self, now_s: float) -> None:
        self._previewer.schedule_previews(now_s)
        self._update_due_time()
        if now_s < self._updater.expedited_until_s and self._request_due_s < math.inf:
            start_s = max(now_s, self._router_priority_end_s)
            due_s = start_s + self._draw_delay_s(0, _EXPEDITED_WINDOW_S) + self._draw_request_backoff_s()
            self._request_due_s = min(self._request_due_s, due_s)
            self._update_due_time()
        updater = self._updater
        is_new = updater.version != self._advertised_version
        if not self._is_handheld:
            is_new |= updater.phase != self._advertised_phase
        self._advertised_version, self._advertised_phase = updater.version, updater.phase
        if not is_new:
            return
        # A handheld advertises at once only an update that was published on it.
        if not (self._is_handheld and self._server):
            self._advertisement_interval_s = _ADVERTISEMENT_INTERVAL_MIN_S
            self._restart_advertisements(_ADVERTISEMENT_INTERVAL_MIN_S, now_s)
        elif now_s >= self._router_expiry_s:
            self._restart_advertisements(_ADVERTISEMENT_INTERVAL_MAX_S, now_s)
        else:
            self._restart_advertisements(_ROUTER_SILENCE_MAX_S, now_s)

    def _restart_advertisements(self, interval_s: float, now_s: float) -> None:
        self._advertisement_due_s = self._idle_due_s = now_s + self._draw_delay_s(interval_s / 2, interval_s)
        self._update_due_time()

    def _compute_window_s(self, now_s: float) -> float:
        if self._is_handheld and not self._is_request_urgent:
            # It can still exchange messages, and every other handheld has the same request to make.
            member_count = self._membership.roster.estimate_member_count()
            window_s = min(member_count * _WINDOW_PER_MEMBER_S, _WINDOW_MAX_S)
            window_s = _HANDHELD_WINDOW_MIN_S + window_s * (_RETRY_WINDOW_SHARE if self._request_count else 1)
            return min(window_s, _EXPEDITED_WINDOW_S) if now_s < self._updater.expedited_until_s else window_s
        window_s = _HANDHELD_WINDOW_MIN_S if self._is_handheld else _ROUTER_WINDOW_S
        return window_s * (1 << min(self._request_count, _BACKOFF_EXPONENT_MAX))

    def _draw_delay_s(self, minimum_s: float, maximum_s: float) -> float:
        return self._random.uniform(minimum_s, maximum_s) * self._time_scale

    def _draw_backoff_s(self) -> float:
        """Responses have none, because they follow their requests and a late one would be requested again."""
        window_s = min((math.exp2(self._get_congestion_level()) - 1) * _BACKOFF_UNIT_S, _BACKOFF_MAX_S)
        return self._draw_delay_s(0, window_s) if window_s else 0.0

    def _draw_request_backoff_s(self) -> float:
        """A relay's request has none, because its whole subtree waits for the answer."""
        return self._draw_backoff_s() if self._is_handheld else 0.0

    def _update_due_time(self) -> None:
        self.due_s = min(
            self._advertisement_due_s,
            self._request_due_s,
            self._response_due_s,
            self._alerts_due_s,
            self._previewer.due_s,
        )

    def _encode_frame(self, target: int, message: UpdateMessage) -> bytes:
        body = target.to_bytes(_ADDRESS_BYTES) + message.encode()
        return self._append_tag(
            encode_standalone_frame(StandaloneType.UPDATE, self._membership.short_address, body)
        )

    def _append_tag(self, body: bytes) -> bytes:
        return body + self._updater.compute_tag(body)[:TAG_BYTES]
