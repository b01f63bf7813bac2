"""Follows a constrained reply's text, and gives its JSON the standard spelling. No value changes by that.

A raw line break or tab in a string is escaped. A comma before a closing bracket is left out, and so is a
Markdown fence around the answer. A grammar has seen to it that nothing else is amiss.
"""

import json
import re

from shoal.text.cursor import Cursor
from shoal.text.markup import Markup, Splitter, TextPart

_PIECE = re.compile(r"[,\n\r\t`]| +|[^,\n\r\t`]+")


class Reading:
    def __init__(self, markup: Markup, has_json_content: bool) -> None:
        self.splitter = Splitter(markup)
        self.content = self.preface = ""
        self.content_before_calls = 0  # Characters.
        self.names: list[str] = []
        self.arguments: list[str] = []  # One for each name.
        self._cursor = Cursor()  # In the last named call's arguments, or else in the content.
        self._unnamed = "", Cursor()
        self._has_json_content, self._has_preface = has_json_content, markup.has_preface
        self._comma = ""  # With the white space after it, until it is known what follows.
        self._is_in_fence = False

    @property
    def cursor(self) -> Cursor:
        if (text := self.splitter.held_arguments) is None:
            return self._cursor
        fed, cursor = self._unnamed if text.startswith(self._unnamed[0]) else ("", Cursor())
        cursor.feed(text[len(fed) :])
        self._unnamed = text, cursor
        return cursor

    @property
    def held(self) -> str:
        return self._comma

    @property
    def is_after_comma(self) -> bool:
        """The cursor has not passed it yet."""
        return bool(self._comma)

    def feed(self, text: str) -> str:
        """The text as a client is to get it."""
        return "".join(self._follow(self._respelled(piece)) for piece in _PIECE.findall(text))

    def finish(self) -> str:
        rest = self._follow(self._comma)
        self._take(self.splitter.finish())
        return rest

    def _respelled(self, piece: str) -> str:
        if self._is_in_fence:
            self._is_in_fence = piece != "\n"
            return ""
        if self._comma:
            held, self._comma = self._comma + piece, ""
            if not piece.isspace():
                return held[1:] if piece[0] in "]}" else held
            self._comma = held
            return ""
        cursor, tags = self.cursor, self.splitter.parameters
        if tags and not tags.is_in_brackets:
            return piece
        if cursor.is_in_quotes:
            return json.dumps(piece)[1:-1] if piece in "\n\r\t" else piece
        if piece == "," and cursor.container:
            self._comma = piece
            return ""
        if piece == "`" and self._has_json_content and self.splitter.is_at_content:
            if self._has_preface and not self.content:  # The splitter finds a fence at the end of the words.
                return piece
            self._is_in_fence = not self.content.strip()
            return ""
        return piece

    def _follow(self, text: str) -> str:
        was_thinking, parts = self.splitter.is_thinking, self.splitter.feed(text)
        if not (was_thinking or self.splitter.is_thinking):
            self.preface += "".join(part.text for part in parts if part.kind == "reasoning")
        self._take(parts)
        return text

    def _take(self, parts: list[TextPart]) -> None:
        for kind, text in parts:
            if kind == "call":
                self._cursor = Cursor()
                self.names.append(text)
                self.arguments.append("")
            elif kind == "arguments":
                self._cursor.feed(text)
                self.arguments[-1] += text
            elif kind == "content":
                self.content += text
                self.content_before_calls += 0 if self.names else len(text)
                if self._has_json_content:
                    self._cursor.feed(text)
