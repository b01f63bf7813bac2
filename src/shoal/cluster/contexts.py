"""Each engine's longest context, which its fleet's fronts keep in the store. It counts while it is away."""

import msgspec

KEY = "contexts"


class Seen(msgspec.Struct):
    at_s: float
    contexts: dict[str, int]  # By version.


def decode(value: bytes) -> dict[str, Seen]:
    """By engine."""
    return msgspec.msgpack.decode(value, type=dict[str, Seen]) if value else {}


def held_of(version: str, contexts: dict[str, int]) -> int:
    """An engine that left before it loaded this version counts for what it held of others."""
    return contexts.get(version, max(contexts.values(), default=0))
