"""Serves the radio model on one KISS TCP port, for provisioned nodes that have no modem."""

import asyncio
import logging
import math
from functools import partial
from itertools import combinations
from random import Random

from ridgemesh.core.ports import RadioParameters
from ridgemesh.testbed.cluster.modem_server import ModemServer
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.medium import Link, Medium, Modem

MODEM_COUNT = 64
LINK_MARGIN_DB = 20
LINK_LOSS = 0.01

_logger = logging.getLogger(__name__)


class _RefusedConnection(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        _logger.warning("refused a connection: all %d modems are in use", MODEM_COUNT)
        transport.close()


class ChannelServer:
    """Each connection gets its own modem, which is in range of all the others."""

    def __init__(self, random: Random) -> None:
        names = [str(index) for index in range(MODEM_COUNT)]
        links = [Link(a, b, LINK_MARGIN_DB, LINK_LOSS) for a, b in combinations(names, 2)]
        self._scheduler = RealTimeScheduler(math.inf)
        medium = Medium(RadioParameters(), names, links, self._scheduler, random)
        self._free_modems = list(medium.modems.values())
        self._scheduler.start_clock()

    def create_connection(self) -> asyncio.BaseProtocol:
        if not self._free_modems:
            return _RefusedConnection()
        modem = self._free_modems.pop()
        server = ModemServer(modem, self._scheduler)
        modem.power_on(server)
        return server.create_connection(partial(self._release_modem, modem))

    def _release_modem(self, modem: Modem) -> None:
        self._scheduler.advance_clock()
        modem.power_off()
        self._free_modems.append(modem)
