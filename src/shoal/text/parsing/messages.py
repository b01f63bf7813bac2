"""Between a process and its parsers. Each message is its length, and then MessagePack."""

import struct

import msgspec

LENGTH = struct.Struct("<I")
IDLE_S = 120.0  # Then a reply's process ends, in case nobody has closed its socket.
OUT_OF_BOUNDS = "it takes too much time or memory"


class Tokens(msgspec.Struct, array_like=True):
    """An array, so that a parser of a release that has no revision here can't read it."""

    spellings: list[bytes]  # Empty for those that a reply does not show.
    ends: list[int]
    revision: int  # The asker's. Another release may have been installed since it started.


class Ask(msgspec.Struct, array_like=True):
    """The reply is now so many of the tokens so far, and then these."""

    kept: int
    tokens: list[int]
    masks: int  # How many to send, a token apart. The last is for after the whole reply.


class Mask(msgspec.Struct, array_like=True):
    bits: bytes = b""  # One for each token. Empty if the reply has left the grammar.
    failure: str = ""
    is_full: bool = False  # It failed for lack of room, which what it did for earlier tokens may have taken.


def framed(message: object) -> bytes:
    packed = msgspec.msgpack.encode(message)
    return LENGTH.pack(len(packed)) + packed
