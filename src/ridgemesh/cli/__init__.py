"""The `ridgemesh` command."""
