"""The gateway role: a relay with an uplink."""

from typing import Any

from ridgemesh.core.arena import Arena
from ridgemesh.gateway.boundary import Boundary
from ridgemesh.node.base import NodeContext
from ridgemesh.node.relay import RadioNode
from ridgemesh.node.updates.backbone_exchange import BackboneExchange


class GatewayNode(RadioNode):
    def __init__(self, context: NodeContext, now_s: float) -> None:
        assert context.membership is not None and context.uplink is not None and context.flash is not None
        arena = Arena(context.state_budget_bytes)
        self.boundary = Boundary(
            identity=context.identity,
            short_address=context.membership.short_address,
            roster=context.membership.roster,
            district_key=context.membership.district_key,
            radio_parameters=context.radio_parameters,
            uplink=context.uplink,
            flash=context.flash,
            arena=arena,
            random=context.random,
            now_s=now_s,
        )
        super().__init__(context, arena, self.boundary.receive_radio_packet, now_s)
        self.boundary.attach_radio(self.radio, now_s)
        self._updates = self.boundary.updates = BackboneExchange(self.updater, self.boundary.session)
        self.updater.subscribe_to_keys(self.boundary.set_district_keys)
        self.updater.listeners.append(self.boundary.handle_membership_change)

    def handle_uplink_connected(self, now_s: float) -> None:
        self.boundary.handle_uplink_connected(now_s)

    def handle_uplink_closed(self, now_s: float) -> None:
        self.boundary.handle_uplink_closed(now_s)

    def receive_uplink_bytes(self, data: bytes, now_s: float) -> None:
        self.boundary.receive_uplink_bytes(data, now_s)

    def get_timer(self) -> float:
        return min(super().get_timer(), self.boundary.get_timer(), self._updates.timer_s)

    def handle_timer(self, now_s: float) -> None:
        self.boundary.handle_timer(now_s)
        self._updates.handle_timer(now_s)
        super().handle_timer(now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        return super().get_status(now_s) | self.boundary.get_status()
