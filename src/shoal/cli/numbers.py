"""Numbers as people type them."""

import math
from typing import Any

import click


class Number(click.FloatRange):
    """Click's own range takes NaN, which fails no comparison, and infinity on a side without a bound."""

    name = "number"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        number = super().convert(value, param, ctx)
        if not math.isfinite(number):
            self.fail(f"{value!r} is out of range: it must be a finite number.", param, ctx)
        return number
