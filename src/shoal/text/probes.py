"""What a chat template does with messages and calls, found by rendering short conversations."""

import re
from collections.abc import Iterator
from typing import NamedTuple
from weakref import WeakKeyDictionary

from shoal.text.body import Extras, Request, Tools
from shoal.text.chat_types import Arguments, Function, Message
from shoal.text.conversation import as_template_takes, encode_conversation
from shoal.text.dialect import TAGGED, Dialect, dialect_of
from shoal.text.fields import RequestError
from shoal.text.tokenizer import Text

_OFFERED, _CALLED, _SAID, _ARGUMENTS = "probe_offered", "probe_called", "probe_said", '{"a":1}'
_CALL_ID = "123456789"  # Some templates check its length.
_SCHEMA = {"type": "object", "properties": {"a": {"type": "integer", "description": "A"}}, "required": ["a"]}
_TOOLS = [{"type": "function", "function": {"name": _OFFERED, "description": "B", "parameters": _SCHEMA}}]
_QUESTION: Message = {"role": "user", "content": "?"}
_SYSTEM: Message = {"role": "system", "content": "."}
_JSON_EXAMPLE = re.compile(r"""<tool_call>\{+["'](name|arguments)""")


class _Habits(NamedTuple):
    has_known_calls: bool
    drops_first_system: bool
    drops_later_system: bool
    drops_earlier_system: bool  # If another follows.
    drops_tools: bool
    drops_results: bool


_HABITS = WeakKeyDictionary[Text, _Habits]()


def refusal_by_template(request: Request, text: Text) -> RequestError | None:
    """Nothing of this is noted at an import, so it holds for a model of any age."""
    if text not in _HABITS:
        _HABITS[text] = _habits(text)
    habits, param = _HABITS[text], request.prompt_param
    if (request.offers_tools or request.has_used_tools) and not habits.has_known_calls:
        message = "tools are not supported for this model: its chat template has an unknown form of calls"
        return RequestError(message, "tools" if request.offers_tools else param)
    if habits.drops_tools and request.offers_tools:
        return RequestError("this model's chat template shows no tools", "tools")
    roles = [message["role"] for message in request.messages]
    if habits.drops_results and "tool" in roles:
        return RequestError("this model's chat template shows no results of tools", param)
    if habits.drops_first_system and "system" in roles[:1]:
        return RequestError("this model's chat template shows no system message", param)
    if habits.drops_earlier_system and roles.count("system") > 1:
        return RequestError("this model's chat template shows only one system message", param)
    would_replace_tools = habits.drops_earlier_system and request.offers_tools
    if (habits.drops_later_system or would_replace_tools) and "system" in roles[1:]:
        return RequestError("this model's chat template shows a system message only as the first", param)
    return None


def has_known_calls(text: Text) -> bool:
    """Also if the template knows no tools at all: the prompt then teaches the model a form."""
    dialect = dialect_of(text.chat_template)
    if written := [shown for turns in _calling() if _CALLED in (shown := _shown(text, turns, tools=_TOOLS))]:
        return any(_has_call(shown, dialect) for shown in written)
    offer = _shown(text, [_QUESTION], tools=_TOOLS)
    knows_tools = _OFFERED in offer or TAGGED.openers[0] in offer or "tool_calls" in text.chat_template
    return dialect is not TAGGED or not knows_tools or bool(_JSON_EXAMPLE.search(offer))


def _habits(text: Text) -> _Habits:
    said, turns = _SYSTEM | {"content": _SAID}, [_QUESTION, {"role": "assistant", "content": "."}]
    result = {"role": "tool", "tool_call_id": _CALL_ID, "content": _SAID}
    return _Habits(
        has_known_calls=has_known_calls(text),
        drops_first_system=_drops(text, [said, _QUESTION]),
        drops_later_system=_drops(text, [_SYSTEM, *turns, said, _QUESTION]),
        drops_earlier_system=_drops(text, [said, *turns, _SYSTEM, _QUESTION]),
        drops_tools=_drops(text, [_QUESTION], tool=_SAID),
        drops_results=_drops(text, [*next(_calling()), result], tool=_CALLED),
    )


def _drops(text: Text, messages: list[Message], tool: str = "") -> bool:
    """Whether the prompt lacks `_SAID`. A template that refuses the messages drops nothing in silence."""
    functions = [Function(name=tool, description="B", parameters=_SCHEMA)]
    tools = Tools(functions, [tool], is_required=False, is_parallel=True) if tool else None
    try:
        return _SAID not in text.show(encode_conversation(text, messages, Extras(tools=tools), []))
    except RequestError:
        return False


def _calling() -> Iterator[list[Message]]:
    """Templates differ in how they want a call's arguments and its content."""
    for arguments in (Arguments(_ARGUMENTS), Arguments(_ARGUMENTS).parsed()):
        call = {"id": _CALL_ID, "type": "function", "function": {"name": _CALLED, "arguments": arguments}}
        for content in ("", None):
            yield [_QUESTION, {"role": "assistant", "content": content, "tool_calls": [call]}]


def _has_call(shown: str, dialect: Dialect) -> bool:
    calls = [dialect.call(_CALLED, _ARGUMENTS)]
    if dialect.style == "json":
        calls.append(f'{{"arguments":{_ARGUMENTS},"name":"{_CALLED}"}}')
    return any(_dense(opener + dialect.first + call) in shown for opener in dialect.openers for call in calls)


def _shown(text: Text, messages: list[Message], **variables: object) -> str:
    """Without white space. Empty if the template refuses them."""
    try:
        return _dense(text.render(as_template_takes(messages, text), variables))
    except RequestError:
        return ""


def _dense(text: str) -> str:
    return "".join(text.split())
