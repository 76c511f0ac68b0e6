"""Selects the driver of a modem URL."""

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.devices.meshcore import MeshCoreModem
from ridgemesh.daemon.devices.modem import KissModem
from ridgemesh.daemon.devices.rnode import RNodeModem
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.node.config import ModemAddress

_LORA_DRIVERS: dict[str, type[KissModem]] = {"meshcore": MeshCoreModem, "rnode": RNodeModem}


def create_modem(address: ModemAddress, parameters: RadioParameters, driver: NodeDriver) -> KissModem:
    return _LORA_DRIVERS.get(address.scheme, KissModem)(address, parameters, driver)
