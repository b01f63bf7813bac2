"""A conversation's tokens. What the template can't say of tools is put into the messages' content."""

import json

import msgspec

from shoal.model.text.body import Extras
from shoal.model.text.chat_types import Arguments, Function, Message
from shoal.model.text.dialect import LISTED, TAGGED, Dialect, dialect_of
from shoal.model.text.fields import Json, RequestError
from shoal.model.text.tokenizer import Shielded, Text

_EXAMPLE = "NAME", '{"PARAMETER": "VALUE"}'
_OTHER_SYNTAXES = ("<function=", "<arg_key>")  # Some templates wrap these in the common tags.


def encode_conversation(
    text: Text, messages: list[Message], extras: Extras, key_order: list[str]
) -> list[int]:
    functions, variables = extras.tools.functions if extras.tools else [], extras.variables or {}
    template = text.chat_template
    dialect = dialect_of(template)
    is_tagged = dialect is TAGGED and TAGGED.openers[0] in template
    lists_tools = dialect is LISTED or (is_tagged and not any(other in template for other in _OTHER_SYNTAXES))
    # DeepSeek's templates drop a call that comes with text, or leave a lone one open. So they aren't tried.
    if any("tool_calls" in message for message in messages) and not (is_tagged and _writes_calls(text)):
        messages = [_with_calls_as_content(message, dialect, text) for message in messages]
    if dialect is TAGGED and not lists_tools:
        messages = [_with_result_as_content(message, text) for message in messages]
    tools = [{"type": "function", "function": _described(function)} for function in functions]
    instructions = [f"Write these JSON keys in this order: {_to_json(key_order)}"] if key_order else []
    if tools and lists_tools:
        variables = variables | {"tools": tools}
    if tools and not lists_tools:
        listing = "\n".join(["You can call these tools:", *map(_to_json, tools)])
        instructions.append(Shielded(f"{text.shield(listing)}\n{_how_to_call(dialect)}"))
    elif tools and dialect is LISTED and (instructions or messages[0]["role"] == "system"):
        # A system message replaces the one in which this template explains calls.
        instructions.append(_how_to_call(dialect))
    encode = text.encode_unfinished if extras.continues else text.encode_chat
    return encode(_with_instructions(messages, instructions, text), **variables)


def _writes_calls(text: Text) -> bool:
    """Whether the template shows a call as the model writes it."""
    name, arguments = "probe", Arguments('{"a":1}')
    call = {"id": "", "type": "function", "function": {"name": name, "arguments": arguments}}
    turns: list[Message] = [
        {"role": "user", "content": "?"},
        {"role": "assistant", "content": "", "tool_calls": [call]},
    ]
    try:
        return TAGGED.head(name) + arguments in text.render(turns, {})
    except RequestError:
        return False


def _to_json(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)


def _described(function: Function) -> Json:
    described: Json = msgspec.to_builtins(msgspec.structs.replace(function, strict=None, namespace=None))
    return described


def _how_to_call(dialect: Dialect) -> str:
    return Shielded(f"When you need a tool to answer, respond with {dialect.write([_EXAMPLE], str)}")


def _with_instructions(messages: list[Message], instructions: list[str], text: Text) -> list[Message]:
    if not instructions:
        return messages
    own = [messages[0]["content"]] if messages[0]["role"] == "system" else []
    content = "\n\n".join(map(text.shield, own + instructions))
    return [{"role": "system", "content": Shielded(content)}, *messages[len(own) :]]


def _with_calls_as_content(message: Message, dialect: Dialect, text: Text) -> Message:
    if "tool_calls" not in message:
        return message
    calls = [(call["function"]["name"], call["function"]["arguments"]) for call in message["tool_calls"]]
    content = text.shield(message["content"]) + dialect.write(calls, text.shield_from_template)
    return {"role": "assistant", "content": Shielded(content)}


def _with_result_as_content(message: Message, text: Text) -> Message:
    if message["role"] != "tool":
        return message
    content = f"<tool_response>\n{text.shield(message['content'])}\n</tool_response>"
    return {"role": "user", "content": Shielded(content)}
