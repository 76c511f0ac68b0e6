"""When a node transmits: by contention, or in slots that gateways book."""
