"""Reads the beginning of a model's JSON, or of something like it. Any other text is `Lost`, never skipped.

It takes single quotes, bare keys and words, comments, a wrong closing bracket, and a comma too many at the
end or too few before a key.
"""

import json
import re
from dataclasses import dataclass, field
from typing import Literal

from shoal.model.text.cursor import Container, Cursor, Path

MOST_TOKENS = 256
MOST_DEPTH = 120
ESCAPED = "one value, whose own quotes are escaped"
_UNWRITABLE = "\udcff"  # A byte that no valid text has.

# No token decodes to these. They stand for the items and the values that the reply has left behind.
_EARLIER_ITEMS, _EARLIER_VALUE = "\udc00", "[\udc01]"
_SKIPPED = re.compile(f"(?:{_EARLIER_ITEMS}([0-9]+),)?")
_BLANK = re.compile(r"(?:\s+|(?<=[\s,])(?:#[ \t]|//).*|/\*(?s:.*?)(?:\*/|\Z))*")
_WORD_END = r"[}\]\n]|\s(?:#\s|//|/\*)|\Z"
_ITEM = re.compile(rf".*?(?=,|{_WORD_END})")
_WORD = re.compile(rf""".*?(?=,\s*(?:["']|\w+\s*:|{_WORD_END})|\s"[^"\n]*"\s*:|{_WORD_END})""")
_BARE_KEY = re.compile(r"\w*")
_STRING = re.compile(r"""(["'])((?:[^"'\\]++|\\.?|(?!\1).)*+)(\1?)""", re.DOTALL)
_HEX = "[0-9a-fA-F]"
_HIGH = rf"\\u[dD][89abAB]{_HEX}{{2}}"
_ESCAPE = re.compile(
    rf'(?P<begun>(?=\\)(?:{_HIGH})?(?:\\(?:u{_HEX}{{0,3}})?)?\Z)|(?:{_HIGH})?\\u{_HEX}{{4}}|\\["\\/bfnrt]'
)
_MARKS = "</", "<｜", "<|", "```"  # They end whatever is open.

_NEXT_MEMBER = r""",\s*(?:"[^"\n]*"|'\w+'|\w+)\s*:"""
_GOES_ON_AS_JSON = re.compile(rf"[\s\]}},]*(?:{_NEXT_MEMBER}|,\s*[\[{{]|}}[<`])")
_CLOSING_QUOTE = re.compile(rf'"(?:\s*[\]}}]|\s*{_NEXT_MEMBER}|,? *\n)')


class Undecided(Exception):
    """More text is needed."""


class Lost(Exception):
    """Nothing shows that the value at this path is kept. Without `limits`, its schema's are the reason."""

    def __init__(self, path: Path, limits: str = "") -> None:
        self.path, self.limits = path, limits


@dataclass(slots=True)
class Said:
    """A value, as far as it is written. One that is due but not begun has no kind."""

    kind: Literal["", "string", "word", "list", "object"] = ""
    is_whole: bool = False
    text: str = ""  # Of a string or a word. A part of a character is in it as by "surrogateescape".
    begun: str = ""  # An escape that is not whole yet.
    values: list["Said"] = field(default_factory=list)
    keys: list["Said"] = field(default_factory=list)  # Of an object: one for each value.
    first: int = 0  # Of a list: the index of `values[0]`.

    @property
    def last(self) -> "Said":
        return self.values[-1].last if self.values else self


def read(text: str, has_ended: bool = False) -> tuple[Said, str]:
    """The value that the text begins with, and the rest. The end of a reply closes whatever is open."""
    reader = _Reader(text, has_ended)
    return reader.value([], _WORD), text[reader.at :]


def text_before(cursor: Cursor) -> str:
    """A short text that leads to the same place, with the key or the value that the cursor is in or after."""
    own = {
        "before key": "",
        "before": ":" * (":" in cursor.gap),
        "after": (cursor.written or _EARLIER_VALUE) + cursor.gap,
    }
    text, container = own.get(cursor.state, cursor.written), cursor.container
    if container and cursor.state in ("before key", "key"):
        text, container = _earlier_members(container.keys) + text, container.outer
    elif container and cursor.state == "before":
        text, container = _way_into(container).removesuffix(":") + text, container.outer
    while container:
        text, container = _way_into(container) + text, container.outer
    return text


def _way_into(container: Container) -> str:
    if container.is_list:
        return f"[{_EARLIER_ITEMS}{container.commas}," if container.commas else "["
    return f"{_earlier_members(container.keys[:-1])}{json.dumps(container.key)}:"


def _earlier_members(keys: tuple[str, ...]) -> str:
    return "{" + "".join(f"{json.dumps(key)}:{_EARLIER_VALUE}," for key in keys)


class _Reader:
    def __init__(self, text: str, has_ended: bool) -> None:
        self._text, self._has_ended, self.at = text, has_ended, 0

    def value(self, path: Path, word: re.Pattern[str]) -> Said:
        first = self._next()
        if first in ("", ",", "]", "}"):
            return Said()
        if first in "[{":
            return self._container(path, Said("list" if first == "[" else "object"))
        if first in "\"'":
            return self._string()
        text = self._take(word)[0].rstrip()
        is_whole = self._has_ended or self.at < len(self._text)
        if is_whole and re.search(r'["\[{]', text):  # What ended it may be a part of it.
            raise Lost(path)
        return Said("word", is_whole, text)

    def _container(self, path: Path, said: Said) -> Said:
        if len(path) >= MOST_DEPTH:
            raise Lost([], f"nested at most {MOST_DEPTH} deep")
        self.at += 1
        said.first = int(self._take(_SKIPPED)[1] or 0)
        has_comma = False
        while (first := self._next()) not in ("", "]", "}") and not self._text.startswith(_MARKS, self.at):
            if said.values and not has_comma and (said.kind == "list" or first != '"'):
                self._give_up(path, said)
            elif said.kind == "object":
                self._member(path, said)
            elif first == ",":
                raise Lost(path, "a list with one comma between its items")
            else:
                said.values.append(self.value([*path, said.first + len(said.values)], _ITEM))
            has_comma = self._skips(",")
        said.is_whole = self._skips("]", "}") or bool(first) or self._has_ended
        if has_comma and not said.is_whole:
            said.values.append(Said())
            said.keys += [Said()] if said.kind == "object" else []
        return said

    def _member(self, path: Path, said: Said) -> None:
        key = self._string() if self._next() in "\"'" else Said("string", True, self._take(_BARE_KEY)[0])
        if self._skips(":") or not (self._next() or self._has_ended):
            said.keys.append(key)
            said.values.append(self.value([*path, key.text], _WORD))
        else:
            self._give_up(path, said)

    def _give_up(self, path: Path, said: Said) -> None:
        """The text here may belong to the container's last value."""
        if self._text[self.at :] in ("/", "#", "<", "`", "``") and not self._has_ended:  # Or begin a mark.
            self.at = len(self._text)
            return
        if not said.values:
            raise Lost(path)
        step = said.keys[-1].text if said.keys else said.first + len(said.values) - 1
        raise Lost([*path, step], ESCAPED if said.values[-1].kind == "string" else "")

    def _string(self) -> Said:
        _, body, end = self._take(_STRING).groups()
        said = Said("string", bool(end) or self._has_ended)

        def unescaped(escape: re.Match[str]) -> str:
            if not escape["begun"]:
                return re.sub("[\ud800-\udfff]", _UNWRITABLE, json.loads(f'"{escape[0]}"'))
            said.begun = escape[0]
            return _UNWRITABLE if said.is_whole else ""

        said.text = _ESCAPE.sub(unescaped, body)
        return said

    def _next(self) -> str:
        self._take(_BLANK)
        return self._text[self.at : self.at + 1]

    def _skips(self, *characters: str) -> bool:
        if is_there := self._next() in characters:
            self.at += 1
        return is_there

    def _take(self, pattern: re.Pattern[str]) -> re.Match[str]:
        found = pattern.match(self._text, self.at)
        assert found
        self.at = found.end()
        return found


def continues_string(text: str, is_over: bool) -> bool:
    """Of the text after a quote: whether a later one on its line ends the string, as in "f("})"."""
    if _GOES_ON_AS_JSON.match(text):
        return False
    line, has_ended, _ = text.lstrip(", \t\r\n").partition("\n")
    if _CLOSING_QUOTE.search(line + has_ended) or (is_over and line.endswith('"')):
        return True
    if not (has_ended or is_over):
        raise Undecided
    return False
