"""Where the beginning of a JSON text has got to. A grammar has seen to it that the text is valid."""

import json
import re
from typing import Literal, NamedTuple

Path = list[str | int]  # Keys and indices, from the outermost value.

_PIECE = re.compile(r'[^"\\\s,:\[\]{}]+|.', re.DOTALL)


class Container(NamedTuple):
    outer: "Container | None"
    is_list: bool
    commas: int = 0
    keys: tuple[str, ...] = ()  # An object's, so far.

    @property
    def key(self) -> str:
        return self.keys[-1] if self.keys else ""


class LastString(NamedTuple):
    container: Container | None
    after: str = ""  # All the text since its closing quote.


class Cursor:
    """All its fields are immutable, so a shallow copy can go its own way."""

    def __init__(self, text: str = "") -> None:
        # A "word" is a number, true, false or null.
        self.state: Literal["before key", "key", "before", "string", "word", "after"] = "before"
        self.container: Container | None = None  # The innermost that is open.
        self.written = ""  # The last key, string or word, as it is spelled. Empty after any bracket.
        self.gap = ""  # The white space and punctuation since then.
        self.last_string: LastString | None = None  # Only until another string or word begins as a value.
        self.is_escaped = False
        self.feed(text)

    @property
    def path(self) -> Path:
        """Of the value that it is before, in or after."""
        return path_in(self.container)

    @property
    def is_in_quotes(self) -> bool:
        return self.state in ("key", "string")

    def pass_over(self, text: str) -> None:
        """Text that need not be a part of the JSON."""
        if self.last_string:
            self.last_string = self.last_string._replace(after=self.last_string.after + text)

    def feed(self, text: str) -> None:
        for piece in _PIECE.findall(text):
            self.pass_over(piece)
            if self.is_in_quotes:
                self._quoted(piece)
            else:
                self._unquoted(piece)
            if self.state in ("string", "word"):
                self.last_string = None

    def _quoted(self, piece: str) -> None:
        self.written += piece
        if piece != '"' or self.is_escaped:
            self.is_escaped = piece == "\\" and not self.is_escaped
        elif self.container and self.state == "key":
            keys = *self.container.keys, _key(self.written)
            self.state, self.container = "before", self.container._replace(keys=keys)
        else:
            self.state, self.last_string = "after", LastString(self.container)

    def _unquoted(self, piece: str) -> None:
        container = self.container
        if piece in "[{":
            self.container, self.written, self.gap = Container(container, piece == "["), "", ""
            self.state = "before" if piece == "[" else "before key"
        elif container and piece in "]}":
            self.state, self.container, self.written, self.gap = "after", container.outer, "", ""
        elif container and piece == ",":
            self.container, self.gap = container._replace(commas=container.commas + 1), self.gap + piece
            self.state = "before" if container.is_list else "before key"
        elif piece.isspace() or piece == ":":
            self.state, self.gap = "after" if self.state == "word" else self.state, self.gap + piece
        elif self.state == "after":  # The JSON is over.
            self.written = ""
        elif piece == '"':
            self.state, self.written, self.gap = "key" if self.state == "before key" else "string", piece, ""
        elif self.state == "word":
            self.written += piece
        else:
            self.state, self.written, self.gap = "word", piece, ""


def path_in(container: Container | None) -> Path:
    steps: Path = []
    while container:
        steps.append(container.commas if container.is_list else container.key)
        container = container.outer
    return steps[::-1]


def _key(written: str) -> str:
    """A token may be tried here before its grammar has seen it."""
    try:
        return str(json.loads(written))
    except ValueError:
        return written
