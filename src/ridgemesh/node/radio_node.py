"""The base class of every role with a radio."""

from typing import Any, TypeVar

from ridgemesh.core.arena import Arena
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.node.base import Node
from ridgemesh.node.certificates.radio_distributor import CertificateDistributor
from ridgemesh.node.context import NodeContext
from ridgemesh.node.health.report import ADDRESS, HealthSampler
from ridgemesh.node.updates.updater import MembershipUpdater
from ridgemesh.radio.network import RadioNetwork

NetworkT = TypeVar("NetworkT", bound=RadioNetwork)


class RadioNode(Node):
    """A subclass assigns the result of `_create_radio` to `radio` in its constructor."""

    updater: MembershipUpdater
    radio: RadioNetwork

    def __init__(self, context: NodeContext, now_s: float) -> None:
        assert context.membership is not None and context.modem is not None
        self.context = context
        self.arena = Arena(context.state_budget_bytes)
        self.updater = MembershipUpdater(context, self.arena, self, now_s)
        self._roster = context.membership.roster
        self._short_address = context.membership.short_address
        self._health = HealthSampler(context.modem, context.membership, now_s)

    def _create_radio(self, network_type: type[NetworkT], now_s: float, **arguments: Any) -> NetworkT:
        context = self.context
        assert context.modem is not None
        self._radio_updates = CertificateDistributor(
            context, self.updater, lambda: self.radio.congestion_level, self._list_cell_members, now_s
        )
        radio = network_type(
            short_address=self._short_address,
            roster=self._roster,
            district_key=self.updater.membership.district_key,
            parameters=context.radio_parameters,
            modem=context.modem,
            arena=self.arena,
            random=context.random,
            deliver_packet=self._receive_packet,
            now_s=now_s,
            updates=self._radio_updates,
            **arguments,
        )
        radio.set_district_keys(self.updater.list_district_keys())
        return radio

    def _list_cell_members(self) -> list[int]:
        return [handheld for handheld, next_hop in self.radio.list_routes() if next_hop == handheld]

    def handle_membership_change(self, now_s: float) -> None:
        self._radio_updates.handle_membership_change(now_s)
        self.radio.set_district_keys(self.updater.list_district_keys())

    def handle_alert_change(self, now_s: float) -> None:
        self._radio_updates.schedule_alerts(now_s)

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

    def _receive_packet(self, packet: Packet, now_s: float) -> bool:
        """Handle a packet that leaves the radio network here. Return False to refuse it."""
        raise NotImplementedError

    def _answer_probe(self, probe: bytes, now_s: float) -> None:
        """Answer a trace. A parent's probe is empty, and the acknowledgement of its frame is the answer."""
        if len(probe) == ADDRESS.size:
            self._send_health_packet(
                self._health.create_answer(probe, self.radio.get_status(now_s), now_s), now_s
            )

    def _send_health_packet(self, payload: bytes, now_s: float) -> None:
        self.radio.send_packet(Packet(PacketKind.HEALTH, self._short_address, UPLINK_ADDRESS, payload), now_s)
