"""Versioned records: shared state that any two replicas merge to the same result."""
