"""Which neighbors lead to a coordinator. Uplinks differ in that if their hubs are not connected."""

import math
from collections.abc import Callable

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import LinkEstimator
from ridgemesh.radio.wire.frame import Frame

_MASK_BITS = 64
_CLAIM_UPTIME_MIN_S = 136.0  # Until then, a gateway only assumes that it reaches a coordinator.
_HOLD_DOWN_S = 75.0  # Gateways notice one change up to a minute apart.
_HOLD_DOWN_INTERVAL_COUNT = 1.5  # For each hop on which beacons pass it on.


def reaches_command(frame: Frame) -> bool:
    """Return whether `frame` has a beacon that shows a route to a coordinator."""
    beacon, has_uplink = frame.beacon, frame.advertisement and frame.advertisement.has_uplink
    return bool(beacon and has_uplink and beacon.uptime_s >= _CLAIM_UPTIME_MIN_S and not beacon.lacks_command)


class CommandReach:
    """Only a lasting difference counts, so that no route changes when the last coordinator stops."""

    def __init__(self, context: RadioContext, neighbors: LinkEstimator) -> None:
        self._context = context
        self._neighbors = neighbors
        self._mask = 0  # The relays whose last beacon had `lacks_command`.
        self._secondary_mask = 0  # Likewise for `has_secondary_route`.
        self._claim_mask = 0  # Likewise for `reaches_command`.
        self._peer_mask = 0  # The gateways that were heard on this gateway's current uplink connection.
        self._difference_start_s = math.inf
        self._has_alternative = False

    def observe_beacon(self, frame: Frame) -> None:
        if self._context.role is Role.GATEWAY:
            bit = self._get_bit(frame.sender)
            self._claim_mask = self._claim_mask & ~bit | bit * reaches_command(frame)
        if frame.beacon and frame.beacon.lacks_command:
            self._mask |= self._get_bit(frame.sender)
        elif self._is_restarted_isolated_gateway(frame):
            self._mask |= self._get_bit(frame.sender)
            self.end_hold_down()
        elif self._mask and reaches_command(frame):
            self._mask &= ~self._get_bit(frame.sender)
        if frame.beacon and frame.beacon.has_secondary_route:
            self._secondary_mask |= self._get_bit(frame.sender)
        elif self._secondary_mask:
            self._secondary_mask &= ~self._get_bit(frame.sender)

    def _is_restarted_isolated_gateway(self, frame: Frame) -> bool:
        """A gateway advertises a secondary route while its own uplink reaches no coordinator."""
        return (
            self.has_secondary_route(frame.sender)
            and self._context.roster.get_role(frame.sender) is Role.GATEWAY
            and frame.beacon is not None
            and frame.beacon.uptime_s < _CLAIM_UPTIME_MIN_S
            and not frame.beacon.has_secondary_route
        )

    @property
    def has_alternative(self) -> bool:
        return self._has_alternative

    def end_hold_down(self) -> None:
        self._has_alternative = True

    def lacks_command(self, relay: int) -> bool:
        return bool(self._mask and self._mask & self._get_bit(relay))

    def claims_command(self, relay: int) -> bool:
        """Only a gateway records the claims."""
        return bool(self._claim_mask & self._get_bit(relay))

    def record_peer(self, gateway: int) -> None:
        self._peer_mask |= self._get_bit(gateway)

    def clear_peers(self) -> None:
        self._peer_mask = 0

    def shares_hub(self, gateway: int) -> bool:
        return bool(self._peer_mask & self._get_bit(gateway))

    def has_secondary_route(self, relay: int) -> bool:
        return bool(self._secondary_mask and self._secondary_mask & self._get_bit(relay))

    def is_avoided(self, relay: int) -> bool:
        return self._has_alternative and self.lacks_command(relay)

    def compare_neighbors(
        self, has_emergency: Callable[[], bool], is_uplink_isolated: bool, now_s: float
    ) -> None:
        """With `is_uplink_isolated`, this node's own uplink is a further route without a coordinator."""
        neighbors = [
            other
            for other in (self._neighbors if self._mask or is_uplink_isolated else ())
            if other.root
            and (other.has_uplink or self.lacks_command(other.address))
            and not self._neighbors.is_lost(other, now_s)
        ]
        lacks_command = [self.lacks_command(other.address) for other in neighbors]
        if all(lacks_command) or not (is_uplink_isolated or any(lacks_command)):
            self._difference_start_s, self._has_alternative = math.inf, False
            return
        self._difference_start_s = min(self._difference_start_s, now_s)
        delay_s = max(other.hop_count * other.interval_s for other in neighbors)
        hold_down_s = (_HOLD_DOWN_S + _HOLD_DOWN_INTERVAL_COUNT * delay_s) * self._context.time_scale
        self._has_alternative |= now_s > self._difference_start_s + hold_down_s or has_emergency()

    def _get_bit(self, relay: int) -> int:
        return 1 << self._context.roster.get_relay_index(relay) % _MASK_BITS
