"""The mesh clock: a time shared by all nodes of a radio partition, with no master and no UTC."""

from hashlib import blake2s
from random import Random

from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Role

# An older timebase wins, so that a restarted relay never disturbs a running network. Between timebases of
# similar age the higher id wins. The two ranges overlap, so that at least one of two neighbors always yields.
_OLDER_BY_S = 50.0
_YOUNGER_BY_S = 60.0
# A follower's clock runs slower than any crystal, so that beacons only ever need to advance it.
_FOLLOWER_RATE = 1 - 120e-6
_HANDOVER_DURATION_S = 400.0
_HANDOVER_PERIOD_S = 16.0


def compute_time_scale(parameters: RadioParameters) -> float:
    """Return the factor by which protocol timers stretch on a radio slower than the default."""
    return max(1.0, parameters.get_airtime_s(100) / RadioParameters().get_airtime_s(100))


def _compute_handover_nonce(timebase_id: bytes, mesh_time_s: float) -> bytes:
    period = int(mesh_time_s // _HANDOVER_PERIOD_S)
    return blake2s(timebase_id + period.to_bytes(4, signed=True), digest_size=4).digest()


class MeshClock:
    """Seconds since some relay created the timebase `timebase_id`. It never runs backward within one."""

    def __init__(self, random: Random, role: Role, now_s: float) -> None:
        self._rate = _FOLLOWER_RATE if role is Role.HANDHELD else 1.0
        # Gateways agree on their timebase over the backbone, so a relay that joins theirs changes only once.
        timebase_id = (role is Role.GATEWAY) << 31 | random.getrandbits(31)
        self.timebase_id = self._previous_timebase_id = timebase_id.to_bytes(4)
        self._previous_offset_s = 0.0
        self._handover_end_s = now_s
        self._set_time(0.0, now_s)

    def adopt_timebase(self, timebase_id: bytes, mesh_time_s: float, now_s: float) -> None:
        self._previous_timebase_id = self.timebase_id
        self._previous_offset_s = self.get_mesh_time_s(now_s) - now_s
        self._handover_end_s = now_s + min(_HANDOVER_DURATION_S, 2 * self.get_mesh_time_s(now_s))
        self.timebase_id = timebase_id
        self._set_time(mesh_time_s, now_s)

    def list_handover_nonces(self, now_s: float) -> list[bytes]:
        """Return the nonce, if any, that proves a beacon current to nodes still in the previous timebase."""
        if now_s >= self._handover_end_s:
            return []
        return [_compute_handover_nonce(self._previous_timebase_id, now_s + self._previous_offset_s)]

    def is_handover_nonce(self, nonce: bytes, now_s: float) -> bool:
        mesh_time_s = self.get_mesh_time_s(now_s)
        return any(
            nonce == _compute_handover_nonce(self.timebase_id, mesh_time_s - age_s) for age_s in (0, 10)
        )

    def _set_time(self, mesh_time_s: float, now_s: float) -> None:
        self._reference_mesh_time_s = mesh_time_s
        self._reference_s = now_s

    def get_mesh_time_s(self, now_s: float) -> float:
        return self._reference_mesh_time_s + (now_s - self._reference_s) * self._rate

    def advance_to(self, mesh_time_s: float, now_s: float) -> None:
        """Apply a lower bound on a neighbor's time. Unknown delays only make the bound less tight."""
        if mesh_time_s > self.get_mesh_time_s(now_s):
            self._set_time(mesh_time_s, now_s)

    def is_superseded_by(self, timebase_id: bytes, mesh_time_s: float, now_s: float) -> bool:
        lead_s = mesh_time_s - self.get_mesh_time_s(now_s)
        return lead_s > _OLDER_BY_S or (lead_s > -_YOUNGER_BY_S and timebase_id > self.timebase_id)
