"""Relay trees, and the route to each handheld."""
