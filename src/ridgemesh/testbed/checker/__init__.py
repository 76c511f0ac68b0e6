"""The promise checker. It judges user events and bytes on the wire, and never reads a node's tables."""
