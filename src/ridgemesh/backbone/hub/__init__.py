"""The embedded backbone hub and its federation."""
