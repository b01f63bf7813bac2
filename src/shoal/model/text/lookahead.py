"""Reads what a model writes on by itself, after a token that its grammar refuses. It need not be JSON.

Each function raises `Undecided` until it has enough text. After `is_over`, no more comes.
"""

import contextlib
import re
from typing import Any

from shoal.model.text.meant import JSON, Number

MOST_TOKENS = 256

_COMMENT = re.compile(r"\s+(?:#|//|/\*).*")
_NULLS = ("nil", "null", "none", "nan")
_NEXT_MEMBER = r""",\s*(?:"[^"\n]*"|'\w+'|\w+)\s*:"""
_BARE = re.compile(rf"""(.*?)(?:[}}\]\n]|{_NEXT_MEMBER})""")
_BARE_ITEM = re.compile(r"(.*?)[,}\]\n]")
_GOES_ON_AS_JSON = re.compile(rf"[\s\]}},]*(?:{_NEXT_MEMBER}|,\s*[\[{{]|}}[<`])")
_CLOSING_QUOTE = re.compile(rf'"(?:\s*[\]}}]|\s*{_NEXT_MEMBER}|,? *\n)')


class Undecided(Exception):
    pass


def value_of(text: str, is_over: bool, is_item: bool) -> Any:
    """The value that the text begins with. `...` stands for whatever can't be read, or need not be."""
    if text.startswith("["):
        with contextlib.suppress(ValueError, RecursionError):
            first, end = JSON.raw_decode(items := text[1:].lstrip())
            if re.match(r"\s*,", items[end:]):
                return [first, ...]
    if text.startswith(('"', "[", "{")):
        with contextlib.suppress(ValueError, RecursionError):
            return JSON.raw_decode(text)[0]
    elif text.startswith("'"):
        if quoted := re.match(r"'([^\\\n]*?)'\s*[,}\]\n]", text):
            return quoted[1]
    elif bare := (_BARE_ITEM if is_item else _BARE).match(text + "\n" if is_over else text):
        return _word(_COMMENT.sub("", bare[1]).strip().removesuffix(","))
    if not is_over:
        raise Undecided
    return ...


def _word(word: str) -> Any:
    with contextlib.suppress(ValueError):
        if isinstance(number := JSON.decode(word), Number):
            return number
    return None if word.lower() in _NULLS else word


def continues_number(text: str, is_over: bool) -> bool:
    """Of the text after a number, as in 1,250."""
    if text == "," and not is_over:
        raise Undecided
    return bool(re.match(",[0-9]", text))


def continues_string(text: str, is_over: bool) -> bool:
    """Of the text after a quote: whether a later one on its line ends the string, as in "split(",")"."""
    if _GOES_ON_AS_JSON.match(text):
        return False
    line, has_ended, _ = text.lstrip(", \t\r\n").partition("\n")
    if _CLOSING_QUOTE.search(line + has_ended) or (is_over and line.endswith('"')):
        return True
    if not (has_ended or is_over):
        raise Undecided
    return False
