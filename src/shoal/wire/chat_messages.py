"""Between a front and an engine. The front dials."""

from typing import Literal

from shoal.wire.peers import Message


class Watch(Message):
    """Asks for a `Load` now, and a few times a second from then on."""


class Start(Message):
    """Stream a reply. The engine joins or resumes an attempt with the same key, if it knows one."""

    stream: int  # Chosen by the front, unique on this link.
    key: bytes  # A hash of the account, the request id and all that the id is bound to.
    account: str
    version: str
    prompt: list[int]
    seed: int
    temperature: float
    top_p: float
    max_tokens: int
    reply: list[int]  # What the front has already; the stream goes on after it.
    digest: bytes  # The logits digest after `reply`.
    mirror: str | None  # The engine that should hold a copy, to take over if this one dies.


class Stop(Message):
    """The front wants no more. The chat stops when nobody listens to it."""

    stream: int


class Load(Message):
    chats: int
    room: int  # How many more chats the engine and the fleet can take from this engine now.
    versions: list[str]  # Those that have running chats.


class Started(Message):
    stream: int
    cached_tokens: int


class Token(Message):
    """The next token. The engine ends the stream after a stop token, or after `max_tokens`."""

    stream: int
    token: int
    digest: bytes  # The logits digest up to and including this token.


class Waiting(Message):
    """The chat needs a slice that has no holder. It goes on by itself when one comes."""

    stream: int
    slice_name: str


class Failed(Message):
    """This engine will not run the chat; another may."""

    stream: int
    cause: Literal["full", "version"]


ToEngine = Watch | Start | Stop
FromEngine = Load | Started | Token | Waiting | Failed
