"""Between a front and an engine. The front dials."""

import math
from typing import Any, Literal, NamedTuple

import msgspec

from shoal.wire.peers import Instead, Message


class OfStream(Message):
    """An engine's word on one stream."""

    stream: int

    def if_unsendable(self) -> Instead:
        return Instead(sent=[_broken(self.stream)], heard=[Stop(self.stream)])


class Watch(Message):
    """Asks for a `Load` now, and a few times a second from then on. Engines ask each other too."""

    gossip: bool = msgspec.field(default=True, name="bulletins")  # Only fronts ask for these.
    takes_changes: bool = False
    front: str = ""  # Its name, for gossip that is meant for it alone.


class Start(Message):
    """Stream a reply. The engine joins or resumes an attempt with the same key, if it knows one.

    It answers at once, with `Started`, `Queued` or `Failed`.
    """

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
    options: bytes = b""  # The sampler's other settings, which only it reads.
    timeout_s: float = math.inf  # Until its deadline. Infinite if it must not be refused.
    waited_s: float = 0.0  # In the queue of an engine that was lost.
    tenant: str = ""  # Accounts of one tenant take their turns in the queue as one.
    may_go_on: bool = False  # The reply's own limit is higher than `max_tokens`, which is all that fits.
    is_batch: bool = False  # Nobody reads along. It gets only the capacity and the memory that others leave.
    owner: str = ""  # Within a tenant, the accounts of one owner take their turns as one.
    # Shared by the chats whose work on this prompt is no cache hit for each other. Otherwise it is the key.
    prompt_id: bytes = b""
    # What the reader has after `reply`. It must be made again, for its scores or its digest.
    repeats: list[int] = msgspec.field(default_factory=list)

    @property
    def in_queue_as(self) -> str:
        return self.tenant or self.account

    @property
    def in_tenant_as(self) -> str:
        return f"owner {self.owner}" if self.owner else self.account  # No account's name has a space.

    def if_unsendable(self) -> Instead:
        return Instead(heard=[_broken(self.stream)])


class Mirror(Message):
    """Copy the chat to this engine from now on."""

    stream: int
    mirror: str | None


class Stop(Message):
    """The front wants no more. The chat stops when nobody listens to it."""

    stream: int


class FindPrefixes(Message):
    """How much of each prompt does the engine have? It answers at once, with `FoundPrefixes`."""

    number: int
    prompts: list[
        bytes
    ]  # Each as the tags of some of its prefixes, and last of its chat's key if it has one.


class Match(NamedTuple):
    # That are cached, or that a chat there is about to read. The key counts as one more. An engine counts
    # only the tags that it was asked for.
    pages: int
    chats: int  # How many there, running or waiting, begin with those pages.


class FoundPrefixes(Message):
    number: int
    matches: dict[int, Match]  # By their prompts' places. One of no pages is left out.


class Load(Message):
    chats: int
    room: int  # How many more would not wreck the running chats' gap.
    versions: list[str]  # Those that have chats.
    # By version, the most tokens of prompt and reply that can ever fit.
    context: dict[str, int] = msgspec.field(default_factory=dict)
    waiting: int = 0  # How many of the chats wait for admission.
    backlog_tokens: int = 0  # Of prompts, waiting or running, that are not yet read.
    wait_s: float = 0.0  # What a long prompt that came now would wait for admission.
    retry_after_s: float = 0.0  # While there is no room, when there should be.
    work_tokens: int = 0  # Of prompts and replies, computed since the engine started.
    capacity_tokens_per_s: float = 0.0  # What the whole fleet can compute.
    layer_s: list[float] = msgspec.field(default_factory=list)  # A reply's row at each layer, lately.
    busy: float = 0.0  # The share of its processors' time that the engine uses.
    is_holding: bool = False  # Prompts wait for its budget.
    # For the status:
    lacks_memory: bool = False  # A chat waits for room in the KV cache.
    idle_layer_s: float = 0.0  # What a reply's row would take if nothing queued.
    fullness: list[float] = msgspec.field(default_factory=list)  # Of each layer's uplinks.
    dispatchers_busy: dict[str, float] = msgspec.field(default_factory=dict)  # Only the busiest.
    # For evening out the engines:
    decode_s: float = 0.0  # What a reply's pass has lately taken.
    is_slow: bool = False  # That is clearly longer than at other engines.
    lacking_layers: int = 0  # Those for which it reaches no dispatcher that has every slice.
    # The versions that need such a layer, while a dispatcher of it is unheard. Another engine may run them.
    unreached: list[str] = msgspec.field(default_factory=list)
    stalled: list[str] = msgspec.field(default_factory=list)  # The versions whose chats wait for a slice.
    batch_chats: int = 0  # Running or waiting. The other counts and waits leave them out.
    of_idle: float = 0.0  # What its replies, if any, take at a layer, over what they would on an idle fleet.
    is_starved: bool = False  # Its machine keeps it from running for much of the time.
    replies_per_s: float = 0.0  # Their passes.
    life: int = 0  # Drawn when the engine starts. So one that was only silent can be told from one that died.
    pace_s: float = 0.0  # The gap at which its release buffer would stream a reply that has little in hand.
    spent_per_s: float = 0.0  # The tokens of prompts and batch work that it has lately sent.


class Changes(Message):
    """Stands for a `Load`: how that differs from the last report on this link."""

    fields: dict[int, Any]  # By their places in it.

    def applied_to(self, load: Load) -> Load:
        names = Load.__struct_fields__
        return msgspec.structs.replace(load, **{names[place]: value for place, value in self.fields.items()})


class Queued(OfStream):
    """The chat waits for admission. This is repeated every few seconds until `Started`."""

    wait_s: float  # How much longer it should take.


class Started(OfStream):
    """The chat is let in. This is repeated, with `read_tokens`, as it is read or its tokens are held."""

    cached_tokens: int
    read_tokens: int = 0  # From the prompt's start. Those taken back since the last kept one count too.


class Token(OfStream):
    """The next token. The engine ends the stream after a stop token, or after `max_tokens`."""

    token: int
    digest: bytes  # The logits digest up to and including this token. Empty if another attempt brought it.
    scores: bytes = b""  # The sampler's log probabilities, if the request asks for them.


class Waiting(OfStream):
    """The chat needs a slice that has no holder. It goes on by itself when one comes."""

    slice_name: str  # Empty once it waits no more. A token also says that.


class Failed(OfStream):
    """This engine will not run the chat; another may, unless its grammar is at fault."""

    # "full": it can never fit this engine's memory, or this engine can't reach a layer that others do.
    # "busy", after a token: its mirror is quicker.
    # "version": it lacks the model, or its release would answer otherwise.
    # "outgrown": if it `may_go_on`, its next tokens depend on some beyond `max_tokens`.
    cause: Literal["full", "version", "busy", "grammar", "outgrown"]
    retry_after_s: float = 0.0  # If "busy", when it should be let in.
    is_engines_fault: bool = False  # If "grammar": it lost its parsers, or its sampler failed.
    refusal: str = ""  # If "grammar", because the model wrote a value that the schema refuses: the message.


class GossipMessage(Message, tag="Bulletin"):
    """News for the other fronts. An engine passes it on, unread, to all that watch it."""

    data: bytes
    to: str = ""  # Or only to this front.


def _broken(stream: int) -> Failed:
    return Failed(stream, "grammar", is_engines_fault=True)


ToEngine = Watch | Start | Mirror | Stop | FindPrefixes | GossipMessage
FromEngine = Load | Changes | Queued | Started | Token | Waiting | Failed | FoundPrefixes | GossipMessage
