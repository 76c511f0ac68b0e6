"""Serves the radio model on one KISS TCP port or on serial ports, for nodes that have no modem."""

import asyncio
import logging
import math
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from itertools import combinations
from pathlib import Path
from random import Random

from ridgemesh.core.ports import FREQUENCY_COUNT_MAX, RadioParameters
from ridgemesh.node.config import ModemAddress
from ridgemesh.node.files import convert_storage_errors
from ridgemesh.node.modem_settings import TNC_PARAMETERS
from ridgemesh.testbed.cluster.modem_server import ModemServer
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.cluster.serial_modems import SERIAL_SERVER_CLASSES
from ridgemesh.testbed.sim.medium import Medium, RadioLink, SimulatedModem
from ridgemesh.testbed.sim.modems import describe_modem, get_modem_class

MODEM_COUNT = 64
LINK_MARGIN_DB = 20
LINK_LOSS = 0.01

_PARAMETERS = replace(
    TNC_PARAMETERS, frequency_count=FREQUENCY_COUNT_MAX, retune_s=RadioParameters().retune_s
)
_logger = logging.getLogger(__name__)


class _RefusedConnection(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        _logger.warning("refused a connection: all %d modems are in use", MODEM_COUNT)
        transport.close()


def _create_modems(
    modem: str | None, count: int, random: Random
) -> tuple[list[SimulatedModem], RealTimeScheduler]:
    """Return modems that are in range of each other, with the timing that `provision` assumes."""
    names = [str(index) for index in range(count)]
    links = [RadioLink(a, b, LINK_MARGIN_DB, LINK_LOSS) for a, b in combinations(names, 2)]
    scheduler = RealTimeScheduler(math.inf)
    medium = Medium(
        describe_modem(modem, _PARAMETERS),
        names,
        links,
        scheduler,
        random,
        modem_class=get_modem_class(modem),
    )
    scheduler.start_clock()
    return list(medium.modems.values()), scheduler


def open_serial_channel(
    modem: str, directory: Path, count: int, frequency_count: int, random: Random, resources: ExitStack
) -> list[ModemAddress]:
    """Serve `count` modems at `directory`/modem0 and so on until `resources` closes, and return the URLs."""
    with convert_storage_errors(f"create {directory}"):
        directory.mkdir(parents=True, exist_ok=True)
    modems, scheduler = _create_modems(modem, count, random)
    addresses = []
    for model in modems:
        server = SERIAL_SERVER_CLASSES[modem](model, scheduler)
        addresses.append(server.open_port(directory / f"modem{model.name}", frequency_count))
        resources.callback(server.close_port)
        server.power_on()
    return addresses


class ChannelServer:
    """Each connection gets its own modem."""

    def __init__(self, random: Random) -> None:
        self._free_modems, self._scheduler = _create_modems(None, MODEM_COUNT, random)

    def create_connection(self) -> asyncio.BaseProtocol:
        if not self._free_modems:
            return _RefusedConnection()
        modem = self._free_modems.pop()
        server = ModemServer(modem, self._scheduler)
        server.power_on()
        return server.create_connection(partial(self._release_modem, modem))

    def _release_modem(self, modem: SimulatedModem) -> None:
        self._scheduler.advance_clock()
        modem.power_off()
        self._free_modems.append(modem)
