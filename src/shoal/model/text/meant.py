"""Compares a reply with the answer that its model had wanted. Each difference is `Lost`, but for these:

- A value's spelling: "650" and 650, "yes" and true, HIGH and an enum's "high".
- A list or an object around one value, and quotes around JSON.
- The order of keys. A key that the schema lacks may give way to one that it lists.
- A member may go if it is null, or if the schema has no place left for it. One may come if it is required.
"""

import contextlib
import json
import re
from collections.abc import Iterator
from decimal import Decimal
from typing import NamedTuple

from shoal.model.text.cursor import Path
from shoal.model.text.limits import Fields, Keys, enum_words, number_limits
from shoal.model.text.lookahead import Lost, Said, read

_AMOUNT = re.compile(r"([-+]?)[$€£]?((?:[1-9][0-9]{0,2}(?:,[0-9]{3})+|0|[1-9][0-9]*)(?:\.[0-9]+)?|\.[0-9]+)")
_NUMBER = re.compile(r"-?(?:0|[1-9][0-9]*)(?:\.[0-9]+)?(?:[eE][-+]?[0-9]+)?")
_BOOLEANS = {"true": "true", "yes": "true", "1": "true", "false": "false", "no": "false", "0": "false"}
_NULL = re.compile("(?i:nil|null|none)|NaN|nan")
_JOINT = re.compile(r"(?<=[^\W\d])[-_ ](?=[^\W\d])|(?<=\d) (?=[^\W\d])")
_MOST_RESHAPES = 3  # On the way to one value. Each may double the work.


class Meant:
    def __init__(self, fields: Fields, wanted: Said, may_add: bool = False) -> None:
        """`may_add`: whether any listed key may come, and not only one that is required."""
        self.fields, self._wanted, self._may_add = fields, wanted, may_add

    def is_kept(self, text: str) -> bool:
        """By JSON that begins so. False if that is not shown yet, and `Lost` if it can't be any more."""
        return self._keeps(self._wanted, read(text)[0], [], _MOST_RESHAPES)

    def covers(self, path: Path) -> bool:
        """False under a key that the model had not given."""
        said = self._wanted
        for depth, step in enumerate(path):
            if said.kind == "object" and step != "":
                if not (found := _by_key(said, self.fields.keys(path[:depth])).get(str(step))):
                    return False
                said = found[0]
            elif isinstance(step, int) and step < len(said.values):
                said = said.values[step]
        return True

    def _keeps(self, wanted: Said, written: Said, path: Path, reshapes: int) -> bool:
        if not wanted.kind or not written.kind:
            return not wanted.kind
        if wanted.kind == written.kind or {wanted.kind, written.kind} == {"string", "word"}:
            return self._keeps_alike(wanted, written, path, reshapes)
        for form in _reshaped(wanted, written) if reshapes else []:
            with contextlib.suppress(Lost):
                return self._keeps(form, written, path, reshapes - 1)
        raise Lost(path)

    def _keeps_alike(self, wanted: Said, written: Said, path: Path, reshapes: int) -> bool:
        if wanted.is_whole and wanted == written:
            return True
        if written.kind == "object":
            is_kept = self._keeps_members(wanted, written, path, reshapes)
        elif written.kind == "list":
            is_kept = self._keeps_items(wanted, written, path, reshapes)
        elif wanted.is_whole:
            if not any(_may_spell(written, each) for each in self._spellings(wanted, written.kind, path)):
                raise Lost(path)
            is_kept = True
        else:
            is_kept = _bytes(written.text).startswith(_bytes(wanted.text))
            if not (is_kept or _may_spell(written, wanted.text)):
                raise Lost(path)
        return is_kept and (written.is_whole or not wanted.is_whole)

    def _keeps_items(self, wanted: Said, written: Said, path: Path, reshapes: int) -> bool:
        more = len(written.values) - len(wanted.values)
        if (more > 0 and wanted.is_whole) or (more < 0 and written.is_whole):
            raise Lost(path)
        pairs = enumerate(zip(wanted.values, written.values, strict=False), written.first)
        kept = [self._keeps(old, new, [*path, at], reshapes) for at, (old, new) in pairs]
        return more >= 0 and all(kept)

    def _keeps_members(self, wanted: Said, written: Said, path: Path, reshapes: int) -> bool:
        keys = self.fields.keys(path)
        given = _by_key(wanted, keys)
        names = {key.text for key in written.keys if key.is_whole}
        owed = {name: values for name, values in given.items() if name not in names}
        strays = [value for name in owed if name not in keys.listed for value in owed[name] if value.kind]
        may_add = self._may_add or not wanted.is_whole or not keys.required <= given.keys()
        kept, added = [], set()
        for key, value in zip(written.keys, written.values, strict=True):
            inner = [*path, key.text]
            if not key.is_whole:
                due = [*owed, *(keys.listed - names if strays or may_add else [])]
                if wanted.is_whole and not any(name is not None and _may_spell(key, name) for name in due):
                    raise Lost(path)
            elif key.text in given:
                try:
                    kept += [self._keeps(each, value, inner, reshapes) for each in given[key.text]]
                except Lost as lost:
                    raise Lost(inner, "given only once") if given[key.text][1:] else lost from None
            elif (key.text in keys.listed or None in given) and _has_rival(value, strays):
                kept.append(self._takes_stray(strays, value, inner, reshapes))
            elif may_add and (key.text in keys.listed or not wanted.is_whole):
                added.add(key.text)
            else:
                raise Lost(path)
        has_place = None in given or keys.has_place_beside((names | owed.keys()) - added)
        left = [value for name in owed.keys() & keys.listed for value in owed[name]]
        is_owing = any(each.kind and not _is_null(each) for each in left + (strays if has_place else []))
        if is_owing and written.is_whole:
            raise Lost(path)
        return all(kept) and not is_owing

    def _takes_stray(self, strays: list[Said], written: Said, path: Path, reshapes: int) -> bool:
        """A new key's value must be one of those that lost their keys."""
        for stray in strays:
            with contextlib.suppress(Lost):
                is_kept = self._keeps(stray, written, path, reshapes)
                strays.remove(stray)
                return is_kept
        raise Lost(path)

    def _spellings(self, wanted: Said, kind: str, path: Path) -> list[str]:
        text, parts = wanted.text, self.fields.at(path)
        sense = _BOOLEANS.get(text.lower())
        if kind == "string":
            if not (listed := enum_words(parts)):
                return [] if _is_null(wanted) else [text]
            alike = [word for word in listed if _letters(word) == _letters(text)]
            senses = {word: _BOOLEANS.get(word.lower()) for word in listed}
            if sense and not alike and {"true", "false"} <= set(senses.values()):  # A lone "NO" is Norway.
                alike = [word for word in listed if senses[word] == sense]
            return alike if len(alike) == 1 else [text]
        if _is_null(wanted):
            return ["null"]
        words = [sense] if sense and not (text.isdigit() and number_limits(parts)) else []
        may_be_two = "," in text and (
            wanted.kind == "word" or any(isinstance(step, int) for step in path[-1:])
        )
        amounts = [] if may_be_two else _amounts(text)
        padded = [f"{each}.0" for each in amounts if wanted.kind == "string"]
        return [*filter(_NUMBER.fullmatch, [text]), *words, *amounts, *padded]


class Rewrite(NamedTuple):
    """A place from which a reply is held to what the model meant."""

    meant: Meant
    before: str  # JSON that leads there.
    begun: bytes  # Of a character, after that.

    def loss(self, text: bytes) -> Lost | None:
        try:
            self.meant.is_kept(self._with(text))
        except Lost as lost:
            return lost.with_traceback(None)
        return None

    def is_settled(self, text: bytes) -> bool:
        """For better or worse."""
        try:
            return self.meant.is_kept(self._with(text))
        except Lost:
            return True

    def _with(self, text: bytes) -> str:
        return self.before + (self.begun + text).decode(errors="surrogateescape")


def without_others(draft: Said, fields: Fields, others: set[str]) -> Said:
    """Arguments under keys that only other tools have were for a call that the model then did not make.

    A number among them still counts while this tool lacks one.
    """
    keys = fields.keys([])
    given = _by_key(draft, keys)
    lacks_number = any(number_limits(fields.at([key])) for key in keys.listed - given.keys())
    foreign = set() if keys.invites_others else (others - keys.listed) & given.keys()
    own = [
        (key, value)
        for key, value in zip(draft.keys, draft.values, strict=True)
        if key.text not in foreign or (lacks_number and _amounts(value.text))
    ]
    return Said("object", True, values=[value for _, value in own], keys=[key for key, _ in own])


def _reshaped(wanted: Said, written: Said) -> Iterator[Said]:
    if wanted.is_whole and len(wanted.values) == 1 and wanted.values[0].kind:
        yield wanted.values[0]
    if wanted.kind == "string" and wanted.text.startswith(("[", "{")):
        with contextlib.suppress(Lost):
            inner, rest = read(wanted.text)
            if inner.is_whole and not rest.strip():
                yield inner
    if written.kind == "list" and not _is_null(wanted):
        yield Said("list", wanted.is_whole, values=[wanted])
    elif written.kind == "object":  # Under no key yet, and others may follow.
        yield Said("object", values=[wanted], keys=[Said()])


def _by_key(wanted: Said, keys: Keys) -> dict[str | None, list[Said]]:
    """In the schema's spelling."""
    listed = {_letters(name): name for name in sorted(keys.listed)}
    given: dict[str | None, list[Said]] = {}
    for key, value in zip(wanted.keys, wanted.values, strict=True):
        if key.is_whole or value.kind:
            is_exact = key.text in keys.listed or keys.invites_others
            name = key.text if is_exact else listed.get(_letters(key.text), key.text)
            given.setdefault(name if key.kind else None, []).append(value)
    return given


def _has_rival(written: Said, strays: list[Said]) -> bool:
    """A new number or string beside a stray list is an addition, and the list may still come."""
    is_scalar = written.kind in ("string", "word")
    return any(not is_scalar or len(stray.values) < 2 for stray in strays)


def _may_spell(written: Said, text: str) -> bool:
    if written.is_whole:
        return written.text == text
    if not written.begun:
        return _bytes(text).startswith(_bytes(written.text))
    escape = json.dumps(text[len(written.text) :][:1])[1:].replace("/", r"\/")
    return text.startswith(written.text) and escape.startswith(written.begun.lower())


def _amounts(text: str) -> list[str]:
    """As JSON's numbers."""
    if not (amount := _AMOUNT.fullmatch(text.strip().replace("\u2212", "-"))):
        return []
    plain = f"{Decimal(amount[1] + amount[2].replace(',', '')):f}"
    return [plain, plain.rstrip("0").rstrip(".")] if "." in plain else [plain]


def _is_null(said: Said) -> bool:
    return said.kind == "word" and bool(_NULL.fullmatch(said.text))


def _letters(word: str) -> str:
    return _JOINT.sub("", word).casefold()


def _bytes(text: str) -> bytes:
    return text.encode(errors="surrogateescape")
