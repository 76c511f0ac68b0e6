"""Relay trees, and the location of each handheld."""
