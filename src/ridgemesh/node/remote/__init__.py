"""Signed commands by which a coordinator restarts a relay or gateway, or changes its settings."""
