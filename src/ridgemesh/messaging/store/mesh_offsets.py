"""For each recent boot, the mesh time of each timebase minus the steady time. They are rows of `counters`."""

from contextlib import suppress

from ridgemesh.messaging.store.messages import MessageStore

MeshOffsets = dict[float, dict[bytes, int]]  # In seconds, by the steady time of the boot and the timebase id.

_PREFIX = "mesh_offsets_s "
_BOOT_COUNT_MAX = 32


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


def write_mesh_offsets(store: MessageStore, offsets_s: MeshOffsets) -> None:
    """Call it in a transaction."""
    store.execute_statement("DELETE FROM counters WHERE name GLOB ?", _PREFIX + "*")
    for boot_start_s in sorted(offsets_s)[-_BOOT_COUNT_MAX:]:
        fields = "".join(f" {key.hex()} {offset_s}" for key, offset_s in offsets_s[boot_start_s].items())
        store.advance_counter(f"{_PREFIX}{boot_start_s!r}{fields}", 1)
