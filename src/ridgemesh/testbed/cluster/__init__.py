"""Replays a scenario in real time, with each node in a daemon process."""
