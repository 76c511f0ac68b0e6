"""When a relay sends its beacons, and the nonces and paging requests that they carry."""

import math
from typing import NamedTuple, TypeVar

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import DENSE_INTERVAL_S, DENSITY_MAX, LinkEstimator
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.routing_items import INTERVAL_MAX_S, Beacon

_BEACON_INTERVAL_MIN_S = 5.0
_QUIET_INTERVAL_S = 32.0
_BUSY_INTERVAL_S = 350.0  # Added, times the share of time in which the channel is in use.
_INTERVAL_PER_RELAY_S = 9.0  # Keeps the beacons of all relays in range under 5% of the channel.
_INTERVAL_PER_ROOT_S = 30.0  # A few roots can afford more, and their failure matters most.
_INTERVAL_SHARE_MIN = 0.8  # The earliest beacon, as a share of the interval.
# With 40 relays, these two put the earliest beacon after the next health report, which replaces it.
_DENSE_INTERVAL_PER_RELAY_S = 26.0
_DENSE_INTERVAL_SHARE_MIN = 0.9
_DENSE_PAGING_INTERVAL_S = 500.0  # Each relay repeats a paging request on the one channel.
_BUSY_MEMORY_S = 300.0
_SHARED_INTERVAL_COUNT = 1.5  # A relay that sends frames anyway adds a beacon to one after so many intervals.
_ANSWER_WINDOW_S = 2.0
_NONCE_COUNT = 4
_REQUESTER_COUNT = 3
_PAGING_COUNT = 4
_COPY_COUNT = 3
_ANSWER_INTERVAL_S = 900.0
_ADDRESSED_ANSWER_INTERVAL_S = 120.0
_LIMITED_ANSWER_INTERVAL_S = 600.0  # Replaces that after an answer beyond the requester's allowance.
_ANSWER_BURST_COUNT = 4
# An older request gets no further copy, because its handheld has probably answered.
_PAGING_LIFETIME_S = 75.0
_PAGING_INTERVAL_S = 60.0  # Paging requests bring a beacon forward at most this often.
# On a busier channel they wait for a regular beacon, because collisions cause most of them.
_PAGING_BUSY_SHARE_MAX = 0.15


def estimate_busy_share(interval_s: float) -> float:
    """Return an upper bound on the use of the channel at a relay that advertises `interval_s`."""
    return (interval_s - _QUIET_INTERVAL_S) / _BUSY_INTERVAL_S


class _Requester(NamedTuple):
    address: int
    allowed_s: float


class _Nonce(NamedTuple):
    address: int
    remaining_count: int
    nonce: bytes


class _PagingRequest(NamedTuple):
    address: int
    remaining_count: int
    expiry_s: float


_RecordT = TypeVar("_RecordT", _Nonce, _PagingRequest)


def _count_copies(table: AddressTable[_RecordT]) -> None:
    for record in table:
        if record.remaining_count > 1:
            table.put_record(record._replace(remaining_count=record.remaining_count - 1))
        else:
            table.remove_record(record.address)


class BeaconSchedule:
    """The next beacon joins a frame from `early_s` on, and needs one from `due_s` on.

    Beacons are frequent after a change. Later, any frame shows that the relay works, and postpones `due_s`.
    """

    def __init__(self, context: RadioContext, neighbors: LinkEstimator, now_s: float) -> None:
        self._context = context
        self._neighbors = neighbors
        self._requesters = AddressTable(context.arena, "radio_requesters", _REQUESTER_COUNT, "d", _Requester)
        self._nonces = AddressTable(context.arena, "radio_nonces", _NONCE_COUNT, "B4s", _Nonce)
        self._paging_requests = AddressTable(
            context.arena, "radio_paging_requests", _PAGING_COUNT, "Bd", _PagingRequest
        )
        self._booted_s = self._measured_s = now_s
        self.busy_share = 0.0
        self._has_own_uplink = self._is_steady = False
        self._interval_s = _BEACON_INTERVAL_MIN_S
        self._paging_allowed_s = self._addressed_allowed_s = now_s
        # By then a restarted relay has found its parent, and a gateway its uplink and its peers' time.
        has_peers = (
            context.role is Role.GATEWAY and len(context.roster.list_short_addresses(Role.GATEWAY)) > 1
        )
        self.early_s = self.due_s = self._first_s = now_s + context.draw_delay_s(6, 9) + 6 * has_peers

    def set_uplink_available(self, is_available: bool) -> None:
        self._has_own_uplink = is_available

    @property
    def spread_s(self) -> float:
        """The time over which the relays in range spread their reactions to one event."""
        return _ANSWER_WINDOW_S + self._neighbors.density**2 / 20

    def restart_beacons(self, now_s: float) -> None:
        self._interval_s = _BEACON_INTERVAL_MIN_S + self.spread_s
        self._advance_beacon(self.spread_s, now_s)

    def request_prompt_beacon(self, now_s: float) -> None:
        self._advance_beacon(_ANSWER_WINDOW_S, now_s)

    def add_nonce(self, sender: int, nonce: bytes, now_s: float) -> None:
        """A `sender` that has used up its allowance gets one copy, which makes no beacon more frequent."""
        requester = self._requesters.get_record(sender)
        is_limited = requester is not None and now_s < requester.allowed_s
        self._nonces.put_record(_Nonce(sender, 1 if is_limited else _COPY_COUNT, nonce))

    def remove_nonce(self, sender: int) -> None:
        self._nonces.remove_record(sender)

    def request_beacon(self, sender: int, now_s: float, is_addressed: bool = False) -> None:
        """Bring the next beacon forward. A requester in a boot loop soon loses that right."""
        requester = self._requesters.get_record(sender)
        allowed_s = max(
            requester.allowed_s if requester else -math.inf, now_s - _ANSWER_BURST_COUNT * _ANSWER_INTERVAL_S
        )
        if is_addressed and now_s >= self._addressed_allowed_s:  # The requester cannot join without it.
            interval_s = _ADDRESSED_ANSWER_INTERVAL_S if now_s >= allowed_s else _LIMITED_ANSWER_INTERVAL_S
            self._addressed_allowed_s = now_s + interval_s
            self._advance_beacon(0, now_s)
        elif now_s >= allowed_s:
            # A beacon that was nearly due anyway uses little of the allowance.
            interval_s = self._compute_steady_interval_s() * self._context.time_scale
            allowed_s += _ANSWER_INTERVAL_S * min(max(self.due_s - now_s, 0) / interval_s, 1)
            self._advance_beacon(0 if is_addressed else self.spread_s, now_s)
        self._requesters.put_record(_Requester(sender, allowed_s))

    def _advance_beacon(self, window_s: float, now_s: float) -> None:
        if self.due_s > now_s + window_s * self._context.time_scale:
            self.due_s = max(now_s + self._context.draw_delay_s(0, window_s), self._first_s)
        self.early_s, self._is_steady = min(self.early_s, now_s), False

    def add_paging_request(self, handheld: int, now_s: float) -> None:
        if not self._paging_requests.get_record(handheld):
            expiry_s = now_s + _PAGING_LIFETIME_S * self._context.time_scale
            self._paging_requests.put_record(_PagingRequest(handheld, _COPY_COUNT, expiry_s))

    def request_immediate_paging(self, handheld: int, now_s: float) -> None:
        """Send one beacon with a paging request at once, however busy the channel is."""
        self._paging_requests.put_record(_PagingRequest(handheld, 1, now_s))
        self._advance_beacon(_ANSWER_WINDOW_S, now_s)

    def advance_paging_requests(self, now_s: float) -> None:
        """Bring the beacon forward if it has a new paging request.

        In a dense district, that is left to the relays near a handheld, which use `request_immediate_paging`.
        """
        for request in self._paging_requests:
            # The first copy may wait for a regular beacon, but not for that of a dense district.
            grace_s = DENSE_INTERVAL_S * (request.remaining_count != _COPY_COUNT - 1)
            if now_s > request.expiry_s + grace_s * self._context.time_scale:
                self._paging_requests.remove_record(request.address)
        addresses = [address for address, count, _ in self._paging_requests if count == _COPY_COUNT]
        if not addresses or now_s < self._paging_allowed_s or self.busy_share >= _PAGING_BUSY_SHARE_MAX:
            return
        is_dense = self._neighbors.is_dense
        if not is_dense or any(map(self._context.is_relay, addresses)):
            interval_s = _DENSE_PAGING_INTERVAL_S if is_dense else _PAGING_INTERVAL_S
            self._paging_allowed_s = now_s + interval_s * self._context.time_scale
            self._advance_beacon(self.spread_s, now_s)

    def record_airtime(self, airtime_s: float, now_s: float) -> None:
        """Count a frame that was sent or heard."""
        memory_s = _BUSY_MEMORY_S * self._context.time_scale
        self.busy_share = (
            self.busy_share * math.exp((self._measured_s - now_s) / memory_s) + airtime_s / memory_s
        )
        self._measured_s = now_s

    def _compute_steady_interval_s(self) -> float:
        if (density := self._neighbors.density) > DENSITY_MAX:
            return min(_DENSE_INTERVAL_PER_RELAY_S * density, INTERVAL_MAX_S)
        interval_s = _QUIET_INTERVAL_S + _BUSY_INTERVAL_S * self.busy_share
        shared_interval_s = _INTERVAL_PER_RELAY_S * (self._neighbors.density + 1)
        if self._has_own_uplink:
            # Relays that were only counted, and never verified, may be roots too.
            root_count = self._neighbors.density + 1
            root_count -= sum(other.root not in (0, other.address) for other in self._neighbors)
            shared_interval_s = min(shared_interval_s, _INTERVAL_PER_ROOT_S * root_count)
        return min(max(interval_s, shared_interval_s), DENSE_INTERVAL_S)

    def create_beacon(self, path_version: int, root: int, path: bytes, now_s: float) -> Beacon:
        clock = self._context.clock
        return Beacon(
            clock.timebase_id,
            clock.get_mesh_time_s(now_s),
            now_s - self._booted_s,
            self._compute_steady_interval_s(),
            path_version,
            root,
            path,
            tuple(paging_request.address for paging_request in self._paging_requests),
            (*clock.list_handover_nonces(now_s), *(record.nonce for record in self._nonces)),
        )

    def record_frame(self, has_beacon: bool, now_s: float) -> None:
        """Note that a frame has been sent. A beacon doubles the interval, up to the steady one."""
        if has_beacon:
            steady_interval_s = self._compute_steady_interval_s()
            self._interval_s = min(2 * self._interval_s, steady_interval_s)
            _count_copies(self._nonces)
            _count_copies(self._paging_requests)
            for request in self._paging_requests:
                if now_s >= request.expiry_s:
                    self._paging_requests.remove_record(request.address)
            self._is_steady = self._interval_s == steady_interval_s and not self._nonces
            early_count = _SHARED_INTERVAL_COUNT if self._is_steady else 0.5
            self.early_s = now_s + early_count * self._interval_s * self._context.time_scale
        if has_beacon or self._is_steady:
            share_min = (
                _DENSE_INTERVAL_SHARE_MIN if self._interval_s > DENSE_INTERVAL_S else _INTERVAL_SHARE_MIN
            )
            self.due_s = now_s + self._context.draw_delay_s(share_min * self._interval_s, self._interval_s)
