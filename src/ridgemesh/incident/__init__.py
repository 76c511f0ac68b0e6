"""Replication of the incident log between coordinators."""
