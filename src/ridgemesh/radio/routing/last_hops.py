"""Finds a handheld that its relay no longer reaches.

The relays in range overhear the failing last hop. Those that have heard the handheld are near it, so their
paging requests arrive a minute sooner than those of its root, and cost only a few beacons.
"""

from typing import NamedTuple

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.frame import Frame

_HANDHELD_COUNT = 96
_PAGING_FRAME_COUNTS = 3, 6  # A second attempt often follows a lost acknowledgement.


class _Handheld(NamedTuple):
    address: int
    frame_count: int  # Of the frames that asked it for an acknowledgement since it was last heard.


class LastHopMonitor:
    """A full table forgets the handheld that was heard least recently."""

    def __init__(self, context: RadioContext) -> None:
        self._handhelds = AddressTable(context.arena, "radio_near_handhelds", _HANDHELD_COUNT, "B", _Handheld)

    def observe_frame(self, frame: Frame) -> list[int]:
        """Return the handhelds to page."""
        if frame.advertisement is None:
            self._handhelds.remove_record(frame.sender)
            self._handhelds.put_record(_Handheld(frame.sender, 0))
            return []
        for hop in frame.hops:  # This relay may have missed the answer itself.
            if hop.is_upward and self._handhelds.get_record(hop.packet.source):
                self._handhelds.put_record(_Handheld(hop.packet.source, 0))
        next_hops = dict.fromkeys(
            hop.next_hop for hop in frame.hops if hop.packet.kind is not PacketKind.PROOF
        )
        silent_handhelds = []
        for address, frame_count in filter(None, map(self._handhelds.get_record, next_hops)):
            self._handhelds.put_record(_Handheld(address, min(frame_count + 1, 255)))
            silent_handhelds += [address] * (frame_count + 1 in _PAGING_FRAME_COUNTS)
        return silent_handhelds
