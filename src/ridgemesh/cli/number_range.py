"""The type of the options that take a bounded number."""

import math
from typing import Any

import click


class NumberRange(click.FloatRange):
    """Also refuses NaN, which passes every comparison with a limit."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        number = super().convert(value, param, ctx)
        if math.isnan(number):
            self.fail(f"{value!r} is not a number.", param, ctx)
        return number
