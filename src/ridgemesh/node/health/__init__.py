"""Health reports of relays and gateways, the coordinators' table of them, and route traces."""
