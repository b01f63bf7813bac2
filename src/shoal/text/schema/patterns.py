"""Reads a schema's `pattern`, for whoever builds something of its parts."""

import re
import sys
from collections.abc import Callable
from typing import Protocol, TypeVar

import regex

from shoal.text.schema.rules import Unsupported

MAX_GROUP_DEPTH = 50

_TIMES = {"*": "{0,}", "+": "{1,}", "?": "{0,1}"}
_FLAGS = re.compile(r"(?:\(\?[isu]+\))*")
_SYNTAX = re.compile(
    r"""(?P<open>\((?:\?:|\?P?<\w+>|(?!\?)))
    | (?P<close>\)) | (?P<bar>\|) | (?P<start>\^|\\A) | (?P<end>\$|\\[zZ])
    | (?P<times>[*+?]|\{\d{1,6}(?:,\d{0,6})?\})\??
    | (?P<unsupported>\(\?.?|\\[bBGKRXgk1-9]|\{\d+(?:,\d*)?\})
    | (?P<one>\[\^?\]?(?:\[:\w+:\]|\\.|[^\]\\])*\]
        | \\[pPN]\{[^}]*\} | \\U.{8} | \\u.{4} | \\x.. | \\[pP]. | \\. | .)""",
    re.VERBOSE | re.DOTALL,
)

P = TypeVar("P")


class Joiner(Protocol[P]):
    def choice(self, parts: list[P]) -> P: ...

    def row(self, parts: list[P]) -> P: ...

    def times(self, part: P, least: int, most: int | None) -> P: ...


def read_pattern(pattern: str, one: Callable[[str, str], P], anchors: tuple[P, P], joiner: Joiner[P]) -> P:
    """`one` gets the flags, and an atom that stands for one character. `anchors` are `^` and `$`."""

    def group(branches: list[list[P]]) -> P:
        return joiner.choice(list(map(joiner.row, branches)))

    flags, previous = "".join(_FLAGS.findall(pattern)[:1]), None
    groups: list[list[list[P]]] = [[[]]]  # Those that are open, as their branches' terms.
    for piece in _SYNTAX.finditer(pattern, len(flags)):
        kind, terms = piece.lastgroup, groups[-1][-1]
        if kind == "one":
            terms.append(one(flags, piece[kind]))
        elif kind in ("start", "end"):
            terms.append(anchors[kind == "end"])
        elif kind == "times" and previous in ("one", "close"):
            terms[-1] = joiner.times(terms[-1], *_counts(piece[kind]))
        elif kind == "bar":
            groups[-1].append([])
        elif kind == "open" and len(groups) < MAX_GROUP_DEPTH:
            groups.append([[]])
        elif kind == "close" and len(groups) > 1:
            closed = group(groups.pop())
            groups[-1][-1].append(closed)
        else:
            raise Unsupported(f"a pattern has '{piece[0]}' where it can't be enforced")
        previous = kind
    if len(groups) > 1:
        raise Unsupported("a pattern has an unclosed group")
    return group(groups[0])


def last_told_apart(atom: str) -> int:
    """It treats all later code points as it does this one."""
    if max(atom) >= "\uffff" or re.search(r"\\([pP]|u[fF]{4}|[UN])", atom):
        return sys.maxunicode
    return 0x80 if atom.isascii() and not re.search(r"\\[sSux0-7]", atom) else 0xFFFF


def runs_of(flags: str, atom: str) -> regex.Pattern[str]:
    """As in JavaScript, digits and word characters are ASCII's."""
    names_class = re.search(r"\\[dDwW]", atom) and not re.search(r"\\[pP]", atom)
    is_ascii = last_told_apart(atom) == 0x80 or bool(names_class)
    try:
        return regex.compile(f"{flags.replace('u', 'V0')}{'(?a)' * is_ascii}{atom}+")
    except (regex.error, ValueError, ArithmeticError) as error:
        raise Unsupported(f"a pattern has '{atom[:40]}', which is invalid: {error}") from None


def _counts(times: str) -> tuple[int, int | None]:
    least, comma, rest = _TIMES.get(times, times)[1:-1].partition(",")
    most = int(rest) if rest else None if comma else int(least)
    if most is not None and most < int(least):
        raise Unsupported(f"a pattern has '{times}', which is invalid")
    return int(least), most
