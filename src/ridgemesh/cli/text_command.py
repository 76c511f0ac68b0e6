"""Commands whose argument `words` is free text."""

import re

import click

_ESCAPE = "\0"  # No real argument contains it.


class TextCommand(click.Command):
    """Takes a word such as `-10C` for text, because no option starts with a digit."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        options = (parameter for parameter in self.params if isinstance(parameter, click.Option))
        value_names = {name for option in options if not option.is_flag for name in option.opts}
        escaped = [
            _ESCAPE + argument if re.match(r"-\d", argument) and previous not in value_names else argument
            for previous, argument in zip(["", *args], args, strict=False)
        ]
        remainder = super().parse_args(ctx, escaped)
        ctx.params["words"] = tuple(word.removeprefix(_ESCAPE) for word in ctx.params.get("words") or ())
        return remainder
