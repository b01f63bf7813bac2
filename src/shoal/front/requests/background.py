"""Tells a job's body from that of an ordinary request."""

import contextlib

import msgspec

from shoal.api.canonical import raw_fields
from shoal.text.fields import RequestError


def without_background(body: bytes) -> bytes | None:
    """None unless the body asks for that."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        fields = raw_fields(body)
        if bytes(fields.pop("background", b"")) == b"true":
            if bytes(fields.get("store", b"")) == b"false":
                raise RequestError("a background response is stored, so 'store' can't be false", "store")
            return msgspec.json.encode(fields)
    return None
