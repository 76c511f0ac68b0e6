"""P5 for the replies that never arrive: a gateway must be online, and must still list its contacts."""

import math
from collections import defaultdict
from typing import Any

from ridgemesh.backbone.packet import TUNNEL_SYNTHESIS_ADDRESS, BackbonePacket, DestinationType, PacketType
from ridgemesh.core.sizes import PUBLIC_KEY_BYTES
from ridgemesh.testbed.checker.contacts import CONTACT_LIFETIME_S
from ridgemesh.testbed.checker.context import INTERRUPTIONS, CheckContext
from ridgemesh.testbed.checker.radio_load import STATUS_AGE_MAX_S

RESTART_TIMEOUT_S = 60

_TUNNEL_COUNT = 2  # The gateway's own address and its handhelds have one each.
_TUNNEL_NAME = slice(PUBLIC_KEY_BYTES, PUBLIC_KEY_BYTES + 32)


class ReadinessChecker:
    """Judges one gateway. Without its tunnels the hub drops replies, which the reply check cannot see."""

    def __init__(self, context: CheckContext, name: str) -> None:
        self._context = context
        self._name = name
        self._booted_at_s = -math.inf
        self._tunnels: set[bytes] = set()  # Those opened since `_booted_at_s`.
        self._mention_times_s: defaultdict[str, dict[bytes, float]] = defaultdict(dict)  # By table and key.

    def record_outbound_packet(self, packet: BackbonePacket) -> None:
        is_member_address = self._context.district.is_member_address
        if packet.destination == TUNNEL_SYNTHESIS_ADDRESS:
            self.check_deadline()
            self._tunnels.add(packet.body[_TUNNEL_NAME])
        elif packet.destination_type is DestinationType.SINGLE and not is_member_address(packet.destination):
            now_s = self._context.scheduler.now_s
            if packet.packet_type in (PacketType.DATA, PacketType.LINK_REQUEST):
                self._mention_times_s["remote_addresses"][packet.destination] = now_s
            if packet.packet_type is PacketType.DATA:
                self._mention_times_s["awaited_proofs"][packet.compute_hash()] = now_s

    def record_status(self, status: dict[str, Any]) -> None:
        """Check that each table has a row for everything that was sent to outsiders in 30 minutes."""
        now_s = self._context.scheduler.now_s
        start_s = max(
            now_s - CONTACT_LIFETIME_S, self._context.get_interruption_end_s(self._name, "disk_loss")
        )
        for table, times_s in self._mention_times_s.items():
            mention_count = sum(start_s < time_s < now_s - STATUS_AGE_MAX_S for time_s in times_s.values())
            if status["whitelist"][table]["count"] < mention_count:
                self._context.record_violation("P5", self._name, f"forgot {table} within 30 minutes")

    def check_deadline(self) -> None:
        context = self._context
        booted_at_s = context.get_interruption_end_s(self._name, "crash")
        if booted_at_s != self._booted_at_s:
            self._booted_at_s, self._tunnels = booted_at_s, set()
        deadline_s = context.get_interruption_end_s(self._name, *INTERRUPTIONS) + RESTART_TIMEOUT_S
        if (
            math.isfinite(booted_at_s)
            and len(self._tunnels) < _TUNNEL_COUNT
            and context.scheduler.now_s > deadline_s
        ):
            detail = f"was not online {RESTART_TIMEOUT_S} s after its restart at {booted_at_s:.0f} s"
            context.record_violation("P5", self._name, detail)
