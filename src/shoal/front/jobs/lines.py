"""A batch's file as lines, and a line as a request. No I/O."""

import codecs
import re
from typing import NamedTuple

from shoal.api.canonical import raw_fields
from shoal.front.errors import ApiError
from shoal.text.fields import MAX_BODY_BYTES, Json, RequestError, decode_body

MAX_FILE_BYTES = 200 << 20
MAX_LINES = 50_000
MAX_LINE_BYTES = MAX_BODY_BYTES
MAX_BLANK_LINES = 4 * MAX_LINES
MAX_CUSTOM_ID_CHARS = 512
MAX_VERSIONS = 64  # That are noted of one file. A fleet serves only one of them.

_NAMED_VERSION = re.compile(rb'"model"\s*+:\s*+" *+([0-9a-fA-F]{12})')
_OTHER_FORMATS = {
    (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE, b"{\0", b"\0"): "it is UTF-16 or UTF-32",
    (b"\x1f\x8b", b"PK\x03\x04", b"BZh", b"\xfd7zXZ", b"\x28\xb5\x2f\xfd"): "it is compressed",
    (b"[",): "it is a JSON array",
}


class Line(NamedTuple):
    number: int  # As an editor counts, from 1.
    text: bytes  # Of one that is too long, only the start.


class Splitter:
    """Takes a file in pieces of any size. It passes over blank lines."""

    def __init__(self) -> None:
        self.count = 0  # Of the lines that it has given.
        self._number = 0
        self._rest = b""
        self._after_return = False

    def feed(self, data: bytes) -> list[Line]:
        """An empty piece ends the file."""
        text = self._rest + (data.removeprefix(b"\n") if self._after_return else data)
        self._after_return = data.endswith(b"\r")
        texts = text.splitlines()
        is_unfinished = data and not data.endswith((b"\n", b"\r"))
        self._rest = texts.pop()[: 2 * MAX_LINE_BYTES] if is_unfinished else b""
        if self._number + len(texts) > MAX_LINES + MAX_BLANK_LINES:
            raise _too_many_lines()
        # Files that were joined may each have begun with a byte order mark.
        stripped = (each.removeprefix(codecs.BOM_UTF8).strip() for each in texts)
        lines = [Line(number, each) for number, each in enumerate(stripped, self._number + 1) if each]
        self._number, self.count = self._number + len(texts), self.count + len(lines)
        if self.count > MAX_LINES:
            raise _too_many_lines()
        return lines


def _too_many_lines() -> ApiError:
    return ApiError(413, "too_large", f"A file may have {MAX_LINES:,} lines.", param="file")


def with_versions(known: tuple[str, ...], lines: list[Line]) -> tuple[str, ...]:
    """Adds the beginnings of the versions that these lines seem to name. To parse them would take longer."""
    named = (each.decode().lower() for line in lines for each in _NAMED_VERSION.findall(line.text))
    return tuple(dict.fromkeys([*known, *named]))[:MAX_VERSIONS]


def check_format(first: Line) -> None:
    """Refuses a file in which no line could be right, and says what it is instead."""
    causes = [cause for starts, cause in _OTHER_FORMATS.items() if first.text.startswith(starts)]
    causes += ["its first object is spread over several lines"] * (first.text == b"{")
    if causes:
        raise RequestError(f"the file must be UTF-8 with one JSON object a line, but {causes[0]}", "file")


class Entry(NamedTuple):
    number: int | None
    custom_id: str | None
    body: bytes = b""
    problem: str | None = None  # Then it has no body.


class Entries:
    """Reads all of one file's lines, in order."""

    def __init__(self, endpoint: str) -> None:
        self._endpoint = endpoint
        self._numbers: dict[str, int] = {}  # Of each custom id's first line.

    def read(self, line: Line) -> Entry:
        custom_id = None
        try:
            given = _decode(line.text)
            custom_id = _custom_id(given)
            if (first := self._numbers.setdefault(custom_id, line.number)) != line.number:
                raise RequestError(f"line {first} has the same 'custom_id'")
            self._check(given)
            # As it was written, since a float would round a schema's bounds.
            return Entry(line.number, custom_id, bytes(raw_fields(line.text)["body"]))
        except RequestError as error:
            return Entry(line.number, custom_id, b"", f"Line {line.number}: {error}.")

    def _check(self, given: Json) -> None:
        for name, wanted in ("method", "POST"), ("url", self._endpoint):
            if given.get(name) not in (None, wanted):
                raise RequestError(f"'{name}' must be '{wanted}' in this batch")
        if not isinstance(given.get("body"), dict):
            raise RequestError("'body' must be an object, which holds the request")


def _decode(text: bytes) -> Json:
    try:
        if len(text) <= MAX_LINE_BYTES:
            text.decode()
        return decode_body(text)
    except UnicodeDecodeError as error:
        raise RequestError(f"byte {error.start + 1} is not UTF-8, so save the file as UTF-8") from None
    except RequestError as error:
        raise RequestError(str(error).replace("the body", "it", 1)) from None


def _custom_id(given: Json) -> str:
    custom_id = given.get("custom_id")
    if not isinstance(custom_id, str) or not 0 < len(custom_id) <= MAX_CUSTOM_ID_CHARS:
        raise RequestError(f"'custom_id' must be a string of 1 to {MAX_CUSTOM_ID_CHARS} characters")
    return custom_id
