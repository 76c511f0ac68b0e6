"""Demand-driven, conflict-aware channel access. docs/channel-access.md describes the design."""
