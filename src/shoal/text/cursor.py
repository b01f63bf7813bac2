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
    key: str = ""  # An object's last.


class Cursor:
    """All its fields are immutable, so a shallow copy can go its own way."""

    def __init__(self, text: str = "") -> None:
        # A "word" is a number, true, false or null.
        self.state: Literal["before key", "key", "before", "string", "word", "after"] = "before"
        self.container: Container | None = None  # The innermost that is open.
        self.written = ""  # The last key, string or word, as it is spelled. Empty after any bracket.
        self.is_escaped = False
        self.feed(text)

    @property
    def path(self) -> Path:
        """Of the value that it is before, in or after."""
        steps: Path = []
        container = self.container
        while container:
            steps.append(container.commas if container.is_list else container.key)
            container = container.outer
        return steps[::-1]

    @property
    def is_in_quotes(self) -> bool:
        return self.state in ("key", "string")

    def feed(self, text: str) -> None:
        for piece in _PIECE.findall(text):
            if self.is_in_quotes:
                self._quoted(piece)
            else:
                self._unquoted(piece)

    def _quoted(self, piece: str) -> None:
        self.written += piece
        if piece != '"' or self.is_escaped:
            self.is_escaped = piece == "\\" and not self.is_escaped
        elif self.container and self.state == "key":
            self.state, self.container = "before", self.container._replace(key=_key(self.written))
        else:
            self.state = "after"

    def _unquoted(self, piece: str) -> None:
        container = self.container
        if piece in "[{":
            self.container, self.written = Container(container, piece == "["), ""
            self.state = "before" if piece == "[" else "before key"
        elif container and piece in "]}":
            self.state, self.container, self.written = "after", container.outer, ""
        elif container and piece == ",":
            self.container = container._replace(commas=container.commas + 1)
            self.state = "before" if container.is_list else "before key"
        elif piece.isspace() or piece == ":":
            self.state = "after" if self.state == "word" else self.state
        elif self.state == "after":  # The JSON is over.
            self.written = ""
        elif piece == '"':
            self.state, self.written = "key" if self.state == "before key" else "string", piece
        elif self.state == "word":
            self.written += piece
        else:
            self.state, self.written = "word", piece


def _key(written: str) -> str:
    """A token may be tried here before its grammar has seen it."""
    try:
        return str(json.loads(written))
    except ValueError:
        return written
