"""Time and peak memory of `ridgemesh export` with 500,000 positions from 600 senders.

Run: uv run python benchmarks/export.py [SCALE]
"""

import os
import sys
import time
from contextlib import closing
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.store.database import open_database
from ridgemesh.node.config import NodeConfig, TcpAddress
from ridgemesh.node.directory import provision_node
from ridgemesh.node.layout import NodeLayout

SCALE = int(sys.argv[1]) if sys.argv[1:] else 1
POSITION_COUNT = 500_000 * SCALE
SENDER_COUNT = 600 * SCALE


def create_inbox(directory: Path) -> None:
    random, layout = Random(1), NodeLayout(directory)
    config = NodeConfig(Role.OUTSIDER, hubs=(TcpAddress("127.0.0.1", 1),))
    provision_node(directory, config, generate_identity(random), None)
    layout.state_directory.mkdir()
    senders = [random.randbytes(16) for _ in range(SENDER_COUNT)]
    rows = (
        (index.to_bytes(32), random.choice(senders), round(46 + random.random(), 5), 1_800_000_000 + index)
        for index in range(POSITION_COUNT)
    )
    with closing(open_database(layout.database)) as database:
        database.execute("BEGIN")
        database.executemany(
            "INSERT INTO inbox (message_id, sender, lat, lon, altitude_m, accuracy_m, created_at_s,"
            " received_at_s, is_emergency) VALUES (?1, ?2, ?3, ?3, 2140, 5, ?4, ?4, 0)",
            rows,
        )
        database.execute("UPDATE contacts SET is_contacted = 1")  # Strangers are not exported.
        database.commit()


def main() -> None:
    with TemporaryDirectory() as parent:
        create_inbox(directory := Path(parent, "node"))
        for suffix in ("gpx", "geojson") * 3:
            path, start_s = Path(parent, f"export.{suffix}"), time.monotonic()
            command = [sys.executable, "-m", "ridgemesh", "export", "--node", directory, "-o", path]
            _, status, usage = os.wait4(os.posix_spawn(sys.executable, command, os.environ), 0)
            duration_s = time.monotonic() - start_s
            with path.open() as file:
                assert status == 0
                assert sum(line.count("2027-") for line in file) == POSITION_COUNT + SENDER_COUNT
            size_mb = path.stat().st_size / 1e6
            print(
                f"{suffix}: {duration_s:.1f} s, {size_mb:.0f} MB, peak RSS {usage.ru_maxrss / 1024:.0f} MiB"
            )


if __name__ == "__main__":
    main()
