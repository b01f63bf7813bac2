"""Tells a job's body from that of an ordinary request."""

import contextlib

import msgspec

from shoal.api.canonical import raw_fields
from shoal.text.fields import RequestError


class Outline(msgspec.Struct):
    """All that the choice of a fleet needs of a body."""

    model: str | None = None
    stream: bool | None = None


def outline_of(body: bytes) -> Outline:
    """Whatever is wrong with it, its parser will say."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return msgspec.json.decode(body, type=Outline)
    return Outline()


def without_background(body: bytes) -> bytes | None:
    """None unless the body asks for that."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        fields = raw_fields(body)
        if bytes(fields.pop("background", b"")) == b"true":
            if bytes(fields.get("store", b"")) == b"false":
                raise RequestError("a background response is stored, so 'store' can't be false", "store")
            return msgspec.json.encode(fields)
    return None
