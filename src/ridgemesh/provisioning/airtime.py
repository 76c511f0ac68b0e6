"""Checks that a node's duty cycle leaves it enough airtime to start."""

import math

from ridgemesh.node.config import NodeConfig
from ridgemesh.node.modem_settings import parse_modem_settings
from ridgemesh.node.modem_timing import apply_modem_settings
from ridgemesh.radio.duty_cycle import DutyCycleLimiter


def check_duty_cycle(config: NodeConfig) -> None:
    """Raise the `InputError` with which the node's limiter would stop its start."""
    if config.modem and config.radio.duty_cycle_percent < 100:
        parameters = apply_modem_settings(
            config.modem.scheme, parse_modem_settings(*config.modem), config.radio
        )
        DutyCycleLimiter(parameters, lambda: math.inf, 0)
