"""Finds a call in a reply's content. A client would take it for words, so the reply ends with an error."""

import re
from collections.abc import Collection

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
