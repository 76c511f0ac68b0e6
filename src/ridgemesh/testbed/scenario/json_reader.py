"""Typed access to JSON objects, with errors that name the field."""

from collections.abc import Collection
from typing import Any

from ridgemesh.core.errors import InputError


class ObjectReader:
    """Reads the fields of the JSON object at `path`, which every error names."""

    def __init__(self, value: object, path: str) -> None:
        if not isinstance(value, dict):
            raise InputError(f"{path} is {value!r:.60}, expected an object")
        self.values: dict[str, Any] = value
        self.path = path

    def create_error(self, key: str, expected: str) -> InputError:
        found = f"{self.values[key]!r:.60}" if key in self.values else "missing"
        return InputError(f"{self.path}.{key} is {found}, expected {expected}")

    def has_value(self, key: str) -> bool:
        return self.values.get(key) is not None

    def read_object(self, key: str) -> "ObjectReader":
        if not isinstance(self.values.get(key), dict):
            raise self.create_error(key, "an object")
        return ObjectReader(self.values[key], f"{self.path}.{key}")

    def read_items(self, key: str) -> list[tuple[Any, str]]:
        """Return each element of the list at `key` with its path."""
        if not isinstance(self.values.get(key), list):
            raise self.create_error(key, "a list")
        return [(item, f"{self.path}.{key}[{index}]") for index, item in enumerate(self.values[key])]

    def read_number(self, key: str, minimum: float = 0, maximum: float = 1e9) -> float:
        value = self.values.get(key)
        if isinstance(value, bool) or not isinstance(value, int | float) or not minimum <= value <= maximum:
            raise self.create_error(key, f"a number from {minimum:g} to {maximum:g}")
        return value

    def read_integer(self, key: str, minimum: float = 0, maximum: float = 1e9) -> int:
        value = self.read_number(key, minimum, maximum)
        if value % 1:
            raise self.create_error(key, "an integer")
        return int(value)

    def read_string(self, key: str) -> str:
        value = self.values.get(key)
        if not isinstance(value, str) or value.encode(errors="replace").decode() != value:
            raise self.create_error(key, "a string of valid Unicode")
        return value

    def read_choice(self, key: str, choices: Collection[str], default: str | None = None) -> str:
        value = str(self.values[key] if self.has_value(key) else default).lower()
        if value not in choices:
            raise self.create_error(key, f"one of {', '.join(choices)}")
        return value
