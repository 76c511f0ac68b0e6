"""The interfaces that custody requires of an endpoint's messaging and of a handheld's radio."""

from enum import IntEnum
from typing import NamedTuple, Protocol

from ridgemesh.core.radio_packet import Packet
from ridgemesh.custody.bundle import Bundle
from ridgemesh.custody.wire import CustodyStatus


class MessageClass(IntEnum):
    EMERGENCY = 0
    ROUTINE = 1
    GROUP_COPY = 2  # One copy of a group message. Its timeout does not cause a deposit at a gateway.
    POSITION = 3


class PendingMessage(NamedTuple):
    """A message in the outbox, which retries it regardless of custody."""

    id_prefix: bytes
    destination: int
    message_class: MessageClass
    is_for_handheld: bool
    has_timed_out: bool


class Custody(NamedTuple):
    """The last holder of a copy of a pending message."""

    status: CustodyStatus
    holder: int


class EndpointPort(Protocol):
    @property
    def pending_count(self) -> int: ...

    def list_pending_messages(self, now_s: float) -> list[PendingMessage]:
        """Return the messages for members that this node is to send, the oldest first."""

    def create_bundle(self, id_prefix: bytes, now_s: float) -> Bundle | None:
        """Return None if the pending message with `id_prefix` is too long, or must not be sent yet."""

    def open_bundle(self, bundle: Bundle, now_s: float) -> Bundle | None:
        """Save and show the message in `bundle`, and return its proof. Return None if it is not saved."""

    def apply_proof(self, proof: Bundle, now_s: float) -> None: ...


class NeighborRadio(Protocol):
    """A handheld's radio network."""

    @property
    def has_side_channel(self) -> bool:
        """Whether packets between handhelds have a channel of their own."""

    @property
    def is_intermittent(self) -> bool:
        """Whether this handheld receives only for a few seconds after each of its own packets."""

    def get_listening_channel(self, now_s: float) -> int:
        """Return what another handheld passes to `send_to_handhelds` to reach this one. It is below 16."""

    def get_cell_channel(self) -> int | None:
        """Return the channel of this handheld's cell, on which its dependents look for a route."""

    def follow_channel(self, channel: int | None, cell_channel: int | None) -> None:
        """Listen on the `channel` of an upstream, or with None on the default one."""

    def expedite_search(self, now_s: float) -> None:
        """Shorten the pauses of the scan for a relay, for the next minute."""

    def is_connected(self, now_s: float) -> bool:
        """Return whether a relay with an uplink is in range."""

    def is_isolated(self, now_s: float) -> bool:
        """Return whether each relay that routing knows is overdue. Congestion can cause that too."""

    @property
    def relay_frame_s(self) -> float:
        """When the last frame of any relay arrived at a usable level, even if it could not be verified."""

    def send_packet(self, packet: Packet, now_s: float) -> bool: ...

    def send_to_handhelds(
        self, packet: Packet, channel: int | None, awaits_answer: bool, now_s: float
    ) -> bool:
        """Transmit `packet` once without acknowledgement: to `channel`, or with None to all.

        Packets that are queued together must have one `channel`. A visit goes on only if one `awaits_answer`.
        """

    def is_queued(self, packet: Packet) -> bool: ...

    def cancel_packet(self, packet: Packet) -> None: ...
