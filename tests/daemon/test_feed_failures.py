"""A feed that fails, or that does not forward the log, does not keep current items from the map."""

import asyncio
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.feeds.cot_feed import CotFeed
from ridgemesh.node.config import NodeConfig


def test_tak_feed_whose_connections_are_closed_stops_claiming_its_lease():
    arbiter = Mock()

    async def connect_repeatedly():
        async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0) as server:
            config = NodeConfig(Role.COORDINATOR, cot=f"tcp://127.0.0.1:{server.sockets[0].getsockname()[1]}")
            feed = CotFeed(config, Path(), MemberNetwork().endpoints[0].messenger, arbiter)
            for _ in range(3):
                with suppress(OSError):
                    await feed._serve_tcp()

    claims = []
    arbiter.acquire_feed = lambda server_name, is_working=True: claims.append(is_working)
    asyncio.run(connect_repeatedly())
    assert claims == [True, False, False]
