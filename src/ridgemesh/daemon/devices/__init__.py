"""Modem drivers."""
