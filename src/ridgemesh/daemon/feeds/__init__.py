"""Live feeds to map servers, and the formats of maps and timelines.

Each feed sends the store's current state, so an outage needs no queue.
"""
