"""The small files that testify against a store carry a checksum."""

import zlib


def with_sum(data: bytes) -> bytes:
    return b"%08x %s" % (zlib.crc32(data), data)


def checked(summed: bytes) -> bytes:
    """Empty if it is damaged."""
    data = summed.partition(b" ")[2]
    return data if summed == with_sum(data) else b""
