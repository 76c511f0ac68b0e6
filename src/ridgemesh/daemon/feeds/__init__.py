"""Live feeds to map servers."""
