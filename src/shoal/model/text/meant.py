"""A value that the model wrote once where no schema held it. Written again, it must say the same.

It may change its spelling: "650" may become 650, True may become true, and an item may gain or lose its list.
"""

import codecs
import contextlib
import copy
import json
import re
from collections.abc import Iterator
from decimal import Decimal
from functools import cached_property
from typing import Any, NamedTuple

from shoal.model.text.cursor import Container, Cursor, Path
from shoal.model.text.limits import Fields, enum_words

_AMOUNT = re.compile(r"([-+]?)[$€£]?((?:[1-9][0-9]{0,2}(?:,[0-9]{3})+|0|[1-9][0-9]*)(?:\.[0-9]+)?|\.[0-9]+)")
_NUMBER_IN_WORD = re.compile(r"(?:(?<!\w)[-.<>]+)?[0-9]+")
_BOOLEANS = {"true": "true", "yes": "true", "1": "true", "false": "false", "no": "false", "0": "false"}
_UNSAID = object()
_DUE_BYTES = 2048  # Of an object, in which the values of a look ahead must have come again.
_STEM = 3  # Letters. With so many in common, a listed word would be chosen for its spelling.


class Number(str):
    """As the model spelled it."""


JSON = json.JSONDecoder(parse_int=Number, parse_float=Number, strict=False)


class Meant:
    def __init__(self, fields: Fields, path: Path, value: Any, may_choose: bool = True) -> None:
        """`may_choose`: whether a word that its enum lacks may give way to a listed one."""
        self.fields, self.path, self._value, self._may_choose = fields, path, value, may_choose
        self._spellings: dict[tuple[str | int, ...], list[bytes] | None] = {}

    def miss(self, cursor: Cursor, text: bytes) -> Path | None:
        """The first value that this text would change, if it came after the cursor."""
        decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")
        now = cursor
        for was, now in self._moves(cursor, decoder.decode(text)):
            if (path := self._miss(was, now)) is not None:
                return path
        is_spelled = now.state != "string" or self._may_begin(now, decoder.getstate()[0])
        return None if is_spelled else now.path

    def is_written(self, cursor: Cursor, text: bytes) -> bool:
        return any(self._is_over(*move) for move in self._moves(cursor, text.decode(errors="replace")))

    def loses_value(self, cursor: Cursor, text: bytes) -> bool:
        """Of those that have no fixed place, and that `miss` therefore can't follow."""
        return False

    def is_choosing(self, cursor: Cursor) -> bool:
        """Whether the cursor is in an enum's word, in place of one that the enum lacks."""
        listed = enum_words(self.fields.at(cursor.path)) if cursor.state == "string" else []
        return bool(listed) and _letters(str(_single(self._at(cursor.path)))) not in map(_letters, listed)

    def _moves(self, cursor: Cursor, text: str) -> Iterator[tuple[Cursor, Cursor]]:
        """Before and after each character, until the value is over."""
        for character in text:
            was, cursor = cursor, copy.copy(cursor)
            cursor.feed(character)
            yield was, cursor
            if self._is_over(was, cursor):
                return

    def _is_over(self, was: Cursor, now: Cursor) -> bool:
        if was.state == "word" and now.state != "word" and was.path == self.path:
            return True
        return now.state == "after" and now.path == self.path

    def _miss(self, was: Cursor, now: Cursor) -> Path | None:
        if was.state == "word" and now.state != "word":
            if not self._may_begin(was, b"\0"):
                return was.path
            if was.path == self.path:
                return None
        if was.state == "string" or now.state in ("string", "word"):
            return None if self._may_begin(now) else now.path
        if now.container and now.container.outer is was.container:
            value = self._at(was.path)
            opened = _as_list(value) if now.container.is_list else _single(value)
            return None if value is _UNSAID or isinstance(opened, list | dict) else was.path
        if was.container and not self._keeps_members(was.container, was, now):
            return was.path[:-1]
        return None

    def _keeps_members(self, container: Container, was: Cursor, now: Cursor) -> bool:
        path, is_closed = was.path[:-1], now.container is container.outer
        if (value := self._at(path)) is _UNSAID:
            return not (is_closed and len(path) < len(self.path))  # That would leave the value out.
        if container.is_list:
            count = len(_as_list(value) or [])
            if is_closed:
                return count == container.commas + (was.state != "before")
            return now.container is container or container.commas + 1 < count
        members = _single(value) if isinstance(_single(value), dict) else {}
        left = [key for key in self.fields.invited(path, members) if members[key] is not None]
        left = [_quoted(key) for key in left if key not in container.keys]
        if left and "key" in (was.state, now.state):
            return any(key.startswith(now.written) for key in left) or self._is_unused(
                path, container, now.written
            )
        return not (left and is_closed)

    def _is_unused(self, path: Path, container: Container, begun_key: str) -> bool:
        keys = (key for part in self.fields.at(path) for key in [*part.properties, *part.required])
        unused = {*keys, *_single(self._at(path))}.difference(container.keys)
        return any(_quoted(key).startswith(begun_key) for key in unused)

    def _may_begin(self, cursor: Cursor, more: bytes = b"") -> bool:
        """Whether one of the value's spellings begins so. Each ends with a zero byte."""
        path = tuple(cursor.path)
        if path not in self._spellings:
            value = self._at(cursor.path)
            ended = (
                f"{each}\0".encode(errors="surrogatepass")
                for each in self._spell(cursor.path, _single(value))
            )
            self._spellings[path] = None if value is _UNSAID else list(ended)
        spellings, begun = self._spellings[path], cursor.written.encode() + more
        return spellings is None or any(each.startswith(begun) for each in spellings)

    def _spell(self, path: Path, value: Any) -> Iterator[str]:
        if value is None:
            yield "null"
        if not isinstance(value, str | bool):
            return
        text = json.dumps(value) if isinstance(value, bool) else value
        yield from map(_quoted, self._words_for(text, enum_words(self.fields.at(path))))
        if isinstance(value, Number):
            yield value
        if text.lower() in _BOOLEANS and not (isinstance(value, Number) and self.fields.has_numbers(path)):
            yield _BOOLEANS[text.lower()]
        yield from _amounts(text)

    def _words_for(self, text: str, listed: list[str]) -> list[str]:
        if not listed or text in listed:
            return [text]
        numbers = _NUMBER_IN_WORD.findall(text)
        near = [word for word in listed if numbers in ([], _NUMBER_IN_WORD.findall(word))]
        alike = [word for word in near if _letters(word) == _letters(text)]
        if not alike and (sense := _BOOLEANS.get(text.lower())):
            alike = [word for word in near if _BOOLEANS.get(word.lower()) == sense]
        if alike or not self._may_choose:
            return alike
        if numbers:  # It may gain a unit, but not change one.
            return [word for word in near if _letters(text) in _letters(word)]
        is_begun = len(text) >= _STEM and any(
            _letters(word)[:_STEM] == _letters(text)[:_STEM] for word in listed
        )
        return [] if is_begun else near

    def _at(self, path: Path) -> Any:
        if path[: len(self.path)] != self.path:
            return _UNSAID
        value = self._value
        for step in path[len(self.path) :]:
            members = dict(enumerate(_as_list(value) or [])) if isinstance(step, int) else _single(value)
            if not isinstance(members, dict) or step not in members:
                return _UNSAID
            value = members[step]
        return value


class Several(Meant):
    """A list of answers, where the whole answer is one object. That may hold several, but not be one of them.

    The model has written only the first. Its values must come again, under their keys or under new ones.
    """

    def miss(self, cursor: Cursor, text: bytes) -> Path | None:
        return super().miss(cursor, text) if len(self._value) > 1 else None

    def is_written(self, cursor: Cursor, text: bytes) -> bool:
        is_owing, is_due = self._account(cursor, text)
        return (is_due or not is_owing) and super().is_written(cursor, text)

    def loses_value(self, cursor: Cursor, text: bytes) -> bool:
        return all(self._account(cursor, text))

    def _account(self, cursor: Cursor, text: bytes) -> tuple[bool, bool]:
        """Whether a value has yet to come, and whether all should have."""
        owed, keys, cursor = self._owed.copy(), {key for key, _ in self._owed}, copy.copy(cursor)
        for character in text[:_DUE_BYTES].decode(errors="replace"):
            was = copy.copy(cursor)
            cursor.feed(character)
            if was.container and was.state in ("key", "string", "word") and cursor.state != was.state:
                key = "" if was.state == "key" else was.container.key
                with contextlib.suppress(ValueError, StopIteration):
                    gist = _gist(JSON.decode((cursor if was.is_in_quotes else was).written))
                    is_new = not key or key not in keys
                    owed.remove(next(each for each in owed if each[1] == gist and (is_new or each[0] == key)))
            if cursor.state == "after" and not cursor.container:
                return bool(owed), True
        return bool(owed), len(text) >= _DUE_BYTES

    @cached_property
    def _owed(self) -> list[tuple[str, str]]:
        leaves = _leaves(self._value[0])
        return [(key, _gist(value)) for key, value in leaves if not key or self.fields.may_name(key)]

    def _is_over(self, was: Cursor, now: Cursor) -> bool:
        """It has ended, or has got to a second answer."""
        if not (was.container and now.container):
            return now.state == "after"
        is_comma = now.container.outer is was.container.outer and now.container.commas > was.container.commas
        is_after_bracket = not was.written
        return is_comma and (now.container.is_list or is_after_bracket or not self._item_keys)

    def _miss(self, was: Cursor, now: Cursor) -> Path | None:
        if not now.container:
            return [] if now.state == "after" else None
        is_item = not now.container.outer and any(key in self._item_keys for key in now.container.keys[:1])
        return [] if is_item else None

    def _may_begin(self, cursor: Cursor, more: bytes = b"") -> bool:
        return True

    @property
    def _item_keys(self) -> list[str]:
        return list(self._value[0]) if isinstance(self._value[0], dict) else []


class Rewrite(NamedTuple):
    """A place from which a reply is held to what the model meant."""

    meant: Meant
    cursor: Cursor
    begun: bytes  # A part of a character that the cursor has not had.

    @property
    def is_choosing(self) -> bool:
        return self.meant.is_choosing(self.cursor)

    def miss(self, text: bytes) -> Path | None:
        return self.meant.miss(self.cursor, self.begun + text)

    def loses_value(self, text: bytes) -> bool:
        return self.meant.loses_value(self.cursor, self.begun + text)

    def is_written(self, text: bytes) -> bool:
        return self.meant.is_written(self.cursor, self.begun + text)


def _amounts(text: str) -> list[str]:
    """As JSON's numbers, the shortest last."""
    if not (amount := _AMOUNT.fullmatch(text.strip().replace("\u2212", "-"))):
        return []
    plain = f"{Decimal(amount[1] + amount[2].replace(',', '')):f}"
    return [plain, plain.rstrip("0").rstrip(".") if "." in plain else plain]


def _leaves(value: Any) -> Iterator[tuple[str, str | bool]]:
    """Each string, number and boolean, with the nearest key."""
    unseen = [("", value)]
    while unseen:
        key, value = unseen.pop()
        if isinstance(value, dict):
            unseen += value.items()
        elif isinstance(value, list):
            unseen += ((key, item) for item in value)
        elif value is not None:
            yield key, value


def _gist(value: object) -> str:
    """The same for each spelling of a value."""
    text = [_letters(str(value)), *_amounts(str(value))][-1]
    return _BOOLEANS.get(text, text)


def _as_list(value: Any) -> list[Any] | None:
    value = _unpacked(value)
    return value if value is None or isinstance(value, list) else [value]


def _single(value: Any) -> Any:
    """A list of any other length is no single value."""
    if isinstance(value, list):
        return _single(value[0]) if len(value) == 1 else ...
    return value


def _unpacked(value: Any) -> Any:
    """Models put whole lists in quotes too."""
    if isinstance(value, str) and value.startswith("["):
        with contextlib.suppress(ValueError, RecursionError):
            return JSON.decode(value)
    return value


def _letters(word: str) -> str:
    return re.sub(r"(?<=\w)[-_ ](?=\w)", "", word).casefold()


def _quoted(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
