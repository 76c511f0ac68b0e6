"""Identities, rosters, envelopes and proofs."""
