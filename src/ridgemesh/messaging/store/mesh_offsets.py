"""For each recent boot, the mesh time of each timebase minus the steady time. They are rows of `counters`."""

import math
from contextlib import suppress

from ridgemesh.messaging.store.messages import MessageStore

MeshOffsets = dict[float, dict[bytes, int]]  # In seconds, by the steady time of the boot and the timebase id.

_PREFIX = "mesh_offsets_s "
_BOOT_COUNT_MAX = 32
_ROUNDING_MARGIN_S = 0.001  # A boot starts at the time of the previous boot's last message.


def read_mesh_offsets(store: MessageStore) -> MeshOffsets:
    """Return nothing if a row is damaged, because the times of its boot would count for the previous one."""
    offsets_s: MeshOffsets = {}
    with suppress(ValueError):
        for (name,) in store.execute_statement("SELECT name FROM counters WHERE name GLOB ?", _PREFIX + "*"):
            _, boot_start_s, *fields = name.split()
            pairs = zip(map(bytes.fromhex, fields[::2]), map(int, fields[1::2]), strict=True)
            offsets_s.setdefault(float(boot_start_s), {}).update(pairs)
        return offsets_s
    return {}


def shift_mesh_offsets(offsets_s: MeshOffsets, shift_s: float) -> MeshOffsets:
    """Return `offsets_s` for a steady clock that reads `shift_s` more."""
    start_shift_s = shift_s + _ROUNDING_MARGIN_S
    return {
        start_s + start_shift_s: {
            timebase_id: round(offset_s - shift_s) for timebase_id, offset_s in boot.items()
        }
        for start_s, boot in offsets_s.items()
    }


def merge_mesh_offsets(*histories: tuple[MeshOffsets, float]) -> MeshOffsets:
    """Merge the boots of two databases, each given with its last steady time.

    A steady time that lies in both databases names no single boot, unless they agree on that boot. The boots
    from the first such time on therefore lose their offsets, and so do the times of a database without any.
    """
    (first, first_end_s), (second, second_end_s) = sorted(histories, key=lambda history: history[1])
    if not second:
        return first | {first_end_s: {}} if first and second_end_s > first_end_s else first
    conflicts_s = [start_s for start_s in first.keys() - second.keys() if start_s >= min(second)]
    conflicts_s += [start_s for start_s in second.keys() - first.keys() if start_s < first_end_s and first]
    return {
        start_s: boot if start_s < min(conflicts_s, default=math.inf) else {}
        for start_s, boot in (first | second).items()
    }


def write_mesh_offsets(store: MessageStore, offsets_s: MeshOffsets) -> None:
    """Call it in a transaction."""
    store.execute_statement("DELETE FROM counters WHERE name GLOB ?", _PREFIX + "*")
    for boot_start_s in sorted(offsets_s)[-_BOOT_COUNT_MAX:]:
        fields = "".join(f" {key.hex()} {offset_s}" for key, offset_s in offsets_s[boot_start_s].items())
        store.advance_counter(f"{_PREFIX}{boot_start_s!r}{fields}", 1)
