"""Durable outbox and inbox, retries and proofs. `messenger.py` is the entry point."""
