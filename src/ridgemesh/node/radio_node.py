"""The base class of every role with a radio."""

from collections.abc import Callable
from typing import Any

from ridgemesh.core.arena import Arena, Region
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.node.base import Node
from ridgemesh.node.context import NodeContext
from ridgemesh.node.health.report import ADDRESS, HealthSampler
from ridgemesh.node.updates.radio_exchange import RadioExchange
from ridgemesh.node.updates.updater import MembershipUpdater
from ridgemesh.radio.network import RadioNetwork
from ridgemesh.radio.routing.peers import PeerPort


class RadioNode(Node):
    updater: MembershipUpdater

    def __init__(
        self,
        context: NodeContext,
        arena: Arena,
        deliver_packet: Callable[[Packet, float], bool],
        now_s: float,
        peers: PeerPort | None = None,
        queue_region: Region | None = None,
    ) -> None:
        assert context.membership is not None and context.modem is not None
        self.context = context
        self.arena = arena
        self._health = HealthSampler(context.modem, now_s)
        self.updater = MembershipUpdater(context, arena, now_s)
        self.radio = RadioNetwork(
            role=context.role,
            short_address=context.membership.short_address,
            roster=context.membership.roster,
            district_key=context.membership.district_key,
            parameters=context.radio_parameters,
            modem=context.modem,
            arena=arena,
            random=context.random,
            deliver_packet=deliver_packet,
            now_s=now_s,
            updates=RadioExchange(context, self.updater, lambda: self.radio.congestion_level, now_s),
            peers=peers,
            queue_region=queue_region,
        )
        self.updater.subscribe_to_keys(self.radio.set_district_keys)

    def receive_radio_frame(self, frame: bytes, margin_db: float | None, now_s: float) -> None:
        self.radio.receive_frame(frame, margin_db, now_s)

    def handle_modem_ready(self, now_s: float) -> None:
        self.radio.handle_modem_ready(now_s)

    def get_timer(self) -> float:
        radio_timer_s, updater_timer_s = self.radio.get_timer(), self.updater.timer_s
        return radio_timer_s if radio_timer_s < updater_timer_s else updater_timer_s

    def handle_timer(self, now_s: float) -> None:
        self.updater.handle_timer(now_s)
        self.radio.handle_timer(now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        return {
            "role": self.context.role.name.lower(),
            "address": self.context.identity.address.hex(),
            "membership": self.updater.get_status(),
            "radio": self.radio.get_status(now_s),
            "state": {
                "budget_bytes": self.arena.budget_bytes,
                "allocated_bytes": self.arena.allocated_bytes,
                "tables": self.arena.get_buffer_sizes(),
            },
        }

    def _answer_probe(self, probe: bytes, now_s: float) -> None:
        """Answer a trace. A parent's probe is empty, and the acknowledgement of its frame is the answer."""
        if len(probe) == ADDRESS.size:
            self._send_health_packet(
                self._health.create_answer(probe, self.radio.get_status(now_s), now_s), now_s
            )

    def _send_health_packet(self, payload: bytes, now_s: float) -> None:
        assert self.context.membership is not None
        source = self.context.membership.short_address
        self.radio.send_packet(Packet(PacketKind.HEALTH, source, UPLINK_ADDRESS, payload), now_s)
