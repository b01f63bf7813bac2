"""JSON's strings, as terminals. Any character may be written as itself or as any of its escapes.

llguidance's own strings allow one spelling, and so turn a model that begins another to a wrong character.
"""

import functools
import sys
from collections.abc import Iterator

from shoal.text.schema.anchors import END, START, Part, Parts
from shoal.text.schema.patterns import last_told_apart, read_pattern, runs_of
from shoal.text.schema.rules import NO_TEXT, Rules, Unsupported, repeated

Spans = tuple[tuple[int, int], ...]  # Of code points, each with both its ends.

QUOTE = r'"\""'
_ALL: Spans = ((0, sys.maxunicode),)
_CHARACTERS: Spans = ((0, 0xD7FF), (0xE000, sys.maxunicode))
_AS_THEMSELVES: Spans = ((0x20, 0x21), (0x23, 0x5B), (0x5D, 0xD7FF), (0xE000, sys.maxunicode))
_BREAKS_AND_TAB: Spans = ((0x09, 0x0A), (0x0D, 0x0D))
_IN_ONE_ESCAPE: Spans = ((0, 0xD7FF), (0xE000, 0xFFFF))
_SHORT_ESCAPES = dict(zip('"\\/\b\f\n\r\t', ['"', r"\\", r"\/", *"bfnrt"], strict=True))

_DATE = (
    r"\d{4}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)"
    r"|(\d\d(0[48]|[2468][048]|[13579][26])|([02468][048]|[13579][26])00)-02-29"
)
_CLOCK = r"([01]\d|2[0-3]):[0-5]\d"
# A part that can't end the string is limited, or a model that wants to end there would be pushed on for ever.
_DIGITS, _SCHEME, _LOCAL_PART = r"\d{1,20}", r"[a-zA-Z][a-zA-Z\d+.-]{0,39}", "^[^@]{1,64}@"
# A leap second is the last of a day in UTC.
_TIME = rf"({_CLOCK}:[0-5]\d(\.{_DIGITS})?([zZ]|[+-]{_CLOCK})|23:59:60(\.{_DIGITS})?([zZ]|[+-]00:00))"
_HOURS = "T(#H(#M)?(#S)?|#M(#S)?|#S)"
_LABEL = r"[a-zA-Z\d]([a-zA-Z\d-]{0,61}[a-zA-Z\d])?"
_OCTET = r"(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)"
_IPV4 = rf"{_OCTET}(\.{_OCTET}){{3}}"
_HEX = r"[a-fA-F\d]"
_HEXTET = f"{_HEX}{{1,4}}"
_IPV6 = "|".join(
    [f"({_HEXTET}:){{6}}({_HEXTET}:{_HEXTET}|{_IPV4})", f"({_HEXTET}:){{7}}:"]
    + [f"({_HEXTET}:){{{n}}}{'' if n else ':'}:(({_HEXTET}:){{0,{6 - n}}}{_HEXTET})?" for n in range(7)]
    + [f"({_HEXTET}:){{{n}}}{'' if n else ':'}:({_HEXTET}:){{0,{5 - n}}}{_IPV4}" for n in range(6)]
)
_MAIL_WORD = r"[\w!#$%&'*+/=?^`{|}~-]+"
_IN_HOST = rf"([\w.~!$&'()*+,;=-]|%{_HEX}{{2}})"
_AUTHORITY = rf"(({_IN_HOST}|:)*@)?({_IN_HOST}*|\[({_IPV6})\])(:\d*)?"
_IN_PATH = f"({_IN_HOST}|[:@])"
_PATH = f"//{_AUTHORITY}(/{_IN_PATH}*)*|/?({_IN_PATH}+(/{_IN_PATH}*)*)?"
_QUERY = f"({_IN_PATH}|[/?])*"
_LONGEST_HOSTNAME = 253
FORMATS = {
    "date": _DATE,
    "time": _TIME,
    "date-time": f"({_DATE})[tT]{_TIME}",
    "duration": f"P((#Y(#M)?(#D)?|#M(#D)?|#D)({_HOURS})?|{_HOURS}|#W)".replace("#", _DIGITS),
    "hostname": rf"{_LABEL}(\.{_LABEL})*",
    "email": rf"{_MAIL_WORD}(\.{_MAIL_WORD})*@({_LABEL}(\.{_LABEL})*|\[{_IPV4}\])",
    "ipv4": _IPV4,
    "ipv6": _IPV6,
    "uuid": f"{_HEX}{{8}}(-{_HEX}{{4}}){{3}}-{_HEX}{{12}}",
    "uri": rf"{_SCHEME}:({_PATH})(\?{_QUERY})?(#{_QUERY})?",
}


class Strings:
    def __init__(self, rules: Rules, is_raw: bool = False, is_loose: bool = False) -> None:
        """Raw ones have neither quotes nor escapes. Loose ones may have unescaped line breaks and tabs."""
        self._rules, self._parts, self._is_raw = rules, Parts(rules), is_raw
        spellings = _raw_spellings if is_raw else _loose_spellings if is_loose else _spellings
        self._characters = functools.cache(lambda spans: rules.terminal(f"/{'|'.join(spellings(spans))}/"))
        self._spans = functools.cache(self._spans_of)
        self.matching = functools.cache(self._matching)

    def of_length(self, least: int = 0, most: int | None = None) -> str:
        return self._whole(repeated(self._characters(_ALL), least, most))

    def literal(self, text: str) -> str:
        self._rules.spend(len(text) // 2)
        characters = (self._characters(((point, point),)) for point in map(ord, text))
        return self._whole(*characters)

    def of_format(self, name: str) -> str:
        if name not in FORMATS:
            raise Unsupported(f"the format '{name}' is unknown")
        length = [self.of_length(0, _LONGEST_HOSTNAME)] if name == "hostname" else []
        length += [self.matching(_LOCAL_PART)] if name == "email" else []
        return self._rules.both([self.matching(f"^({FORMATS[name]})$"), *length])

    def matches_any(self, terminal: str) -> bool:
        return self._rules.matches_any(terminal, QUOTE if self._is_raw else "")

    def _whole(self, *parts: str) -> str:
        return self._rules.terminal(" ".join(parts if self._is_raw else [QUOTE, *parts, QUOTE]) or '""')

    def _matching(self, pattern: str) -> str:
        self._rules.spend(len(pattern) // 2)

        def one(flags: str, atom: str) -> Part:
            return Part.of(self._characters(self._spans(flags, atom)))

        whole = read_pattern(pattern, one, (START, END), self._parts)
        found = self._parts.found(whole, f"{self._characters(_ALL)}*")
        return self._whole(found) if found else self._rules.terminal(NO_TEXT)

    def _spans_of(self, flags: str, atom: str) -> Spans:
        """Tries the characters, but only as far as the atom could tell them apart."""
        if len(atom) == 1 and atom not in ".[\\" and "i" not in flags:
            return ((ord(atom), ord(atom)),)
        last = last_told_apart(atom)
        self._rules.spend(last // 500)
        runs = runs_of(flags, atom).finditer(_code_points(last))
        spans = tuple((run.start(), sys.maxunicode if run.end() > last else run.end() - 1) for run in runs)
        if not any(_spellings(spans)):
            raise Unsupported(f"a pattern has '{atom[:40]}', which is no character")
        return spans


@functools.cache
def _code_points(last: int) -> str:
    return "".join(map(chr, range(last + 1)))


def _raw_spellings(spans: Spans, within: Spans = _CHARACTERS) -> Iterator[str]:
    if plain := "".join(rf"\x{{{low:x}}}-\x{{{high:x}}}" for low, high in _common(spans, within)):
        yield f"[{plain}]"


def _loose_spellings(spans: Spans) -> Iterator[str]:
    yield from _raw_spellings(spans, _BREAKS_AND_TAB)
    yield from _spellings(spans)


def _spellings(spans: Spans) -> Iterator[str]:
    yield from _raw_spellings(spans, _AS_THEMSELVES)
    for character, letter in _SHORT_ESCAPES.items():
        if any(low <= ord(character) <= high for low, high in spans):
            yield rf"\\{letter}"
    if escapes := [_hex(low, high) for low, high in _common(spans, _IN_ONE_ESCAPE)]:
        yield rf"\\u({'|'.join(escapes)})"
    for low, high in _common(spans, ((0x10000, sys.maxunicode),)):
        for (first, last), (start, end) in _by_lead(low - 0x10000, high - 0x10000, 0x400):
            yield rf"\\u{_hex(0xD800 + first, 0xD800 + last)}\\u{_hex(0xDC00 + start, 0xDC00 + end)}"


def _common(spans: Spans, others: Spans) -> Iterator[tuple[int, int]]:
    return ((max(a, c), min(b, d)) for a, b in spans for c, d in others if a <= d and c <= b)


def _by_lead(low: int, high: int, base: int) -> Iterator[Spans]:
    """A span of two-digit numbers, as spans of first digits, each with its span of second digits."""
    (first, start), (last, end) = divmod(low, base), divmod(high, base)
    if start and first < last:
        yield (first, first), (start, base - 1)
        first, start = first + 1, 0
    if end < base - 1 and first < last:
        yield (last, last), (0, end)
        last, end = last - 1, base - 1
    yield (first, last), (start, end)


def _hex(low: int, high: int, width: int = 4) -> str:
    if not width:
        return ""
    branches = []
    for (first, last), rest in _by_lead(low, high, 16 ** (width - 1)):
        digits = "0123456789abcdef"[first : last + 1]
        branches.append(f"[{digits}{digits.lstrip('0123456789').upper()}]{_hex(*rest, width - 1)}")
    return branches[0] if len(branches) == 1 else f"({'|'.join(branches)})"
