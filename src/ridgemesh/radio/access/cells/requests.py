"""The handhelds' requests for grants. A cell's backlog waits here, where it causes no collisions."""

from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.radio.access.cells.timing import STANDING_DELAY_S
from ridgemesh.radio.link.queue import compute_age_s, create_stamp
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.cell_headers import SlotAccess, SlotHeader
from ridgemesh.radio.wire.frame import ACK_BYTES, Frame

_REQUEST_COUNT = 40
_GRANT_ATTEMPT_COUNT_MAX = 4
# A request counts as this old at once: after failed attempts, for the rest of a fragmented packet, and for
# packets that arrived while the previous request waited.
_ACCESS_AGES_S = {SlotAccess.RETRY: 8.0, SlotAccess.LATE_RETRY: 25.0}
_FRAGMENT_AGE_S, _FRAGMENTS_BYTES_MIN = 30.0, 180
_INHERITED_AGE_SHARE, _INHERITED_AGE_MAX_S = 0.5, 20.0


class GrantRequest(NamedTuple):
    address: int
    payload_bytes: int
    is_emergency: bool
    queued_stamp: int
    ack: bytes  # Of the request's frame, if that had no packets. A prompt grant replaces it.
    attempt_count: int = 0

    def measure_age_s(self, now_s: float) -> float:
        """It is negative until a standing request is due."""
        return compute_age_s(self.queued_stamp, now_s + 2 * STANDING_DELAY_S) - 2 * STANDING_DELAY_S


class RequestQueue(AddressTable[GrantRequest]):
    def __init__(self, arena: Arena) -> None:
        super().__init__(arena, "cell_requests", _REQUEST_COUNT, f"H?H{ACK_BYTES}sB", GrantRequest)

    def list_requests(self, now_s: float) -> list[GrantRequest]:
        """Return those that may get a grant, the oldest first."""
        requests = (request for request in self if request.attempt_count < _GRANT_ATTEMPT_COUNT_MAX)
        return sorted(requests, key=lambda request: -request.measure_age_s(now_s))

    def measure_wait_s(self, now_s: float) -> float:
        """Return how long the oldest request has waited for its first grant."""
        return max([0.0, *(request.measure_age_s(now_s) for request in self if not request.attempt_count)])

    def record_grants(self, granted: set[int], now_s: float) -> list[bytes]:
        """Count an attempt for each of `granted`. Return the acknowledgements that the others are owed."""
        requests = self.list_requests(now_s)
        self.clear()
        for request in requests:
            attempt_count = request.attempt_count + (request.address in granted)
            self.put_record(request._replace(ack=b"", attempt_count=attempt_count))
        return [request.ack for request in requests if any(request.ack) and request.address not in granted]

    def receive_slot(self, frame: Frame, header: SlotHeader, now_s: float) -> None:
        """Any slot replaces the sender's request. One that had no grant yet passes on its whole age."""
        previous, age_s = self.get_record(frame.sender), _ACCESS_AGES_S.get(header.access, 0.0)
        if previous and previous.attempt_count:
            age_s = max(
                age_s, min(_INHERITED_AGE_SHARE * previous.measure_age_s(now_s), _INHERITED_AGE_MAX_S)
            )
        has_fragment = any(hop.packet.kind is PacketKind.FRAGMENT for hop in frame.hops)
        age_s += _FRAGMENT_AGE_S * (has_fragment or header.request_bytes >= _FRAGMENTS_BYTES_MIN)
        if previous and not previous.attempt_count:
            age_s = max(age_s, previous.measure_age_s(now_s))
        self.remove_record(frame.sender)
        if header.request_bytes and not header.is_emergency and self.is_full:
            return
        if header.request_bytes:
            stamp = create_stamp(now_s + STANDING_DELAY_S if header.is_standing else now_s - age_s)
            ack = b"" if frame.hops or header.inquiry_age_s else frame.frame_id
            self.put_record(GrantRequest(frame.sender, header.request_bytes, header.is_emergency, stamp, ack))
