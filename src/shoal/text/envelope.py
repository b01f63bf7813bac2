"""The JSON object around a call's name and arguments. A model may put more in it, which is left out."""

import re

STRAY_KEY = r'"[A-Za-z0-9_.-]+"'  # For the grammar too. With an escape, it could spell "name".
_STRING = r'"(?:[^"\\]|\\.)*+"'
_WORD, _EMPTY = r"[-+.\w]++(?=[\s,}])", r"[{\[][\s,]*[}\]]"
PLAIN_MEMBER = re.compile(rf"\s*,?\s*({STRAY_KEY})\s*:\s*({_STRING}|{_WORD}|{_EMPTY})")
ARGUMENTS = re.compile(r'\s*,?\s*"arguments"\s*:(?=[\s{])')
CLOSING = re.compile(r"\s*+,?\s*\}")
PIECE = re.compile(rf"{_STRING}|\S")


class Envelope:
    def __init__(self) -> None:
        self.name = ""
        self.arguments: list[str] = []  # Each time that they were given, but for those that are streamed.
        self.strays: list[tuple[str, str]] = []  # Each key, and its value as it is spelled.
        self.is_streamed = False

    @property
    def filled(self) -> list[str]:
        return [text for text in self.arguments if text[1:-1].strip()]
