"""Frame tags. A tag covers the mesh time without carrying it, so a recorded frame soon becomes invalid."""

import hmac
from collections.abc import Sequence
from enum import Enum, auto

from ridgemesh.core.arena import Arena
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.tables import RecentKeys
from ridgemesh.radio.wire.frame import TAG_BYTES
from ridgemesh.radio.wire.routing_items import Beacon

_PERIOD_S = 16.0
_DELAY_MAX_S = 10.0  # Channel access, airtime and latency.
_LEAD_MAX_S = 2.0  # How far a sender's clock may be ahead.
_REPLAY_TAG_COUNT = 128  # The shortest frames, back to back, for the sum of the three durations.


class Freshness(Enum):
    CURRENT = auto()  # Recent in this node's timebase, and not seen before.
    UNKNOWN = auto()  # Made with the district key, but possibly a recording.
    INVALID = auto()


@cache_in_simulation(64)
def _compute_tag(key: bytes, body: bytes, timebase_id: bytes | None, period: int) -> bytes:
    prefix = b"\0" if timebase_id is None else b"\1" + timebase_id + period.to_bytes(4, signed=True)
    return hmac.digest(key, prefix + body, "sha256")[:TAG_BYTES]


class FrameAuthenticator:
    def __init__(self, district_key: bytes, clock: MeshClock, arena: Arena, time_scale: float) -> None:
        self.set_district_keys([district_key])
        self._clock = clock
        self._time_scale = time_scale
        self.lifetime_s = (_PERIOD_S + _DELAY_MAX_S + _LEAD_MAX_S) * time_scale
        self._seen_tags = RecentKeys(arena, "radio_replay_filter", _REPLAY_TAG_COUNT, self.lifetime_s)

    def set_district_keys(self, district_keys: Sequence[bytes]) -> None:
        """Seal with the first of `district_keys`, and accept any of them."""
        self._keys = [hmac.digest(key, b"ridgemesh radio frame 2", "sha256") for key in district_keys]

    def seal_frame(self, body: bytes, now_s: float) -> bytes:
        period = int(self._clock.get_mesh_time_s(now_s) / self._time_scale // _PERIOD_S)
        return body + _compute_tag(self._keys[0], body, self._clock.timebase_id, period)

    def seal_untimed_frame(self, body: bytes) -> bytes:
        """Seal a frame that nodes of any timebase can verify: a solicitation, or one with a beacon."""
        return body + _compute_tag(self._keys[0], body, None, 0)

    def record_own_frame(self, frame: bytes, now_s: float) -> bool:
        """Make an echo or a recording of `frame` invalid. Return False if `frame` is itself a repetition."""
        return self._record_tag(frame[-TAG_BYTES:], now_s) is Freshness.CURRENT

    def check_frame(self, frame: bytes, now_s: float) -> Freshness:
        body, tag = frame[:-TAG_BYTES], frame[-TAG_BYTES:]
        scaled_time_s = self._clock.get_mesh_time_s(now_s) / self._time_scale
        period = int((scaled_time_s + _LEAD_MAX_S) // _PERIOD_S)
        while (period + 1) * _PERIOD_S > scaled_time_s - _DELAY_MAX_S:
            for key in self._keys:
                if hmac.compare_digest(tag, _compute_tag(key, body, self._clock.timebase_id, period)):
                    return self._record_tag(tag, now_s)
            period -= 1
        return Freshness.INVALID

    def check_untimed_frame(self, frame: bytes, beacon: Beacon | None, now_s: float) -> Freshness:
        """Check a frame from `seal_untimed_frame`, which is current only if its `beacon` says so."""
        if not self.has_untimed_tag(frame):
            return Freshness.INVALID
        oldest_time_s = self._clock.get_mesh_time_s(now_s) - _DELAY_MAX_S * self._time_scale
        if beacon and beacon.timebase_id == self._clock.timebase_id and beacon.mesh_time_s >= oldest_time_s:
            return self._record_tag(frame[-TAG_BYTES:], now_s)
        return Freshness.UNKNOWN

    def has_untimed_tag(self, frame: bytes) -> bool:
        """Each protocol version has this tag, so it also identifies a frame that cannot be parsed."""
        body, tag = frame[:-TAG_BYTES], frame[-TAG_BYTES:]
        return any(hmac.compare_digest(tag, _compute_tag(key, body, None, 0)) for key in self._keys)

    def _record_tag(self, tag: bytes, now_s: float) -> Freshness:
        if self._seen_tags.contains_key(tag, now_s):
            return Freshness.INVALID
        self._seen_tags.add_key(tag, now_s)
        return Freshness.CURRENT
