"""The directory from which a scenario's node runs as a real process."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from ridgemesh.node.config import ModemAddress, NodeConfig, TcpAddress
from ridgemesh.node.directory import provision_node
from ridgemesh.testbed.scenario.district import ScenarioDistrict
from ridgemesh.testbed.scenario.model import Scenario


def provision_scenario_node(
    scenario: Scenario,
    district: ScenarioDistrict,
    name: str,
    directory: Path,
    modem_address: ModemAddress | None,
    hub_addresses: Sequence[TcpAddress],
    *,
    is_durable: bool,
    listen_address: TcpAddress | None = None,
) -> None:
    config = NodeConfig(
        scenario.roles[name],
        modem_address,
        scenario.radio if scenario.radio.can_retune else replace(scenario.radio, frequency_count=1),
        tuple(hub_addresses),
        listen=listen_address,
        state_budget_bytes=scenario.state_budget_bytes,
    )
    credentials = district.get_credentials(name)
    provision_node(directory, config, district.identities[name], credentials, is_durable=is_durable)
