"""The message database. All SQL is in this package."""
