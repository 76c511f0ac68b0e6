"""Durable outbox and inbox, retries and proofs."""
