"""How a model is told of tools, and how it writes its calls. Its chat template shows which way it knows."""

import json
from typing import NamedTuple

import msgspec

from shoal.model.text.chat_types import Function, Message
from shoal.model.text.fields import Json
from shoal.model.text.tokenizer import Shielded, Text


class Dialect(NamedTuple):
    """Calls are written as: opener, first, a call, (between, a call)..., last."""

    opener: str
    first: str
    between: str
    last: str

    @property
    def openers(self) -> tuple[str, ...]:
        """Granite is told to use its own token, but mostly spells out the common tag."""
        return tuple(dict.fromkeys([self.opener, TAGGED.opener]))

    def write(self, calls: list[Json]) -> str:
        """All but the opener."""
        return self.first + self.between.join(map(_to_json, calls)) + self.last


LISTED = Dialect("<|tool_call|>", "[", ", ", "]")  # Granite 3
TAGGED = Dialect("<tool_call>", "\n", "\n</tool_call>\n<tool_call>\n", "\n</tool_call>")  # Qwen, and others

_EXAMPLE = {"name": "NAME", "arguments": {"PARAMETER": "VALUE"}}


def dialect_of(template: str) -> Dialect:
    return LISTED if LISTED.opener in template else TAGGED


def encode_conversation(
    text: Text, messages: list[Message], functions: list[Function], variables: Json
) -> list[int]:
    """What the template can't say of tools is put into the messages' content."""
    template = text.chat_template
    dialect = dialect_of(template)
    # Some templates wrap another syntax in the same tags.
    knows_tools = dialect.opener in template and "<function=" not in template
    tools = [{"type": "function", "function": _described(function)} for function in functions]
    if not (knows_tools and "tool_calls" in template):
        messages = [_with_calls_as_content(message, dialect, text) for message in messages]
    if not knows_tools:
        messages = [_with_result_as_content(message) for message in messages]
    if tools and knows_tools:
        variables = variables | {"tools": tools}
    if tools and not knows_tools:
        listing = "\n".join(["You can call these tools:", *map(_to_json, tools)])
        messages = _with_instruction(messages, f"{listing}\n{_how_to_call(dialect)}", text)
    elif tools and dialect is LISTED and messages[0]["role"] == "system":
        # A system message replaces the one in which this template explains calls.
        messages = _with_instruction(messages, _how_to_call(dialect), text)
    return text.encode_chat(messages, **variables)


def _to_json(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)


def _described(function: Function) -> Json:
    described: Json = msgspec.to_builtins(msgspec.structs.replace(function, strict=None))
    return described


def _how_to_call(dialect: Dialect) -> str:
    return Shielded(
        f"When you need a tool to answer, respond with {dialect.opener}{dialect.write([_EXAMPLE])}"
    )


def _with_instruction(messages: list[Message], instruction: str, text: Text) -> list[Message]:
    if messages[0]["role"] != "system":
        return [{"role": "system", "content": instruction}, *messages]
    content = f"{text.shield(messages[0]['content'])}\n\n{text.shield(instruction)}"
    return [{"role": "system", "content": Shielded(content)}, *messages[1:]]


def _with_calls_as_content(message: Message, dialect: Dialect, text: Text) -> Message:
    if "tool_calls" not in message:
        return message
    calls = dialect.write([call["function"] for call in message["tool_calls"]])
    content = text.shield(message["content"]) + dialect.opener + text.shield(calls)
    return {"role": "assistant", "content": Shielded(content)}


def _with_result_as_content(message: Message) -> Message:
    if message["role"] != "tool":
        return message
    return {"role": "user", "content": f"<tool_response>\n{message['content']}\n</tool_response>"}
