"""Compression of short texts."""
