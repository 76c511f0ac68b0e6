"""An expired guest's emergency is accepted, whether it arrives in its own packet or in a holder's bundle."""

from contextlib import suppress

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.roster import Roster
from ridgemesh.custody.bundle import parse_bundle


def suspend_expiries(packet: Packet, roster: Roster) -> None:
    """If `packet` is an emergency, suspend the expiry of its source, and of the source of its bundle."""
    if packet.is_emergency:
        roster.suspend_expiry(packet.source)
        if packet.kind is PacketKind.BUNDLE:
            with suppress(MalformedPacketError):
                roster.suspend_expiry(parse_bundle(packet.payload).source)
