"""Builds a reply from the whole answer that a model wrote by itself. Only its spelling may change:

- Punctuation, escapes and Python's three words, as far as `loose_json` reads them.
- A Markdown fence around the answer, and the marks around its calls.
- Quotes around a number, a boolean or JSON, and a list around one value, where they give it a wrong type.

No key, value or word is added, dropped or replaced. The grammar then judges what was built.
"""

import re
from collections.abc import Iterator
from typing import NamedTuple

from shoal.model.text.constraints import TRACKED_KEYS, Constraint
from shoal.model.text.cursor import Path
from shoal.model.text.limits import Fields, ValueRefused
from shoal.model.text.loose_json import Scalar, Unreadable, Value, read
from shoal.model.text.markup import END_THINK, THINK, Markup
from shoal.model.text.parameters import (
    END_FUNCTION,
    END_PARAMETER,
    FUNCTION,
    OTHER_KEYS,
    PARAMETER,
    PYTHONS_WORDS,
    WORDS,
)

_SPELLED_TWO_WAYS = {kind: re.compile(WORDS[kind]) for kind in ("integer", "number", "boolean")}
_FENCE = re.compile(r"\s*(?:```(?i:json)?\s*)?")
_CLOSING = re.compile(r"[\s\]}]*(?:```\s*)?")
_ANY_MODELS_MARKS = r"</?(?:tool|function)_calls?>|```(?:json)?|[\s,\]}]"
_NAME = re.compile(r"[\w.:/-]*")
_FUNCTION = re.compile(f"{FUNCTION}([^>]*)>")
_PARAMETER = re.compile(rf"\s*{PARAMETER}([^>]*)>(.*?)({END_PARAMETER}|\Z)", re.DOTALL)


class Mended(NamedTuple):
    text: str  # The whole reply.
    tools: list[str]  # One for each call.


class Unmendable(Exception):
    def __init__(self, at: int, refusal: ValueRefused) -> None:
        self.at, self.refusal = at, refusal  # The text was readable up to there.


def answer_start(text: str, markup: Markup) -> int | None:
    """Where a reply goes on after its thinking. None while that is open."""
    if markup.thinking == "no" or (markup.thinking == "may" and not text.lstrip().startswith(THINK)):
        return 0
    return text.index(END_THINK) + len(END_THINK) if END_THINK in text else None


def rest_after(shown: bytes, whole: bytes) -> bytes | None:
    """None unless `whole` begins as `shown` does, but for white space."""
    dense = b"".join(shown.split())
    if not b"".join(whole.split()).startswith(dense):
        return None
    ends = [0, *(found.end() for found in re.finditer(rb"\S", whole))]
    rest, blank = whole[ends[len(dense)] :], shown[len(shown.rstrip()) :]
    return rest.removeprefix(blank) if rest.startswith(blank) else rest.lstrip()


def no_call() -> ValueRefused:
    return ValueRefused(
        "what the model wrote is not just calls, in its own format, of tools that it may call"
    )


class Mender:
    def __init__(self, constraint: Constraint, fields: dict[str, Fields]) -> None:
        """`fields` has each tool's, and under "" the content's."""
        self._constraint, self._dialect, self._fields = constraint, constraint.dialect, fields
        heads = [self._dialect.before_name] if self._dialect.style in ("fenced", "numbered") else []
        marks = map(re.escape, [*heads, *self._dialect.marks])
        self._marks = re.compile(f"(?:{'|'.join(marks)}|{_ANY_MODELS_MARKS})*+")

    def mend(self, text: str) -> Mended:
        markup = self._constraint.markup
        if (start := answer_start(text, markup)) is None:
            raise Unmendable(0, ValueRefused("the model ended its reply in a thought, with no valid answer"))
        if self._is_content(text[start:]):
            return Mended(text[:start] + self._content(text[: self.stop_in(text)], start), [])
        opened = [(text.index(mark, start), mark) for mark in markup.openers if mark in text[start:]]
        at, opener = min(opened, default=(start, ""))
        calls, dialect = list(self._calls(text, at)), self._dialect
        if not calls:
            raise Unmendable(len(text), no_call())
        tools, written = zip(*(calls if self._constraint.is_parallel else calls[:1]), strict=True)
        whole = opener + dialect.first + dialect.between.join(written) + dialect.last
        return Mended(text[: at if markup.calls_anywhere else start] + whole, list(tools))

    def stop_in(self, text: str) -> int | None:
        """Where a stop string follows the content's whole value."""
        start = answer_start(text, self._constraint.markup)
        if start is None or not self._is_content(text[start:]):
            return None
        try:
            _, start = read(text, _past(_FENCE, text, start))
        except Unreadable:
            return None
        return min(
            (text.index(stop, start) for stop in self._constraint.stops if stop in text[start:]), default=None
        )

    def _is_content(self, answer: str) -> bool:
        return bool(self._constraint.content) and not answer.lstrip().startswith(
            self._constraint.markup.openers
        )

    def _content(self, text: str, start: int) -> str:
        fields, bare = self._fields[""], Scalar(text[start:].strip())
        if fields.kinds([]) == {"string"} and _is_listed(bare, fields, []):
            return bare.as_string
        value, end = _read(fields, text, _past(_FENCE, text, start))
        if (end := _past(_CLOSING, text, end)) < len(text):
            raise Unmendable(end, fields.refusal([], "a single JSON value, with no other text"))
        return _spelled(value, fields, [])

    def _calls(self, text: str, at: int) -> Iterator[tuple[str, str]]:
        """Each one's tool, and its text."""
        readers = {"json": self._json_calls, "xml": self._tagged_call}
        while (at := _past(self._marks, text, at)) < len(text):
            calls, at = readers.get(self._dialect.style, self._named_call)(text, at)
            yield from calls

    def _json_calls(self, text: str, at: int) -> tuple[list[tuple[str, str]], int]:
        try:
            value, end = read(text, at)
        except Unreadable as error:
            if "arguments" not in error.path:
                raise Unmendable(error.at, no_call()) from None
            path = error.path[error.path.index("arguments") + 1 :]
            fields = self._last_named(text[at : error.at])
            raise Unmendable(error.at, fields.refusal(path, error.limits)) from None
        return [self._json_call(each, end) for each in (value if isinstance(value, list) else [value])], end

    def _last_named(self, text: str) -> Fields:
        """For a message about the arguments that this text ends in. Their name may be yet to come."""
        names = re.findall(r'(?:"name"\s*:\s*"([^"]*)"\s*,\s*)?"arguments"', text)
        tools = list(self._constraint.tools)
        name = tools[0] if len(tools) == 1 else "".join(names[-1:])
        return self._fields[name] if name in tools else Fields({})

    def _json_call(self, call: Value, end: int) -> tuple[str, str]:
        members = {key.text: each for key, each in call.items()} if isinstance(call, dict) else {}
        members.setdefault("arguments", {})
        if members.keys() != {"name", "arguments"} or not isinstance(name := members["name"], Scalar):
            raise Unmendable(end, no_call())
        arguments = _spelled(members["arguments"], self._tool(name.text, end), [])
        written = {"name": name.as_string, "arguments": arguments}
        return name.text, "{" + ", ".join(f'"{key}": {written[key]}' for key in members) + "}"

    def _named_call(self, text: str, at: int) -> tuple[list[tuple[str, str]], int]:
        dialect, end = self._dialect, _past(_NAME, text, at)
        name = text[at:end]
        fields = self._tool(name.rpartition(":")[0] if dialect.style == "numbered" else name, end)
        value, end = _read(fields, text, _past(self._marks, text, end))
        if not isinstance(value, dict):
            raise Unmendable(end, no_call())
        head = dialect.before_name + name + dialect.before_arguments
        return [(fields.tool, head + _spelled(value, fields, []) + dialect.after_arguments)], end

    def _tagged_call(self, text: str, at: int) -> tuple[list[tuple[str, str]], int]:
        """A value that may be a string has no spelling to mend."""
        if not (head := _FUNCTION.match(text, at)):
            raise Unmendable(at, no_call())
        fields, at, written = self._tool(head[1], at), head.end(), [head[0]]
        kinds = self._constraint.markup.parameters.get(fields.tool, {OTHER_KEYS: ("string",)})
        while parameter := _PARAMETER.match(text, at):
            (key, body, closing), at = parameter.groups(), parameter.end()
            is_json = "string" not in kinds.get(key, kinds[OTHER_KEYS]) and body.strip() not in PYTHONS_WORDS
            if is_json and (value := _whole(body)) is not None:
                body = f"\n{_spelled(value, fields, [key])}\n"
            if not closing:
                raise Unmendable(at, fields.refusal([key], f"closed by {END_PARAMETER}"))
            written.append(f"{PARAMETER}{key}>{body}{closing}")
            after = _past(self._marks, text, at)
            if after < len(text) and not (_PARAMETER.match(text, at) or _FUNCTION.match(text, after)):
                raise Unmendable(
                    after,
                    fields.refusal(
                        [key], f"a value without {END_PARAMETER}, and with no text after its call"
                    ),
                )
        return [(fields.tool, "\n".join([*written, END_FUNCTION]))], at

    def _tool(self, name: str, at: int) -> Fields:
        if name in self._constraint.tools:
            return self._fields[name]
        if name and not self._constraint.is_parallel:  # Only the first call is kept, and judged.
            return Fields({}, name)
        raise Unmendable(at, no_call())


def _spelled(value: Value, fields: Fields, path: Path) -> str:
    """As JSON, in a type that the schema has a place for, if the same text can have one."""
    if isinstance(value, dict):
        members = (
            f"{key.as_string}: {_spelled(value[key], fields, [*path, key.text])}"
            for key in _ordered(value, fields, path)
        )
        return f"{{{', '.join(members)}}}"
    kinds = fields.kinds(path)
    if isinstance(value, list):
        if len(value) == 1 and "array" not in kinds:
            return _spelled(value[0], fields, path)
        return f"[{', '.join(_spelled(each, fields, [*path, at]) for at, each in enumerate(value))}]"
    as_word = {kind for kind, pattern in _SPELLED_TWO_WAYS.items() if pattern.fullmatch(value.text)}
    word = PYTHONS_WORDS.get(value.text, value.text)
    if not value.quoted:
        is_string = (as_word or _is_listed(value, fields, path)) and "string" in kinds and not as_word & kinds
        return value.as_string if is_string else word
    if "string" in kinds:
        return value.quoted
    if isinstance(inner := _whole(value.text), list | dict):
        return _spelled(inner, fields, path)
    return word if as_word else value.quoted


def _is_listed(word: Scalar, fields: Fields, path: Path) -> bool:
    is_null = re.fullmatch(WORDS["null"], word.text)
    return not is_null and any(word.text in (part.enum or []) for part in fields.at(path))


def _ordered(members: dict[Scalar, Value], fields: Fields, path: Path) -> list[Scalar]:
    """A grammar takes keys that its schema does not ask for only after the required ones.

    If those are too many to remember, they must come in the schema's order.
    """
    known, keys = fields.keys(path), list(members)
    if len(known.required) > TRACKED_KEYS:
        return sorted(keys, key=lambda key: known.required.get(key.text, len(known.required)))
    last = max((at for at, key in enumerate(keys, 1) if key.text in known.required), default=0)
    return (
        sorted(keys[:last], key=lambda key: not (known.invites_others or key.text in known.listed))
        + keys[last:]
    )


def _whole(text: str) -> Value | None:
    try:
        value, end = read(text)
    except Unreadable:
        return None
    return None if text[end:].strip() else value


def _read(fields: Fields, text: str, at: int) -> tuple[Value, int]:
    try:
        return read(text, at)
    except Unreadable as error:
        raise Unmendable(error.at, fields.refusal(error.path, error.limits)) from None


def _past(pattern: re.Pattern[str], text: str, at: int) -> int:
    found = pattern.match(text, at)
    assert found
    return found.end()
