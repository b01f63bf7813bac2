"""What we print must not give a stranger control of the terminal, or its reader a secret."""

import re

# Control characters, line separators, overrides of the direction of text, and lone surrogates.
_UNSAFE = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")
# A URL's login, or a key in a header. Libraries quote both in their errors.
_SECRET = re.compile(r"(?<=://)[^/\s]+(?=@)|(?<=Bearer )[^\s'\"]{16,}")
_LONG_LINE = re.compile(r"^(.{600}).{5,}(.{300})$", re.MULTILINE)


def shortened(message: str) -> str:
    """It may quote any amount of its input. The place and the cause stand at a line's ends."""
    return _LONG_LINE.sub(r"\1 ... \2", message)


def printable(text: str, keep: str = "") -> str:
    return _UNSAFE.sub(lambda found: found[0] if found[0] in keep else "\ufffd", text)


def without_secrets(message: str) -> str:
    return _SECRET.sub("***", message)
