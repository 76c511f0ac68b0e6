"""The state of a search beyond its messages: segments, people, the briefing, clues and the radio log."""
