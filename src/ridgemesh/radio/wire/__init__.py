"""Conversion between bytes on the radio and validated values."""
