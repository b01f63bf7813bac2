"""A last message that the reply goes on from. Templates show it as a past turn, and so drop its thinking."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from shoal.text.chat_types import Message
from shoal.text.dialect import BARE, NUMBERED, dialect_of
from shoal.text.fields import Json, RequestError
from shoal.text.markup import END_THINK, THINK
from shoal.text.tokenizer import Text

_EMPTY_THOUGHT = re.compile(rf"({THINK}\s*)?{END_THINK}\s*\Z|{THINK}\s*\Z")


class Thought(NamedTuple):
    text: str  # All that stands between its marks.
    answer: str | None  # What follows the closing mark, if it has one.


def thought_of(message: Message, text: Text) -> Thought | None:
    """From `reasoning_content`, or from the marks in the content."""
    content, apart = message["content"], message.get("reasoning_content")
    if not text.can_think:
        if apart:
            raise RequestError("this model does not think, so it can't go on from 'reasoning_content'")
        return None
    gap = "" if dialect_of(text.chat_template) in (BARE, NUMBERED) else "\n"
    if apart and not content:
        return Thought(gap + apart.lstrip("\n"), None)
    if apart:
        return Thought(gap + apart.strip("\n") + gap, 2 * gap + content.lstrip("\n"))
    is_opened = content.lstrip().startswith(THINK)
    thought, closing, answer = (content.partition(THINK)[2] if is_opened else content).partition(END_THINK)
    if not is_opened:  # A model whose prompt opens the thought writes only the closing mark.
        return Thought(gap + thought.lstrip("\n"), answer) if closing else None
    return Thought(thought, answer if closing else None)


def encode_continued(text: Text, messages: Sequence[Message], variables: Json) -> list[int]:
    def shown(**last: object) -> str:
        return text.render_unfinished([*messages[:-1], {"role": "assistant", **last}], variables)

    content, thought = messages[-1]["content"], thought_of(messages[-1], text)
    if thought is None:
        # With `prefix`, DeepSeek-V3.1's template opens a thought if thinking is on.
        return text.encode_rendered(shown(content=content, prefix=not content))
    turn = _EMPTY_THOUGHT.sub("", shown(content=""))
    own = THINK + text.shield(thought.text)
    if thought.answer is not None:
        own += END_THINK + text.shield(thought.answer)
        templates = shown(content=thought.answer, reasoning_content=thought.text).removeprefix(turn)
        if templates.startswith(THINK) and text.shield(thought.text.strip()) in templates:
            own = templates
    return text.encode_rendered(turn + own)
