"""What a reply is held to: its schema, and its strict tools' parameters. `parsing` makes a grammar of it."""

import msgspec

from shoal.text.dialect import Dialect
from shoal.text.markup import Markup
from shoal.text.shapes import Shape


class Constraint(msgspec.Struct, frozen=True):
    content: Shape | None
    tools: dict[str, Shape]  # Those that may be called.
    is_parallel: bool
    key_order: list[str]
    dialect: Dialect
    markup: Markup
    stops: list[str] = []  # Any text may follow one of these after a whole value, since it is cut off.
    blank_stops: list[str] = []  # Of white space and fences. After a whole value, they end the reply.
    may_add_words: bool = True  # After a call.
    is_loose: bool = True  # It takes the spellings of `reading`, and words around calls. Not so for a toy.

    @property
    def requires_call(self) -> bool:
        return bool(self.tools) and not (self.content or self.markup.calls_anywhere)

    def pack(self) -> str:
        return msgspec.json.encode(self).decode()

    @staticmethod
    def unpack(packed: str) -> "Constraint":
        return msgspec.json.decode(packed, type=Constraint)


class Outline(msgspec.Struct, frozen=True):
    """Of a packed `Constraint`, as much as its reply's reader needs. Its schemas may be large."""

    content: tuple[msgspec.Raw, bool] | None
    markup: Markup

    @staticmethod
    def unpack(packed: str) -> "Outline":
        return msgspec.json.decode(packed, type=Outline)
