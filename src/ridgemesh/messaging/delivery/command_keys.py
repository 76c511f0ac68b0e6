"""The keys of messages to and from `command`. journal/command.md has the alternatives.

A message to `command` is a pairwise envelope for the roster's command key.

A message from `command` is encrypted by whichever coordinator transmits it, and its id is salted by the
pairwise key of its author. It therefore stays readable while a new command key spreads.
"""

import hmac
from collections.abc import Iterator
from functools import lru_cache

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from ridgemesh.crypto.command_key import unwrap_command_keys
from ridgemesh.crypto.envelope import MessageKey
from ridgemesh.crypto.identity import exchange_keys
from ridgemesh.crypto.key_chain import derive_earlier_key
from ridgemesh.crypto.proof import compute_message_id
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, Member, Role
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import COMMAND_RECIPIENT, OutboxMessage

MISSING_KEY_WARNING = (
    "The roster has no key for command, so messages to command cannot be sent, "
    "and an SOS goes to each coordinator by name. "
    "Run `ridgemesh district upgrade` on the authority's computer, and publish the result."
)

_KEY_CACHE_SIZE = 2048


class CommandKeys:
    def __init__(self, context: MessagingContext) -> None:
        self._context = context
        self._own_key, self._own_address = context.identity.exchange_key, context.identity.address
        self._get_key = lru_cache(_KEY_CACHE_SIZE)(_derive_key)
        self._get_private_keys = lru_cache(1)(self._unwrap_private_keys)
        self._get_legacy_key = lru_cache(4)(self._derive_legacy_key)

    @property
    def is_key_missing(self) -> bool:
        roster = self._context.roster
        return bool(roster and not roster.get_command_key() and roster.list_short_addresses(Role.COORDINATOR))

    def get_send_key(self, recipient: bytes = COMMAND_RECIPIENT) -> MessageKey:
        """Return the key for `command`.

        Without a command key, it only salts ids, and attempts include the salt.
        """
        assert self._context.roster is not None
        record = self._context.roster.get_command_key()
        return self._derive_send_key(record.public_key, recipient) if record else self._get_legacy_key(0)

    def find_salt(self, message: OutboxMessage, canonical_message: bytes) -> bytes | None:
        """Return the salt of the id of `message`, which is for `command` and may predate its current key."""
        for key in self._generate_used_keys(message.key_generation or 0):
            if compute_message_id(key, canonical_message) == message.message_id:
                return key.salt
        return None

    def generate_receive_keys(
        self, sender: Member, recipient: bytes = COMMAND_RECIPIENT
    ) -> Iterator[MessageKey]:
        """Yield the keys with which `sender` may have written to `command`, the most likely first."""
        roster = self._context.roster
        assert roster is not None
        for private_key in self._get_private_keys(
            roster.get_fingerprint(), roster.count_accepted_generations()
        ):
            yield self._get_key(private_key, sender.public_key, sender.address, recipient)

    def get_outbound_key(self, recipient: Member) -> MessageKey:
        """Return the key with which this coordinator transmits a message from `command`."""
        return self._get_key(self._own_key, recipient.public_key, COMMAND_RECIPIENT, recipient.address)

    def get_inbound_key(self, coordinator: Member) -> MessageKey:
        """Return the key with which `coordinator` transmits a message from `command` to this node."""
        return self._get_key(self._own_key, coordinator.public_key, COMMAND_RECIPIENT, self._own_address)

    def _derive_send_key(self, public_key: bytes, recipient: bytes = COMMAND_RECIPIENT) -> MessageKey:
        return self._get_key(self._own_key, public_key, self._own_address, recipient)

    def _generate_used_keys(self, legacy_generation: int) -> Iterator[MessageKey]:
        roster = self._context.roster
        assert roster is not None
        yield from (
            self._derive_send_key(record.public_key) for record in reversed(roster.list_command_keys())
        )
        yield from (self._derive_send_key(m.public_key) for m in roster if m.role is Role.COORDINATOR)
        yield self._get_legacy_key(legacy_generation)

    def _unwrap_private_keys(
        self, roster_fingerprint: bytes, generation_count: int
    ) -> list[X25519PrivateKey]:
        """`roster_fingerprint` is the key of the result cache."""
        context, roster = self._context, self._context.roster
        assert roster is not None
        records = roster.list_command_keys()
        return unwrap_command_keys(
            context.identity, context.short_address, roster.authority_public_key, records, generation_count
        )

    def _derive_legacy_key(self, generation: int) -> MessageKey:
        """Return the key that salted the ids of messages to `command` in a database of schema 3."""
        last_key = hmac.digest(self._context.identity.private_key, b"ridgemesh command key 1", "sha256")
        secret = derive_earlier_key(last_key, MEMBER_COUNT_MAX - generation)[:16]
        return MessageKey(secret, self._own_address, COMMAND_RECIPIENT)


def _derive_key(
    private_key: X25519PrivateKey, public_key: bytes, sender: bytes, recipient: bytes
) -> MessageKey:
    return MessageKey(exchange_keys(private_key, public_key), sender, recipient)
