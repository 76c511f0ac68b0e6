"""Scenario files, their generators and site planning."""
