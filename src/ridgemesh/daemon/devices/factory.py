"""Selects the driver of a modem URL."""

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.devices.meshcore import MeshCoreModem
from ridgemesh.daemon.devices.modem import KissModem, ModemDriver
from ridgemesh.daemon.devices.rnode import RNodeModem
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.node.config import ModemAddress

_LORA_DRIVERS: dict[str, type[KissModem]] = {"meshcore": MeshCoreModem, "rnode": RNodeModem}


def create_modem(address: ModemAddress, parameters: RadioParameters, driver: NodeDriver) -> ModemDriver:
    if address.scheme == "sx126x":
        from ridgemesh.daemon.devices.sx126x.modem import Sx126xModem

        return Sx126xModem(address, parameters, driver)
    return _LORA_DRIVERS.get(address.scheme, KissModem)(address, parameters, driver)
