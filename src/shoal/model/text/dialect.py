"""How a model writes its calls. Its chat template shows which way it knows."""

import re
from collections.abc import Callable, Iterable

import msgspec

from shoal.model.text.markup import CALL_BEGIN, SEPARATOR, CallStyle

_MARK = re.compile("<[^>]+>")


class Dialect(msgspec.Struct, frozen=True, kw_only=True):
    """Calls are written as: an opener, first, a call, (between, a call)..., last."""

    openers: tuple[str, ...]  # The model is shown the first.
    first: str = ""
    between: str = ""
    last: str
    style: CallStyle = "json"
    before_name: str = '{"name": "'
    before_arguments: str = '", "arguments": '
    after_arguments: str = "}"

    @property
    def marks(self) -> tuple[str, ...]:
        """Any of them may be a token."""
        parts = self.before_name + self.before_arguments + self.after_arguments + self.between + self.last
        return *self.openers, *_MARK.findall(parts)

    def head(self, name: str) -> str:
        return self.before_name + name + self.before_arguments

    def write(self, calls: Iterable[tuple[str, str]], shield: Callable[[str], str]) -> str:
        """From each call's name and arguments."""
        written = (self.head(shield(name)) + shield(text) + self.after_arguments for name, text in calls)
        return self.openers[0] + self.first + self.between.join(written) + self.last


# Qwen, and any model that knows no other way.
TAGGED = Dialect(
    openers=("<tool_call>",), first="\n", between="\n</tool_call>\n<tool_call>\n", last="\n</tool_call>"
)
# Granite 3 is told to use its own token, but spells out the common tag.
LISTED = Dialect(openers=("<tool_call>", "<|tool_call|>"), first="[", between=", ", last="]")

_CALLS_BEGIN, _CALLS_END, _CALL_END = "<｜tool▁calls▁begin｜>", "<｜tool▁calls▁end｜>", "<｜tool▁call▁end｜>"
# DeepSeek V3 and R1.
FENCED = Dialect(
    openers=(_CALLS_BEGIN,),
    between="\n",
    last=_CALLS_END,
    style="fenced",
    before_name=f"{CALL_BEGIN}function{SEPARATOR}",
    before_arguments="\n```json\n",
    after_arguments=f"\n```{_CALL_END}",
)
# DeepSeek V3.1.
BARE = Dialect(
    openers=(_CALLS_BEGIN,),
    last=_CALLS_END,
    style="bare",
    before_name=CALL_BEGIN,
    before_arguments=SEPARATOR,
    after_arguments=_CALL_END,
)


def dialect_of(template: str) -> Dialect:
    if _CALLS_BEGIN in template:
        return FENCED if "```" in template else BARE
    return LISTED if LISTED.openers[1] in template else TAGGED
