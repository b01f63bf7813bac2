"""A conversation's tokens. What the template can't say of tools is put into the messages' content."""

import contextlib
import itertools
import json
import re

import msgspec

from shoal.text.body import Extras, Tools
from shoal.text.chat_types import Arguments, Function, Message
from shoal.text.continuing import encode_continued
from shoal.text.dialect import BARE, LISTED, NUMBERED, TAGGED, Dialect, dialect_of
from shoal.text.earlier_calls import members_of
from shoal.text.fields import Json, RequestError, is_too_deep
from shoal.text.limits import Fields, outline
from shoal.text.results import with_numbered_ids, with_results_in_order
from shoal.text.tokenizer import Shielded, Text

MAX_SHOWN_SCHEMA = 20_000  # Characters. A larger one could crowd the conversation out of the context.
MAX_SHOWN_LIMITS = 64  # Fields of one schema.

_VERBOSITY = {"low": "Keep your answer short.", "high": "Give a long and detailed answer."}
_LIMITED_NUMBER = re.compile(r"must be (?:an integer|a decimal number|one of \[-?[0-9])")
_KEEP_NUMBERS = "Never change a number that the user gives, even if it does not fit."
_IF_DONE = "If you need no further tool: "
_PROBE = "probe_instructions"
_EXAMPLE = "NAME", '{"PARAMETER": "VALUE"}'
_NO_CALLS = "No tool can be called now. Answer the user in plain words."  # Or it claims to have acted.


def encode_conversation(
    text: Text, messages: list[Message], extras: Extras, key_order: list[str]
) -> list[int]:
    functions, variables = extras.tools.functions if extras.tools else [], extras.variables or {}
    template = text.chat_template
    dialect = dialect_of(template)
    is_tagged = dialect is TAGGED and TAGGED.openers[0] in template
    lists_tools = dialect in (LISTED, NUMBERED) or bool(dialect.tags) or is_tagged
    messages = with_results_in_order(messages)
    formless = last_formless_reply(messages, extras)
    if dialect is NUMBERED or dialect.tags:
        messages = as_template_takes(messages, text)
    elif any("tool_calls" in message for message in messages) and not _writes_calls(text, dialect):
        messages = [_with_calls_as_content(message, dialect, text) for message in messages]
    if dialect is TAGGED and not lists_tools:
        messages = [_with_result_as_content(message, text) for message in messages]
    tools = [{"type": "function", "function": _described(function)} for function in functions]
    if dialect is NUMBERED:  # Its tokenizer's code sorts them.
        tools = json.loads(json.dumps(tools, sort_keys=True))
    instructions = [f"Write these JSON keys in this order: {_to_json(key_order)}"] if key_order else []
    instructions += [_VERBOSITY[extras.verbosity]] if extras.verbosity else []
    wants_words = tools and not extras.may_call and extras.schema is None
    closing = [_NO_CALLS] if wants_words else _about_schemas(extras)
    if wants_words and dialect is LISTED and not extras.continues:  # Granite heeds it only here.
        messages, closing = [*messages, {"role": "system", "content": _NO_CALLS}], []
    if extras.tools and extras.tools.is_required:
        closing.append(_demand(extras.tools.callable, dialect, text))
    may_end_with_hints = dialect is LISTED and not extras.continues
    if formless is not None and (may_end_with_hints or not (extras.tools and extras.tools.is_required)):
        standing = _about_schemas(_without_form(extras))
        new = [each for each in closing if each not in standing]
        messages, closing = _with_hints_after(messages, formless, new, text, may_end_with_hints), standing
    if tools and lists_tools:
        variables = variables | {"tools": tools}
    if tools and dialect is BARE:
        instructions.append(_bare_listing(functions, text))
    elif tools and not lists_tools:
        listing = "\n".join(["You can call these tools:", *map(_to_json, tools)])
        instructions.append(Shielded(f"{text.shield(listing)}\n{_how_to_call(dialect)}"))
    elif tools and dialect is LISTED and (instructions or messages[0]["role"] == "system"):
        # A system message replaces the one in which this template explains calls.
        instructions.append(_how_to_call(dialect))
    # V3.1's template gathers all system messages, and its tools stand after them.
    systems = [at for at, message in enumerate(messages) if message["role"] == "system"]
    at = systems[-1] if systems and dialect is BARE else 0
    if instructions or closing:
        messages = _with_instructions(messages, at, instructions + closing, text, variables)
    if extras.schema is not None and dialect is LISTED and not (extras.tools and extras.tools.is_required):
        messages = _with_form_at_end(messages, outline(extras.schema), extras.may_call, text)
    if extras.continues:
        return encode_continued(text, messages, variables)
    return text.encode_chat(messages, **variables)


def last_formless_reply(messages: list[Message], extras: Extras) -> int | None:
    """The place of the last reply that did without this request's schema or required call, if it has either.

    The model is told of them after that reply. So the KV up to there stays valid, also in later turns.
    """
    is_required = bool(extras.tools and extras.tools.is_required)
    if extras.schema is None and not is_required:
        return None
    asked = next((at for at, message in enumerate(messages) if message["role"] == "user"), len(messages))
    replies = (at for at in range(len(messages) - 2, asked, -1) if messages[at]["role"] == "assistant")
    last = next((at for at in replies if not _has_form(messages[at], extras)), None)
    # Granite more often botches a call that is demanded beside the user's words. See journal/follow-ups.md.
    return None if is_required and any(each["role"] == "user" for each in messages[last:]) else last


def _has_form(reply: Message, extras: Extras) -> bool:
    """Whether this request might have brought it about."""
    tools = extras.tools
    if calls := reply.get("tool_calls"):
        return bool(tools and all(call["function"]["name"] in tools.callable for call in calls))
    try:
        json.loads(reply["content"])
    except (ValueError, RecursionError):
        return False
    # Where the parser gives up depends on the stack, and no prompt may.
    return not (tools and tools.is_required) and not is_too_deep(reply["content"].encode())


def _without_form(extras: Extras) -> Extras:
    functions = extras.tools.functions if extras.tools else []
    return Extras(tools=Tools(functions, [each.name for each in functions], False, True))


def _with_hints_after(
    messages: list[Message], reply: int, hints: list[str], text: Text, may_end_with_hints: bool
) -> list[Message]:
    """Before the user's next words. If only results follow, most templates have no place after those."""
    users = [at for at, message in enumerate(messages) if message["role"] == "user"]
    if users[-1] < reply and may_end_with_hints:
        return [*messages, {"role": "system", "content": _paragraphs(hints, text)}]
    at = next((at for at in users if at > reply), users[-1])
    told = messages[at] | {"content": _paragraphs([*hints, messages[at]["content"]], text)}
    return [*messages[:at], told, *messages[at + 1 :]]


def _with_form_at_end(messages: list[Message], form: str, may_call: bool, text: Text) -> list[Message]:
    """Granite heeds it best there."""
    last = messages[-1]
    if last["role"] == "tool":
        return [*messages, {"role": "system", "content": _IF_DONE * may_call + form}]
    if last["role"] == "user" and not may_call:
        return [*messages[:-1], last | {"content": _paragraphs([last["content"], form], text)}]
    return messages


def as_template_takes(messages: list[Message], text: Text) -> list[Message]:
    """Most take calls as clients send them."""
    dialect = dialect_of(text.chat_template)
    if dialect.tags:
        return [_with_arguments_parsed(each) if "tool_calls" in each else each for each in messages]
    return with_numbered_ids(messages) if dialect is NUMBERED else messages


def _with_arguments_parsed(message: Message) -> Message:
    calls = []
    for call in message["tool_calls"]:
        arguments = call["function"]["arguments"]
        arguments = members_of(str(arguments)) if isinstance(arguments, Arguments) else arguments
        calls.append(call | {"function": call["function"] | {"arguments": arguments}})
    return message | {"tool_calls": calls}


def _about_schemas(extras: Extras) -> list[str]:
    """A value that breaks its limits ends the reply, so the model is told them."""
    told, tools = [], extras.tools
    for function in tools.functions if tools else []:
        if tools and function.name in tools.callable and (limits := _limits(function.parameters or {})):
            told.append(f"In a call of {function.name}: {limits}")
    if extras.schema is not None and not (tools and tools.is_required):
        if extras.schema_description:
            told.append(f"What the answer is to be: {extras.schema_description}")
        shown = _to_json(extras.schema)
        if extras.schema != {"type": "object"} and len(shown) <= MAX_SHOWN_SCHEMA:
            told.append(f"Answer with JSON that meets this schema: {shown}")
        told += [_limits(extras.schema), "" if extras.may_call else outline(extras.schema)]
    if any(map(_LIMITED_NUMBER.search, told)):  # Or the model itself rounds a number to fit.
        told.append(_KEEP_NUMBERS)
    return list(filter(None, told))


def _limits(schema: Json) -> str:
    return " ".join(dict.fromkeys(itertools.islice(Fields(schema).sentences(), MAX_SHOWN_LIMITS)))


def _writes_calls(text: Text, dialect: Dialect) -> bool:
    """Whether the template shows calls as the model writes them.

    DeepSeek's first ones drop a call that comes with text, or leave a lone one or a second round open.
    """
    if dialect is LISTED or dialect.openers[0] not in text.chat_template:
        return False
    rounds = [("", ["a"])] if dialect is TAGGED else [("So.", ["a", "b"]), ("", ["c"])]
    arguments = Arguments('{"a":1}')
    turns: list[Message] = []
    for said, names in rounds:
        functions = [{"name": name, "arguments": arguments} for name in names]
        calls = [{"id": "", "type": "function", "function": function} for function in functions]
        turns += [
            {"role": "user", "content": "?"},
            {"role": "assistant", "content": said, "tool_calls": calls},
        ]
    try:
        shown = text.render(turns, {})
    except RequestError:
        return False
    if dialect is TAGGED:
        return TAGGED.head("a") + arguments in shown
    return all(
        said + dialect.write([(name, arguments) for name in names], str) in shown for said, names in rounds
    )


def _bare_listing(functions: list[Function], text: Text) -> str:
    """The block that V3.1 was trained on, as its model card gives it."""
    listed = "".join(
        f"### {each.name}\nDescription: {each.description or ''}\n\n"
        f"Parameters: {json.dumps(each.parameters or {})}\n\n"
        for each in functions
    )
    example = BARE.write([("tool_call_name", "tool_call_arguments")], str).removesuffix(BARE.last)
    return Shielded(
        f"## Tools\nYou have access to the following tools:\n\n{text.shield(listed)}"
        "IMPORTANT: ALWAYS adhere to this exact format for tool use:\n"
        + example
        + "{{additional_tool_calls}}"
        + BARE.last
        + "\n\nWhere:\n"
        "- `tool_call_name` must be an exact match to one of the available tools\n"
        "- `tool_call_arguments` must be valid JSON that strictly follows the tool's Parameters Schema\n"
        "- For multiple tool calls, chain them directly without separators or spaces"
    )


def _to_json(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)


def _described(function: Function) -> Json:
    described: Json = msgspec.to_builtins(msgspec.structs.replace(function, strict=None, namespace=None))
    return described


def _how_to_call(dialect: Dialect) -> str:
    return Shielded(f"When you need a tool to answer, respond with {dialect.write([_EXAMPLE], str)}")


def _demand(names: list[str], dialect: Dialect, text: Text) -> str:
    """Nothing forces a required call, so the model is told of it. It would copy an example's arguments."""
    tool = text.shield(names[0]) if len(names) == 1 else ""
    start = dialect.openers[0] + dialect.first + (dialect.head(tool) if tool else dialect.before_name)
    return Shielded(f"You must call {tool or 'a tool'}. Begin your answer with {start}...")


def _with_instructions(
    messages: list[Message], at: int, instructions: list[str], text: Text, variables: Json
) -> list[Message]:
    """In a system message at this place, or, if the template would not show that, before the user's words."""
    own = [messages[at]["content"]] if messages[at]["role"] == "system" else []

    def in_system(content: str) -> list[Message]:
        return [*messages[:at], {"role": "system", "content": content}, *messages[at + len(own) :]]

    with contextlib.suppress(RequestError):
        if _PROBE in text.render(in_system(_PROBE), variables):
            return in_system(_paragraphs(own + instructions, text))
    user = next((index for index, message in enumerate(messages) if message["role"] == "user"), 0)
    told = messages[user] | {"content": _paragraphs([*instructions, messages[user]["content"]], text)}
    return [*messages[:user], told, *messages[user + 1 :]]


def _paragraphs(parts: list[str], text: Text) -> str:
    return Shielded("\n\n".join(map(text.shield, parts)))


def _with_calls_as_content(message: Message, dialect: Dialect, text: Text) -> Message:
    if "tool_calls" not in message:
        return message
    calls = [(call["function"]["name"], call["function"]["arguments"]) for call in message["tool_calls"]]
    content = text.shield(message["content"]) + dialect.write(calls, text.shield_from_template)
    return {key: message[key] for key in message if key != "tool_calls"} | {"content": Shielded(content)}


def _with_result_as_content(message: Message, text: Text) -> Message:
    if message["role"] != "tool":
        return message
    content = f"<tool_response>\n{text.shield(message['content'])}\n</tool_response>"
    return {"role": "user", "content": Shielded(content)}
