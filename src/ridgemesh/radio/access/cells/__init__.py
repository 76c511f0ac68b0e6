"""Receiver-driven cells on several frequencies."""
