"""Reads what a model writes on by itself, after a token that its grammar refuses. It need not be JSON.

Each function raises `Undecided` until it has enough text. After `is_over`, no more comes.
"""

import contextlib
import re
from typing import Any

from shoal.model.text.meant import JSON, Number

MOST_TOKENS = 256

_COMMENT = re.compile(r"\s+(?:#\s|//|/\*).*")
_NULL = re.compile("(?i:nil|null|none)|NaN|nan")
_NEXT_MEMBER = r""",\s*(?:"[^"\n]*"|'\w+'|\w+)\s*:"""
_BARE = re.compile(rf"""(.*?)(?:[}}\]\n]|{_NEXT_MEMBER})""")
_BARE_ITEM = re.compile(r"(.*?)[,}\]\n]")
_GOES_ON_AS_JSON = re.compile(rf"[\s\]}},]*(?:{_NEXT_MEMBER}|,\s*[\[{{]|}}[<`])")
_ENDS_QUOTED = re.compile(rf",?\s*[\]}}]|\s*\n|\s+(?:#|//|/\*)|\s*{_NEXT_MEMBER}")
_MAY_END_QUOTED = re.compile(r"\s*(?:/|,[^\]}]*)?")
_AMID_NUMBER = r'(?:, ?|["#<])'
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
            value, end = JSON.raw_decode(text)
            return value if text[0] != '"' or _ends_quoted(text[end:], is_over, is_item) else ...
    elif text.startswith("'"):
        if quoted := re.match(r"'([^\\\n]*?)'(?=\s*[,}\]\n])", text):
            return quoted[1] if _ends_quoted(text[quoted.end() :], is_over, is_item) else ...
    elif bare := (_BARE_ITEM if is_item else _BARE).match(text + "\n" if is_over else text):
        word = _COMMENT.sub("", bare[1]).strip().removesuffix(",")
        return ... if re.search(r"[\[{]", word) else _word(word)  # The bracket after it may be its own.
    if not is_over:
        raise Undecided
    return ...


def _ends_quoted(text: str, is_over: bool, is_item: bool) -> bool:
    """Of the text after a value in quotes: whether none of it belongs to that, as in "5" million."""
    if _ENDS_QUOTED.match(text) or (is_item and text.lstrip().startswith(",")):
        return True
    if _MAY_END_QUOTED.fullmatch(text) and not is_over:
        raise Undecided
    return not text.strip(", ")


def _word(word: str) -> Any:
    with contextlib.suppress(ValueError):
        if isinstance(number := JSON.decode(word), Number):
            return number
    return None if _NULL.fullmatch(word) else word


def continues_number(text: str, is_over: bool) -> bool:
    """Of the text after a number, as in 1,250."""
    if re.fullmatch(_AMID_NUMBER, text) and not is_over:
        raise Undecided
    return bool(re.match(f"{_AMID_NUMBER}[0-9]", text))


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
