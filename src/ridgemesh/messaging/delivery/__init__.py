"""The outbox, retries, reception and proofs of members' messages."""
