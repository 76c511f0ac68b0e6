"""The sizes of the public values that several packages' formats share."""

ADDRESS_BYTES = 16
PUBLIC_KEY_BYTES = 64  # An X25519 key and an Ed25519 key.
SIGNATURE_BYTES = 64
NOTICE_ID_BYTES = 6
