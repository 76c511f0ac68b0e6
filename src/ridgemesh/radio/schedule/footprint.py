"""What a frame disturbs and what disturbs it, in a form that a gateway of another tree can test.

Signal i is "relay i transmits", and signal 64 + i is "a handheld that relay i hears transmits". Relay
indices are taken modulo 64, so two relays that share one can only appear to conflict more than they do.
"""

from collections.abc import Sequence
from typing import NamedTuple

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.radio.schedule.survey import HANDHELD_LINK_COUNT, RELAY_LINK_COUNT, Survey

_INDEX_MODULUS = 64
_ALL_RELAYS = (1 << _INDEX_MODULUS) - 1
_MASK_BYTES = 2 * _INDEX_MODULUS // 8
_EMITTED_COUNT_MAX = HANDHELD_LINK_COUNT + 1
_PROTECT_LOCAL = False
_HANDHELD_NOISE_DB_MIN = 0


class Footprint(NamedTuple):
    """Two bit masks of signals."""

    emitted: int
    harmful: int

    def encode(self) -> tuple[bytes, bytes]:
        """Return the numbers of the emitted signals, padded by repetition, and the mask of harmful ones."""
        signals, mask = b"", self.emitted
        while mask:
            signals += bytes((mask.bit_length() - 1,))
            mask ^= 1 << signals[-1]
        return (signals * _EMITTED_COUNT_MAX)[:_EMITTED_COUNT_MAX], self.harmful.to_bytes(_MASK_BYTES)

    def conflicts_with(self, emitted_signals: bytes, harmful_signals: bytes) -> bool:
        if self.emitted & int.from_bytes(harmful_signals):
            return True
        first, second, third, fourth = emitted_signals
        return bool(self.harmful & (1 << first | 1 << second | 1 << third | 1 << fourth))


def _list_margins(survey: Survey, roster: Roster) -> list[tuple[int, int]]:
    """Return the signal bit and the margin of each relay in `survey`."""
    margins = [(1 << link // 32 % _INDEX_MODULUS, link % 32) for link in survey.links]
    if survey.parent:
        margins.append((_get_relay_bit(survey.parent, roster), survey.parent_margin_db))
    return margins


def _get_relay_bit(relay: int, roster: Roster) -> int:
    return 1 << roster.get_relay_index(relay) % _INDEX_MODULUS


def compute_footprint(
    sender: Survey, receivers: Sequence[Survey], roster: Roster, capture_db: float
) -> Footprint:
    """Return the footprint of a frame between a node and its parent or children."""
    emitted = harmful = 0
    if roster.get_role(sender.address) is Role.HANDHELD:
        emitted = _get_relay_bit(sender.parent, roster) << _INDEX_MODULUS
        for bit, margin_db in _list_margins(sender, roster):
            emitted |= (bit << _INDEX_MODULUS) * (margin_db >= _HANDHELD_NOISE_DB_MIN)
    else:
        emitted = harmful = _get_relay_bit(sender.address, roster)
    for receiver in receivers:
        child = sender if sender.parent == receiver.address else receiver
        threshold_db = child.parent_margin_db - capture_db  # Margins are rounded, so equality is harmful.
        for bit, margin_db in _list_margins(receiver, roster):
            harmful |= bit * (margin_db >= threshold_db)
        if len(receiver.links) == RELAY_LINK_COUNT and receiver.links[-1] % 32 >= threshold_db:
            harmful |= _ALL_RELAYS  # The survey is full, so it may omit harmful relays.
        if roster.get_role(receiver.address) is not Role.HANDHELD:
            bit = _get_relay_bit(receiver.address, roster)
            harmful |= bit | bit << _INDEX_MODULUS
        elif _PROTECT_LOCAL:
            harmful |= emitted << _INDEX_MODULUS
    return Footprint(emitted, harmful)


def compute_tree_footprint(surveys: Sequence[Survey], roster: Roster) -> Footprint:
    """Return a footprint that covers every frame between the nodes of `surveys`."""
    relays = heard_by_handhelds = heard = 0
    for survey in surveys:
        bits = _ALL_RELAYS * (len(survey.links) == RELAY_LINK_COUNT)
        for link in survey.links:
            bits |= 1 << link // 32 % _INDEX_MODULUS
        heard |= bits
        if roster.get_role(survey.address) is Role.HANDHELD:
            heard_by_handhelds |= bits
        else:
            relays |= _get_relay_bit(survey.address, roster)
    return Footprint(
        relays | (relays | heard_by_handhelds) << _INDEX_MODULUS, relays | heard | relays << _INDEX_MODULUS
    )
