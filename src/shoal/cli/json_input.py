"""JSON objects on standard input. Each begins on a line of its own, and may go on over several."""

import io
import re
import sys
from collections.abc import Iterator
from typing import cast

from shoal.errors import BadInput
from shoal.system.texts import NOT_TEXT, decoded

_STRING = re.compile(rb'"(?:[^"\\]++|\\.)*+"?')


def read_objects(most_bytes: int) -> Iterator[tuple[int, bytes]]:
    """Each in UTF-8, with its first line's number. The caller refuses one that is broken or too long."""
    first, depth, body = 0, 0, bytearray()
    for number, line in _lines(most_bytes):
        if body and line.startswith(b"{") and not body.endswith((b"[", b",", b":")):
            break
        first, bare = first or number, _STRING.sub(b"", line)
        body += b"\n" + line if body else line
        depth += bare.count(b"{") + bare.count(b"[") - bare.count(b"}") - bare.count(b"]")
        if depth <= 0 or len(body) > most_bytes:
            yield first, bytes(body)
            first, depth, body = 0, 0, bytearray()
    if body:
        yield first, bytes(body)


def _lines(most_bytes: int) -> Iterator[tuple[int, bytes]]:
    """Those that are not blank. Files that were joined may each have begun with a byte order mark."""
    stream = sys.stdin.buffer  # A second buffer around a pipe's would wait until it is full.
    buffered = (
        stream if isinstance(stream, io.BufferedReader) else io.BufferedReader(cast(io.RawIOBase, stream))
    )
    text, number = decoded(buffered, "surrogateescape"), 1
    try:
        while line := text.readline(most_bytes + 2):
            if stripped := line.removeprefix("\ufeff").encode().strip():
                yield number, stripped
            number += 1
    except UnicodeError:
        raise BadInput(f"line {number} {NOT_TEXT}") from None
