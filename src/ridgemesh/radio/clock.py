"""The mesh clock: a time shared by all nodes of a radio partition, with no master and no UTC."""

from random import Random

from ridgemesh.core.ports import RadioParameters

# An older timebase wins, so that a restarted relay never disturbs a running network. Between timebases of
# similar age the higher id wins. The two ranges overlap, so that at least one of two neighbors always yields.
_OLDER_BY_S = 50.0
_YOUNGER_BY_S = 60.0
# A follower's clock runs slower than any crystal, so that beacons only ever need to advance it.
_FOLLOWER_RATE = 1 - 120e-6


def compute_time_scale(parameters: RadioParameters) -> float:
    """Return the factor by which protocol timers stretch on a radio slower than the default."""
    return max(1.0, parameters.get_airtime_s(100) / RadioParameters().get_airtime_s(100))


class MeshClock:
    """Seconds since some relay created the timebase `timebase_id`. It never runs backward within one."""

    def __init__(self, random: Random, is_follower: bool, now_s: float) -> None:
        self._rate = _FOLLOWER_RATE if is_follower else 1.0
        self.adopt_timebase(random.randbytes(4), 0.0, now_s)

    def adopt_timebase(self, timebase_id: bytes, mesh_time_s: float, now_s: float) -> None:
        self.timebase_id = timebase_id
        self._reference_mesh_time_s = mesh_time_s
        self._reference_s = now_s

    def get_mesh_time_s(self, now_s: float) -> float:
        return self._reference_mesh_time_s + (now_s - self._reference_s) * self._rate

    def advance_to(self, mesh_time_s: float, now_s: float) -> None:
        """Apply a lower bound on a neighbor's time. Unknown delays only make the bound less tight."""
        if mesh_time_s > self.get_mesh_time_s(now_s):
            self.adopt_timebase(self.timebase_id, mesh_time_s, now_s)

    def is_superseded_by(self, timebase_id: bytes, mesh_time_s: float, now_s: float) -> bool:
        lead_s = mesh_time_s - self.get_mesh_time_s(now_s)
        return lead_s > _OLDER_BY_S or (lead_s > -_YOUNGER_BY_S and timebase_id > self.timebase_id)
