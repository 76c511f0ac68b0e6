"""Validation of the API's request bodies, query parameters and path segments."""

import json
import re
import sys
from typing import Any, cast

from microdot import Request

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.schema import PAGE_SIZE_MAX

INTEGER_RANGE = range(2**63)
PAGE_SIZE_RANGE = range(1, PAGE_SIZE_MAX + 1)

_TYPE_DESCRIPTIONS = {
    str: "a string",
    dict: "an object",
    list: "an array",
    float: "a number",
    bool: "true or false",
}


def get_query_parameters(request: Request) -> dict[str, str]:
    for name in request.args:
        if len(cast(Any, request.args).getlist(name)) > 1:
            raise InputError(f"query parameter {name!r:.80} is given more than once")
    return {name: request.args[name] for name in request.args}


def parse_integers(parameters: dict[str, str], **ranges: range) -> dict[str, Any]:
    """Return `parameters` as integers. Each must be named in `ranges` and lie within its range."""
    for name, text in parameters.items():
        limits = ranges.get(name)
        if limits is None:
            raise InputError(f"unknown query parameter {name!r:.80}")
        if not text.isdecimal() or len(text) > 20 or int(text) not in limits:
            raise InputError(f"{name} is {text!r:.80}, expected an integer from {limits[0]} to {limits[-1]}")
    return {name: int(text) for name, text in parameters.items()}


def parse_query(request: Request, **ranges: range) -> dict[str, Any]:
    return parse_integers(get_query_parameters(request), **ranges)


def parse_hexadecimal(name: str, text: str) -> bytes:
    try:
        return bytes.fromhex(text)
    except ValueError as error:
        raise InputError(f"{name} {text!r:.80} is not hexadecimal") from error


def parse_body(request: Request, **field_types: type) -> dict[str, Any]:
    """Return the JSON body's fields that are not null, after checking their names and types."""
    try:
        body = json.loads(request.body or b"")
    except (ValueError, RecursionError) as error:
        raise InputError(f"request body is not valid JSON: {error}") from error
    if not isinstance(body, dict):
        raise InputError("request body must be a JSON object")
    values = {name: value for name, value in body.items() if value is not None}
    for name, value in values.items():
        field_type = field_types.get(name)
        if field_type is None:
            raise InputError(f"unknown field {name!r:.80}, expected one of {', '.join(field_types)}")
        if type(value) is not field_type and (type(value), field_type) != (int, float):
            raise InputError(f"{name} is {value!r:.80}, expected {_TYPE_DESCRIPTIONS[field_type]}")
        items = [*value, *value.values()] if field_type is dict else value if field_type is list else [value]
        for item in items:
            _check_scalar(name, item)
    return values


def _check_scalar(name: str, value: object) -> None:
    """Refuse what JSON can express but UTF-8, floating-point arithmetic or a flat field cannot."""
    if isinstance(value, dict | list):
        raise InputError(f"{name} contains a nested object or array")
    if isinstance(value, str) and re.search("[\ud800-\udfff]", value):
        raise InputError(f"{name} is not valid Unicode")
    if isinstance(value, int | float) and not abs(value) <= sys.float_info.max:
        raise InputError(f"{name}={value!r:.80} is not a finite number")
