"""Scenarios, the radio model, the simulator, the process cluster and the promise checker."""
