"""Checks that a node's duty cycle leaves it enough airtime to start."""

import math

from ridgemesh.node.config import NodeConfig
from ridgemesh.node.modem_settings import describe_lora_modem, parse_modem_settings
from ridgemesh.radio.duty_cycle import DutyCycleLimiter


def check_duty_cycle(config: NodeConfig) -> None:
    """Raise the `InputError` with which the node's limiter would stop its start."""
    if config.modem and config.radio.duty_cycle_percent < 100:
        lora = parse_modem_settings(*config.modem).lora
        parameters = describe_lora_modem(config.modem.scheme, lora, config.radio) if lora else config.radio
        DutyCycleLimiter(parameters, lambda: math.inf, 0)
