"""Validates decoded JSON and TOML with msgspec. An error names the field, its value and what is expected."""

import re
import reprlib
import sys
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, inspect

from ridgemesh.core.errors import InputError

# Python's JSON decoder admits lone surrogates, NaN and infinity.
Text = Annotated[str, Meta(pattern="^[^\ud800-\udfff]*$", description="a string of valid Unicode")]
Number = Annotated[float, Meta(ge=-sys.float_info.max, le=sys.float_info.max, description="a finite number")]
# Each name costs a scan of the roster, during which the node does nothing else.
Names = Annotated[list[Text], Meta(max_length=100, description="an array of at most 100 names")]

_T = TypeVar("_T")

_MISSING = object()
_REPR = reprlib.Repr()
_REPR.maxstring = 80


def convert_input(value: object, input_type: type[_T], name: str = "", *, is_strict: bool = True) -> _T:
    """Return `value` as `input_type`, or raise `InputError` with a path that starts at `name`.

    Unless `is_strict`, a string may stand for a number or a boolean, and a whole float for an integer.
    """
    try:
        return msgspec.convert(value, input_type, strict=is_strict)
    except msgspec.ValidationError as error:
        raise _explain_error(str(error), value, inspect.type_info(input_type), name) from error
    except UnicodeEncodeError as error:
        raise InputError(f"{name or 'input'} has invalid Unicode in {_REPR.repr(error.object)}") from error


def create_field_error(path: str, value: object, expected: str) -> InputError:
    try:
        found = "missing" if value is _MISSING else _REPR.repr(value)
    except ValueError:  # Python does not print an integer with thousands of digits.
        found = "too large"
    return InputError(f"{path.lstrip('.') or 'input'} is {found}, expected {expected}")


def _explain_error(message: str, value: Any, value_type: Any, path: str) -> InputError:
    """msgspec's `message` gives the path of the invalid field, but neither its value nor all its limits."""
    location = re.search(r" - at `\$([^`]*)`$", message)
    steps: list[str] = re.findall(r"\w+", location[1]) if location else []
    for step in steps + re.findall(r"^Object missing required field `(\w+)`", message):
        while isinstance(value_type, inspect.Metadata | inspect.UnionType):  # Every union is `X | None`.
            value_type = value_type.type if isinstance(value_type, inspect.Metadata) else value_type.types[0]
        value = value[int(step)] if step.isdecimal() else value.get(step, _MISSING)
        if isinstance(value_type, inspect.ListType):
            path, value_type = f"{path}[{step}]", value_type.item_type
        else:
            fields = enumerate(value_type.fields)
            field = next(field for index, field in fields if step in (field.encode_name, str(index)))
            path, value_type = f"{path}.{field.encode_name}", field.type
    return create_field_error(path, value, _describe_type(value_type))


def _describe_type(value_type: inspect.Type) -> str:
    match value_type:
        case inspect.Metadata(extra_json_schema={"description": description}):
            return str(description)
        case inspect.UnionType(types=[first_type, *_]):
            return _describe_type(first_type)
        case inspect.LiteralType(values=values):
            return ("one of " if len(values) > 1 else "") + ", ".join(map(str, values))
        case inspect.IntType(ge=minimum, le=maximum):
            return "an integer" if minimum is None else f"an integer from {minimum} to {maximum}"
        case inspect.FloatType(ge=lower_limit, le=upper_limit):
            return "a number" if lower_limit is None else f"a number from {lower_limit:g} to {upper_limit:g}"
        case inspect.BoolType():
            return "true or false"
        case inspect.StrType():
            return "a string"
        case inspect.ListType():
            return "an array"
    return "an object"
