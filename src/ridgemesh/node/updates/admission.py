"""Describes a device's own membership state to its user."""

from datetime import UTC, datetime
from typing import TypedDict

from ridgemesh.crypto.certificate import RefusalCause
from ridgemesh.node.membership import Membership

_CONSEQUENCE = "Nobody receives its messages or its SOS."
_EMERGENCY_EFFECTS = {  # By whether the device has the newest district key.
    True: "Only its SOS and its emergency messages are received.",
    False: "Nobody receives its messages. Its SOS tells command only its call sign and a relay in range.",
}
_STATES = {
    RefusalCause.REVOKED: ("revoked", f"This device was revoked. {_CONSEQUENCE} Ask for a new device."),
    RefusalCause.EXPIRED: (
        "expired",
        "The admission of this device expired at {expiry}. {emergency_effect} Ask command to renew it.",
    ),
    RefusalCause.PREMATURE: (
        "refused",
        f"This device is not admitted yet, because its gateway lacks the newest statement. {_CONSEQUENCE}",
    ),
    RefusalCause.CONFLICT: (
        "refused",
        f"This device is not admitted, because another has its short address. {_CONSEQUENCE} "
        "Ask command to admit it again with a new key.",
    ),
}
_INVALID_STATE = (
    "refused",
    f"This device is not admitted, because its certificate is invalid. {_CONSEQUENCE} Ask for another.",
)


class Admission(TypedDict):
    state: str  # member, guest, expired, revoked or refused
    expires_at_s: int | None
    text: str | None  # Set only if the device is not admitted.


def format_expiry(expiry_s: int) -> str:
    return f"{datetime.fromtimestamp(expiry_s, UTC):%Y-%m-%d %H:%M} UTC"


def describe_admission(membership: Membership, gateway_refusal: RefusalCause | None) -> Admission:
    """The local statement and clock take precedence, because any member can forge `gateway_refusal`."""
    roster = membership.roster
    certificate = roster.certificates.get_certificate(roster.own_short_address)
    expiry_s = certificate.expiry_s if certificate and certificate.is_guest else None
    refusal = roster.get_refusal(roster.own_short_address) or gateway_refusal
    if refusal is None:
        return Admission(state="member" if expiry_s is None else "guest", expires_at_s=expiry_s, text=None)
    state, text = _STATES.get(refusal, _INVALID_STATE)
    effect = _EMERGENCY_EFFECTS[membership.key_epoch >= roster.key_epoch]
    text = text.format(expiry=format_expiry(expiry_s or 0), emergency_effect=effect)
    return Admission(state=state, expires_at_s=expiry_s, text=text)
