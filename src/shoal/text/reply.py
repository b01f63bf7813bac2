"""Turns a reply's tokens into text that never needs taking back."""

import codecs
from collections.abc import Callable, Sequence
from typing import Literal

from shoal.text.markup import NO_MARKUP, Markup, Splitter, TextPart
from shoal.text.reading import Reading

FinishReason = Literal["stop", "length"]


class Reply:
    """Stop strings count in the content, and neither in thinking nor in calls."""

    def __init__(
        self,
        spell: Callable[[int], bytes],
        stop_tokens: Sequence[int],
        stop: list[str],
        max_tokens: int,
        markup: Markup = NO_MARKUP,
        reading: Reading | None = None,
    ) -> None:
        self.text, self._reading = "", reading
        self.finish_reason: FinishReason | None = None
        self.span = 0, 0  # Of the characters that the last token has a part in, held back or not.
        self._characters = 0
        self._spell, self._stop_tokens, self._stop = spell, stop_tokens, stop
        self._tokens_left = max_tokens
        self._decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")
        self._splitter, self._has_marks = Splitter(markup, is_verbatim=True), markup != NO_MARKUP
        self._held, self._released = "", 0
        self._content = ""  # As much of what is held as is known to be content.
        self._places: list[int] = []  # Of each of its characters in the whole text. Marks may stand between.
        self.met_stop: str | None = None  # The stop string that ended it.

    def push(self, token: int) -> str:
        """The new text. Part of a character, or what may begin a stop string, is held back."""
        self._tokens_left -= 1
        stopped = token in self._stop_tokens
        if stopped or self._tokens_left == 0:
            self.finish_reason = "stop" if stopped else "length"
        spelling = b"" if stopped else self._spell(token)
        new = self._decoder.decode(spelling, self.finish_reason is not None)
        start, held = self._characters, ""
        if reading := self._reading:
            was_held, new, held = reading.held, reading.feed(new), reading.held
            has_lost_comma = not (new + held).startswith(was_held)
            start += len(was_held) - has_lost_comma
            if self.finish_reason:
                new, held = new + reading.finish(), ""
        self._characters += len(new)
        end = self._characters + len(held) + bool(self._decoder.getstate()[0])
        self.span = start, end if spelling else start
        if self._stop:
            new = self._up_to_stop(new)
        self.text += new
        return new

    def _up_to_stop(self, text: str) -> str:
        # One character can't both end a mark and begin the content.
        steps = text if self._has_marks else [text]
        released = "".join(self._release(step, self._splitter.feed(step)) for step in steps)
        if self.finish_reason:
            released += self._release("", self._splitter.finish(self.finish_reason == "length"))
            released += "" if self.met_stop else self._held
        if self.met_stop:
            self.finish_reason = "stop"
        return released

    def _release(self, text: str, parts: list[TextPart]) -> str:
        if self.met_stop:
            return ""
        self._held += text
        new = "".join(part.text for part in parts if part.kind == "content")
        content = self._content + new
        if new:
            last = self._splitter.content_spans[-1].stop
            self._places += range(last - len(new), last)
        if found := [(content.index(stop), stop) for stop in self._stop if stop in content]:
            end, self.met_stop = min(found)
        elif self._splitter.has_reached_calls:
            end = len(content)
        else:
            tails = range(len(content) + 1)
            end = next(at for at in tails if any(stop.startswith(content[at:]) for stop in self._stop))
        self._content, self._places = content[end:], self._places[end:]
        known = len(self._held) - len(self._splitter.held)
        count = self._places[0] - self._released if self._places else known
        released, self._held, self._released = self._held[:count], self._held[count:], self._released + count
        return released
