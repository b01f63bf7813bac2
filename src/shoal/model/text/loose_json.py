"""Reads a model's JSON, or something like it. Any other text is `Unreadable`, and is never skipped.

It takes single quotes, bare keys and words, a comma too many at the end or too few before a key, and a
closing bracket that is missing.
"""

import json
import re
from typing import NamedTuple

from shoal.model.text.cursor import Path

MOST_DEPTH = 120

_BLANK = re.compile(r"\s*")
_WORD = re.compile(r"""[^\s,:\[\]{}"'<`]*""")
_STRING = re.compile(r"""(["'])((?:[^"'\\]++|\\.|(?!\1)["'])*+)(\1?)""", re.DOTALL)
_NEXT_KEY = re.compile(r'(?<=\s)"[^"\n]*"\s*:')
_END = re.compile(r"[\]}]|</|<[｜|]|```|\Z")  # Of whatever is open.
_ESCAPE = re.compile(r'\\(?:["\\/bfnrt]|u[0-9a-fA-F]{4})')
_TO_ESCAPE = re.compile(rf'({_ESCAPE.pattern})|["\\\x00-\x1f]')
_NO_CHARACTER = re.compile("[\ud800-\udfff]")


class Unreadable(Exception):
    """Without `limits`, those of the schema at this path say what is wrong."""

    def __init__(self, at: int, path: Path, limits: str = "") -> None:
        self.at, self.path, self.limits = at, path, limits


class Scalar(NamedTuple):
    text: str
    quoted: str = ""  # As a JSON string, with the model's own escapes. Empty for a bare word.

    @property
    def as_string(self) -> str:
        return self.quoted or json.dumps(self.text, ensure_ascii=False)


Value = Scalar | list["Value"] | dict[Scalar, "Value"]


def read(text: str, start: int = 0) -> tuple[Value, int]:
    """The value that begins there, and where it ends."""
    reader = _Reader(text, start)
    return reader.value([]), reader.at


class _Reader:
    def __init__(self, text: str, start: int) -> None:
        self._text, self.at = text, start

    def value(self, path: Path) -> Value:
        if len(path) > MOST_DEPTH:
            raise Unreadable(self.at, [], f"nested at most {MOST_DEPTH} deep")
        if self._skips("["):
            return self._items(path)
        return self._members(path) if self._skips("{") else self._scalar(path)

    def _items(self, path: Path) -> list[Value]:
        items: list[Value] = []
        while not self._is_at(_END):
            inner = [*path, len(items)]
            items.append(self.value(inner))
            self._end_value(items[-1], inner)
        self._close("]", path)
        return items

    def _members(self, path: Path) -> dict[Scalar, Value]:
        members: dict[Scalar, Value] = {}
        names, inner = set(), path
        while not self._is_at(_END):
            key = self._scalar(inner)
            if not self._skips(":"):  # The text belongs to the value before, as in 1,250.
                raise Unreadable(self.at, inner)
            inner = [*path, key.text]
            if key.text in names:
                raise Unreadable(self.at, inner, "given only once")
            names.add(key.text)
            members[key] = self.value(inner)
            if not self._is_at(_NEXT_KEY):
                self._end_value(members[key], inner)
        self._close("}", path)
        return members

    def _close(self, bracket: str, path: Path) -> None:
        """Only after a value may the bracket be missing. Elsewhere the model had more to say."""
        if not self._skips(bracket) and self._text[: self.at].rstrip().endswith(("[", "{", ",")):
            raise Unreadable(self.at, path)

    def _end_value(self, value: Value, path: Path) -> None:
        if not (self._skips(",") or self._is_at(_END)):
            is_string = isinstance(value, Scalar) and value.quoted
            raise Unreadable(self.at, path, "one value, whose own quotes are escaped" if is_string else "")

    def _scalar(self, path: Path) -> Scalar:
        if not self._is_at(_STRING):
            word = self._take(_WORD)[0]
            if not word or _NO_CHARACTER.search(word):
                raise Unreadable(self.at, path)
            return Scalar(word)
        quote, body, end = self._take(_STRING).groups()
        if not end or _NO_CHARACTER.search(body):
            raise Unreadable(self.at, path)
        if quote == "'":
            body = re.sub(r"(\\\\)|\\(')", r"\1\2", body)
        if "\\" in _ESCAPE.sub("", body):  # It may be meant as itself, or as another language's escape.
            raise Unreadable(self.at, path, "a string whose backslashes are all escaped")
        quoted = '"' + _TO_ESCAPE.sub(lambda found: found[1] or json.dumps(found[0])[1:-1], body) + '"'
        return Scalar(json.loads(quoted), quoted)

    def _is_at(self, pattern: re.Pattern[str]) -> bool:
        self._take(_BLANK)
        return bool(pattern.match(self._text, self.at))

    def _skips(self, character: str) -> bool:
        self._take(_BLANK)
        if is_there := self._text.startswith(character, self.at):
            self.at += 1
        return is_there

    def _take(self, pattern: re.Pattern[str]) -> re.Match[str]:
        found = pattern.match(self._text, self.at)
        assert found
        self.at = found.end()
        return found
