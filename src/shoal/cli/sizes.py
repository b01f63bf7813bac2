"""Sizes as people type them: 1GB, 1.5 GiB, 800mb."""

import re

import click

MAX_BYTES = 1 << 50
_SIZE = re.compile(r"\s*(\d+(?:\.\d+)?|\.\d+)\s*(?:([kmgt])(i?))?b?\s*", re.IGNORECASE)


class ByteSize(click.ParamType[int]):
    name = "size"

    def __init__(self, least_bytes: int = 1) -> None:
        self._least_bytes = least_bytes  # Any less is taken for a number whose unit was forgotten.

    def convert(self, value: object, param: click.Parameter | None, ctx: click.Context | None) -> int:
        match = _SIZE.fullmatch(str(value))
        if match is None:
            self.fail(f"{value!r} is not a size such as 800MB or 1.5GB", param, ctx)
        number, prefix, binary = match.groups()
        power = "kmgt".index(prefix.lower()) + 1 if prefix else 0
        size_bytes: float = float(number) * (1024 if binary else 1000) ** power
        if not 1 <= size_bytes <= MAX_BYTES:
            self.fail(f"{value!r} is not between one byte and 1024 TiB", param, ctx)
        if size_bytes < self._least_bytes:
            self.fail(f"{value!r} is only {size_bytes:.0f} bytes: did you mean {number}GB?", param, ctx)
        return round(size_bytes)
