"""A request's body, in a form that does not depend on the model's version."""

import re
from typing import Literal, Self

import msgspec
from msgspec.structs import replace

from shoal.model.format import Manifest
from shoal.text.chat_types import (
    Arguments,
    Function,
    Message,
)
from shoal.text.fields import Json
from shoal.text.options import PLAIN, Options
from shoal.text.template import variables_taken

# Rises with any change to what a request comes to. `request.lowest_revision` says which requests it touches.
REPLY_REVISION = 10

Kind = Literal["chat", "completion", "response", "message"]
Verbosity = Literal["low", "medium", "high"]

CLOSED = ":closed"  # After a model's name or version. Only a closed fleet may see that request.
_VERSION = re.compile(r"[0-9a-f]{12,64}")


def version_in(name: str) -> str | None:
    bare = name.strip().lower().removesuffix(CLOSED)
    return bare if _VERSION.fullmatch(bare) else None


class Tools(msgspec.Struct, frozen=True):
    functions: list[Function]
    callable: list[str]  # The names of those that the reply may call.
    is_required: bool
    is_parallel: bool


class Extras(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A request id is bound to this, so a new field needs a default that changes nothing."""

    options: Options = PLAIN
    n: int = 1
    echo: bool = False
    tools: Tools | None = None
    schema: Json | None = None
    variables: Json | None = None  # For the chat template.
    continues: bool = False  # The reply goes on from the last message.
    thinking_tokens: int | None = None
    verbosity: Verbosity | None = None  # Never "medium", which asks for nothing.
    schema_description: str | None = None
    prefers_thinking: bool | None = None  # It counts only with a model that has a switch.

    @property
    def may_call(self) -> bool:
        return bool(self.tools and self.tools.callable)


class Defaults(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a model's version makes of the parameters that a request leaves out. An id is bound to it."""

    sampling: dict[str, float] = {}
    can_skip_thinking: bool = False
    has_thinking_switch: bool = False  # Its template has DeepSeek's `thinking`, which is off by default.
    revision: int = 0
    max_tokens: int = 0  # The cluster's `default_max_tokens`. 0 stands for the model's.

    @classmethod
    def of(cls, manifest: Manifest, revision: int = REPLY_REVISION, max_tokens: int = 0) -> Self:
        template = manifest.chat.template
        has_switch = "thinking" in variables_taken(template)
        return cls(
            manifest.sampling_defaults, "enable_thinking" in template, has_switch, revision, max_tokens
        )


class Request(msgspec.Struct, frozen=True, kw_only=True):
    kind: Kind
    model: str | None
    messages: list[Message]  # Empty for a completion.
    prompts: list[str | list[int]]  # For a chat, one empty string.
    stream: bool
    include_usage: bool
    temperature: float
    top_p: float
    max_tokens: int | None
    stop: list[str]
    seed: int | None
    extras: Extras
    effort: str | None
    given: frozenset[str]  # The parameters that the body has.
    offers_tools: bool  # Even if it may call none.
    has_prefix: bool  # DeepSeek's way to ask for what `extras.continues` does.
    has_chat_names: bool = False  # A response that names a parameter as a chat does.
    has_messages_read_anew: bool = False  # Releases before revision 4 passed over a part of them.
    is_of_earlier_release: bool = False  # Its id is, so its reply's text is trimmed as it was then.
    default_max_tokens: int = 0  # As in `Defaults`.
    echoed: Json = {}  # What a response repeats of its request. The answer does not depend on it.
    revision: int = 0

    @property
    def has_used_tools(self) -> bool:
        return any("tool_calls" in each or each["role"] == "tool" for each in self.messages)

    @property
    def has_clusters_length(self) -> bool:
        return self.max_tokens is None and self.default_max_tokens > 0

    @property
    def pinned_version(self) -> str | None:
        """The version's hash, or its beginning, if that stands in place of the model's name."""
        return version_in(self.model or "")

    @property
    def prompt_param(self) -> str:
        return {"completion": "prompt", "response": "input"}.get(self.kind, "messages")

    @property
    def effort_param(self) -> str:
        own = {"response": "reasoning.effort", "message": "output_config.effort"}
        return own.get(self.kind, "reasoning_effort")

    def with_defaults(self, defaults: Defaults) -> Self:
        missing: Json = {name: value for name, value in defaults.sampling.items() if name not in self.given}
        temperature = float(missing.pop("temperature", self.temperature))
        top_p = float(missing.pop("top_p", self.top_p))
        extras = replace(self.extras, options=with_options(self.extras.options, missing))
        extras = replace(extras, variables=self._switched(defaults) | (extras.variables or {}) or None)
        filled = replace(self, temperature=temperature, top_p=top_p, extras=extras)
        return replace(filled, revision=defaults.revision, default_max_tokens=defaults.max_tokens)

    def _switched(self, defaults: Defaults) -> Json:
        """Either way of asking for thinking, as ids hash it. `switches` says what the template gets."""
        by_effort = None if self.effort is None else self.effort != "none"
        wanted = (self.extras.variables or {}).get("enable_thinking", by_effort)
        if defaults.has_thinking_switch and wanted is not None:
            return {"thinking": wanted}
        return {"enable_thinking": False} if defaults.can_skip_thinking and by_effort is False else {}

    def content(self) -> list[object]:
        """All that the answer depends on, however it was spelled. Stored ids hold a hash of this."""
        messages = [self._hashed(message) for message in self.messages]
        prompt = self.prompts[0] if len(self.prompts) == 1 else self.prompts
        # Before revision 2, a model was not shown tools that it may not call.
        shown = (
            self.extras if self.revision >= 2 or self.extras.may_call else replace(self.extras, tools=None)
        )
        if shown.tools and not self.revision:  # Nor was a function's namespace read before revision 1.
            functions = [replace(function, namespace=None) for function in shown.tools.functions]
            shown = replace(shown, tools=replace(shown.tools, functions=functions))
        if self.revision < 6:  # Nor a format's description before revision 6.
            shown = replace(shown, schema_description=None)
        extras = [] if shown == Extras() else [shown]
        return [
            messages,
            prompt,
            self.temperature,
            self.top_p,
            self.max_tokens,
            self.stop,
            self.seed,
            *extras,
            *[{"effort": self.effort}] * bool(self.effort and self.revision >= 4),
            *[{"default_max_tokens": self.default_max_tokens}] * self.has_clusters_length,
            *[self.revision] * bool(self.revision),
        ]

    def _hashed(self, message: Message) -> list[object]:
        """Before revision 1, a model was shown a call's arguments parsed and written again."""
        if self.revision < 2 and "tool_calls" not in message:  # Nor was it shown a continued thought.
            message = {name: value for name, value in message.items() if name != "reasoning_content"}
        if "name" in message:  # Only values are hashed, and this one must not pass for a thought.
            message = message | {"name": {"name": message["name"]}}
        read = str if self.revision else Arguments.parsed
        calls = [
            call | {"function": call["function"] | {"arguments": read(call["function"]["arguments"])}}
            for call in message.get("tool_calls", [])
        ]
        return list((message | {"tool_calls": calls} if calls else message).values())


def with_options(options: Options, changes: Json) -> Options:
    """A value that equals its default becomes that very object, which an encoding leaves out."""
    changes = changes | {"top_k": max(int(changes.get("top_k", options.top_k)), 0)}
    differing = {name: value for name, value in changes.items() if value != getattr(options, name)}
    changed = replace(options, **differing)
    return PLAIN if changed == PLAIN else changed
