"""Node roles composed from the protocol layers, and their configuration."""
