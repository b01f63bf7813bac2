"""The rule of `facts`, for arguments that stand between tags.

A string there has no quotes and no escapes, so there is nothing in it to spell again. A refused token in a
key or a value ends the reply, unless it is inside JSON's brackets, where `facts` decides. The model is pushed
only where it skips a tag. Other text after a string's tags may show that they were a part of it.
"""

import copy
import re
from typing import NamedTuple

from shoal.model.text.facts import Facts, Place, ValueRefused, refusal_for
from shoal.model.text.grammar import Allowed
from shoal.model.text.limits import key_limits
from shoal.model.text.lookahead import Lost
from shoal.model.text.parameters import END_FUNCTION, END_PARAMETER, FUNCTION, PARAMETER, ParameterReader

# By the reader's state between values: the tags that the model may want out of turn, and lose no value.
_SLIPS = {
    "end tag": (END_FUNCTION, "</tool_call>"),
    "tag": (END_FUNCTION, "</tool_call>"),
    "over": ("</tool_call><tool_call>", "<tool_call>", FUNCTION),
}
_KEYS = "an object that has only the keys that are listed, each once"


class _Refusal(NamedTuple):
    """At the first byte that the grammar refuses of a token."""

    reader: ParameterReader
    text: str  # What the reader has yet to read, with the rest of the token.


class ParameterFacts(Facts):
    def is_in_json(self, reply: list[int]) -> bool:
        if not (splitter := self._read(reply).splitter).has_reached_calls:
            return super().is_in_json(reply)
        return bool(splitter.parameters and splitter.parameters.state not in _SLIPS)

    def is_in_tags(self, reply: list[int]) -> bool:
        reader = self._read(reply).splitter.parameters
        return bool(reader and reader.state in _SLIPS)

    def place(self, allowed: Allowed, reply: list[int], refused: int) -> Place:
        if self._read(reply).splitter.has_reached_calls:
            reader = self._refused(allowed, reply, refused).reader
            if not reader.is_in_brackets or "string" in reader.kinds:  # The model may have meant one.
                raise self._lost([reader.key or ""])
        return super().place(allowed, reply, refused)

    def for_tags(self, allowed: Allowed, reply: list[int], refused: int) -> Allowed:
        """The choices in place of a token between values. None of them begins one."""
        reader, text = self._refused(allowed, reply, refused)
        is_blank = self._vocabulary.spell(refused).isspace()  # A value may go on after it.
        slips = _SLIPS.get(reader.state, ())  # After a string, a part of one may be the string's own XML.
        is_slip = (
            _dense(text).startswith(slips) if reader.is_string else not is_blank and _may_be(text, *slips)
        )
        if is_slip or (reader.state == "over" and not reader.is_string):
            return allowed & ~self._vocabulary.beyond_tag
        if reader.state not in ("tag", "over"):
            raise self._lost([reader.key or ""])
        if reader.is_string and (is_blank or not _may_be(text, PARAMETER)):
            raise self._lost([reader.key or ""], f"a string without {END_PARAMETER}")
        raise self._lost([], key_limits(self._fields[self._reading.names[-1]].at([])) or _KEYS)

    def _refused(self, allowed: Allowed, reply: list[int], token: int) -> _Refusal:
        reading, spelling = self._read(reply), self._vocabulary.spell(token)
        reader, taken = copy.copy(reading.splitter.parameters), self._vocabulary.allowed_bytes(allowed, token)
        assert reader
        _, unread = reader.read(
            reading.splitter.held + (reading.begun + spelling[:taken]).decode(errors="replace")
        )
        return _Refusal(reader, unread + spelling[taken:].decode(errors="replace"))

    def _lost(self, path: list[str | int], limits: str = "") -> ValueRefused:
        return refusal_for(self._fields[self._reading.names[-1]], Lost(path, limits))


def _may_be(text: str, *tags: str) -> bool:
    dense = _dense(text)
    return any(dense.startswith(tag) or tag.startswith(dense) for tag in tags)


def _dense(text: str) -> str:
    return re.sub(r"(?<=>)\s+", "", text.lstrip())
