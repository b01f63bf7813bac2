"""How a model writes its calls. Its chat template shows which way it knows."""

import re
from collections.abc import Callable, Iterable

import msgspec

from shoal.text.markup import CALL_BEGIN, KIMI_ARGUMENTS, KIMI_CALL, SEPARATOR, CallStyle
from shoal.text.parameters import DSML, END_FUNCTION, FUNCTION, TAGS, Tags

_MARK = re.compile("<[^>=]+>")
_INNER_MARKS = {"keyed": ("<arg_key>", "</arg_key>", "<arg_value>", "</arg_value>"), "typed": (DSML,)}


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
    def tags(self) -> Tags | None:
        """Around each argument, unless those are JSON."""
        return TAGS.get(self.style)

    @property
    def marks(self) -> tuple[str, ...]:
        """Any of them may be a token."""
        parts = self.before_name, self.before_arguments, self.after_arguments, self.between, self.last
        inner = _INNER_MARKS.get(self.style, ())
        return *self.openers, *(mark for part in parts for mark in _MARK.findall(part)), *inner

    def head(self, name: str, number: int = 0) -> str:
        return (
            self.before_name
            + (f"{name}:{number}" if self.style == "numbered" else name)
            + self.before_arguments
        )

    def call(self, name: str, arguments: str, number: int = 0, shield: Callable[[str], str] = str) -> str:
        written = self.tags.write(arguments) if self.tags else arguments
        return self.head(shield(name), number) + shield(written) + self.after_arguments

    def write(self, calls: Iterable[tuple[str, str]], shield: Callable[[str], str]) -> str:
        """From each call's name and arguments, which are JSON."""
        written = (self.call(name, text, number, shield) for number, (name, text) in enumerate(calls))
        return self.openers[0] + self.first + self.between.join(written) + self.last


# Qwen, and any model that knows no other way.
TAGGED = Dialect(
    openers=("<tool_call>",), first="\n", between="\n</tool_call>\n<tool_call>\n", last="\n</tool_call>"
)
# Granite 3 is told to use its own token, but spells out one of two tags.
LISTED = Dialect(
    openers=("<tool_call>", "<|tool_call|>", "<function_call>"), first="[", between=", ", last="]"
)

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
# Kimi K2. A call's id holds its name, and its number in the conversation.
NUMBERED = Dialect(
    openers=("<|tool_calls_section_begin|>",),
    last="<|tool_calls_section_end|>",
    style="numbered",
    before_name=f"{KIMI_CALL}functions.",
    before_arguments=KIMI_ARGUMENTS,
    after_arguments="<|tool_call_end|>",
)
# Qwen3-Coder.
XML = msgspec.structs.replace(
    TAGGED, style="xml", before_name=FUNCTION, before_arguments=">\n", after_arguments=END_FUNCTION
)
# GLM-4.5 and later.
KEYED = Dialect(
    openers=("<tool_call>",),
    between="</tool_call><tool_call>",
    last="</tool_call>",
    style="keyed",
    before_name="",
    before_arguments="",
    after_arguments="",
)


def _invoking(style: CallStyle, group: str, call: str) -> Dialect:
    return Dialect(
        openers=(f"<{group}>",),
        first=f"\n<{call}",
        between=f"</{call}>\n<{call}",
        last=f"</{call}>\n</{group}>",
        style=style,
        before_name=' name="',
        before_arguments='">\n',
        after_arguments="",
    )


INVOKED = _invoking("invoked", "minimax:tool_call", "invoke")  # MiniMax M2.
TYPED = _invoking("typed", f"{DSML}function_calls", f"{DSML}invoke")  # DeepSeek V3.2.


def dialect_of(template: str) -> Dialect:
    if DSML in template and "function_calls>" in template:
        return TYPED
    if INVOKED.openers[0] in template:
        return INVOKED
    if KEYED.openers[0] in template and "<arg_key>" in template:
        return KEYED
    if NUMBERED.openers[0] in template:
        return NUMBERED
    if all(mark in template for mark in (XML.openers[0], FUNCTION, TAGS["xml"].before_key)):
        return XML
    if _CALLS_BEGIN in template:
        return FENCED if "```" in template else BARE
    return LISTED if LISTED.openers[1] in template else TAGGED
