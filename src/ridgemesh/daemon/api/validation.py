"""Converts a request's body, query parameters and path segments to the types in `request_schema`."""

import json
from collections.abc import Mapping
from typing import Any, cast

from microdot import Request

from ridgemesh.core.errors import InputError
from ridgemesh.node.validation import convert_input


def parse_body(request: Request, body_type: type) -> dict[str, Any]:
    """Return the JSON body as the TypedDict `body_type`. A null field counts as absent."""
    try:
        body = json.loads(request.body or b"")
    except (ValueError, RecursionError) as error:
        raise InputError(f"request body is not valid JSON: {error}") from error
    fields = convert_input(body, dict[Any, Any], "request body")
    return parse_fields({name: value for name, value in fields.items() if value is not None}, body_type)


def parse_fields(fields: Mapping[str, Any], fields_type: type, name: str = "") -> dict[str, Any]:
    _check_names(fields, fields_type, f"{name} field".strip())
    return convert_input(fields, fields_type, name)


def parse_query(request: Request, query_type: type) -> dict[str, Any]:
    """Return the query parameters as the TypedDict `query_type`."""
    parameters = get_query_parameters(request)
    _check_names(parameters, query_type, "query parameter")
    return convert_input(parameters, query_type, is_strict=False)


def get_query_parameters(request: Request) -> dict[str, str]:
    for name in request.args:
        if len(cast(Any, request.args).getlist(name)) > 1:
            raise InputError(f"query parameter {name!r:.80} is given more than once")
    return {name: request.args[name] for name in request.args}


def parse_hexadecimal(name: str, text: str) -> bytes:
    try:
        return bytes.fromhex(text)
    except ValueError as error:
        raise InputError(f"{name} {text!r:.80} is not hexadecimal") from error


def _check_names(values: Mapping[str, Any], values_type: type, noun: str) -> None:
    """msgspec ignores the unknown keys of a TypedDict, which would hide a misspelled name."""
    for name in values:
        if name not in values_type.__annotations__:
            valid_names = ", ".join(values_type.__annotations__)
            expected = f"one of {valid_names}" if valid_names else "none"
            raise InputError(f"unknown {noun} {name!r:.80}, expected {expected}")
