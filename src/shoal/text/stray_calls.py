"""Finds a call in a reply's content. A client would take it for words, so the reply ends with an error."""

import re
from collections.abc import Collection

from shoal.text.markup import CALL_BEGIN, KIMI_ARGUMENTS, KIMI_CALL, SEPARATOR, CallStyle
from shoal.text.parameters import DSML, END_FUNCTION, FUNCTION

REACH = 512  # Characters. A call shows within so many.
_LONG_JSON = 200  # After a call's tag, so much JSON is a call, wherever its name stands.

_TAG = re.compile(r"<tool[ _-]?calls?(?=\W)", re.IGNORECASE)
_TAG_AT_START = re.compile(
    r"<[|/ ]?(?:[a-z]+_){0,4}(?:tool|function(?=call|[_=-]))\w*+|\[?tool_call(?=[>\[\]])", re.IGNORECASE
)
_NAME_AS_TAG = re.compile(r"<[|/ ]?([\w.:-]+)[\s/>(]")
_NAME = re.compile(r"\W++(?:(?:name|function|invoke)\W++)*+([\w.:-]++)\W")
_JSON = re.compile(r"[^\w{<]*+(?:json[^\w{<]*+)?(\{[^<]*)")
_ARGUMENTS_FIRST = re.compile(r'\{(?:\W*type\W+function\W+)?\s*"arguments"')
_QUOTED = re.compile(r'"([\w.:/-]+)(?=")')
_UNTAGGED = re.compile(
    r"""(?:<\w+>\s*)? (?:\[\s*)? \{\s*"(?:
        (?:name|function|tool)"\s*:\s*"([^"]+)"\s*,\s*"(?:arguments|parameters)
        | arguments"\s*:\s*\{.*"name"\s*:\s*"([^"]+)
    )["]""",
    re.VERBOSE | re.DOTALL,
)
_WORD = r"[\w.:/-]{1,140}+"
_DEEPSEEKS = rf"{CALL_BEGIN}\s*+{_WORD}\s*+[{{<`]|{SEPARATOR}\s*+(?:\{{|{_WORD}\s*+```)"
# What shows a call though its opening tag is missing. A group is a name, which must be a known tool's.
_HEADS: dict[CallStyle, str] = {
    "fenced": _DEEPSEEKS,
    "bare": _DEEPSEEKS,
    "numbered": rf"{re.escape(KIMI_CALL)}\s*+{_WORD}\s*+[{{<]|{re.escape(KIMI_ARGUMENTS)}\s*+\{{",
    "xml": rf"{FUNCTION}(?:{_WORD}>\s*+<parameter=|({_WORD})>\s*+</)|<tool_call>\s*+{END_FUNCTION}",
    "keyed": rf"<arg_key>[^<]*+</arg_key>\s*+<arg_value>|(?<![\w.:/-])({_WORD})\s*+</tool_call>",
    "invoked": rf'<invoke\s++name="({_WORD})"\s*+>\s*+<|</invoke>\s*+</minimax:tool_call>',
    "typed": rf'<{DSML}(?:invoke|parameter)\s++name="',
}
_ONE_WORD = re.compile(r"[A-Za-z][a-z]+")
_JSON_NAME = re.compile(r'"name"\s*+:\s*+"([^"]++)"')
_JSON_END = re.compile(r"\}\s*+</tool_call>")
_JSON_LIST = re.compile(r'\[\s*+\{\s*+"(?:name"\s*+:\s*+"[^"]++"\s*+,\s*+")?arguments"')
_JSON_REST = re.compile(r'"arguments"\s*+:')


def has_head(words: str, style: CallStyle, tools: Collection[str], start: int = 0) -> bool:
    """Whether, from this place on, they have a call in the model's own format, but for its opening tag."""
    if style == "json":
        return bool(_JSON_END.search(words, start)) and _names_tool(words, tools)
    heads = re.compile(_HEADS[style]).finditer(words, start)
    names = (head[head.lastindex] if head.lastindex else None for head in heads)
    return any(not name or name in tools or (style == "keyed" and _is_glued(name, tools)) for name in names)


def _is_glued(word: str, tools: Collection[str]) -> bool:
    """Whether a tool's name follows other words at once. But `ls` is no name in "tools"."""
    return any(word.endswith(name) and not _ONE_WORD.fullmatch(word[-len(name) - 1 :]) for name in tools)


def ends_with_list(content: str, tools: Collection[str]) -> bool:
    """Of calls, in a format that closes them with no tag."""
    found = _JSON_LIST.search(content)
    is_last = "".join(content[-REACH:].split()).endswith("}]")
    return bool(found and is_last and _names_tool(content[found.start() :], tools))


def has_rest_of_json(words: str, tools: Collection[str]) -> bool:
    """Of a call, in words that follow one or stand before one."""
    return bool(_JSON_REST.search(words)) or _names_tool(words, tools)


def _names_tool(words: str, tools: Collection[str]) -> bool:
    return any(name in tools for name in _JSON_NAME.findall(words))


def ends_in_call(content: str, tools: Collection[str]) -> bool:
    """Whether a call of one of these stands within reach of the content's end."""
    tail = content[-REACH:].lstrip()
    if any(_follows_tag(tail, tag.end(), tools) for tag in _TAG.finditer(tail)):
        return True
    if len(content) > REACH:
        return False
    if (tag := _TAG_AT_START.match(tail)) and _follows_tag(tail, tag.end(), tools):
        return True
    # As a tag, a tool's name of one word is more likely an answer.
    if (tag := _NAME_AS_TAG.match(tail)) and tag[1] in tools and not tag[1].isalnum():
        return True
    call = _UNTAGGED.match(tail)
    return call is not None and (call[1] or call[2]) in tools


def _follows_tag(text: str, at: int, tools: Collection[str]) -> bool:
    if found := _JSON.match(text, at):
        names_tool = any(word in tools for word in _QUOTED.findall(found[1]))
        return names_tool or len(found[1]) > _LONG_JSON or bool(_ARGUMENTS_FIRST.match(found[1]))
    name = _NAME.match(text, at)
    return name is not None and name[1] in tools
