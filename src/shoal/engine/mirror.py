"""Copies each chat's checked tokens and KV to an engine elsewhere, which takes over if this one dies."""

from collections.abc import Callable

from shoal.engine.prefixes import Prefixes
from shoal.engine.sequence import Sequence
from shoal.model.trunk.forward import Trunk
from shoal.wire.peers import Link, Message

MOST_BYTES_A_COPY = 4 << 20
TOKENS_WORTH_A_COPY = 3  # A takeover computes the few that are missing in about a token's time.
MOST_UNSENT_BYTES = 16 << 20
FLUSHED_COPY_BYTES = 16 << 10
MOST_COPIES_AGAIN = 4  # A mirror that is short of memory would ask for ever.


class Copy(Message):
    key: bytes
    account: str
    version: str
    prompt: list[int]  # Only in the first copy on a link.
    replied: int  # How many reply tokens were sent before these.
    reply: list[int]
    digests: list[bytes]
    kv_start: int
    kv: bytes


class Lacks(Message):
    """A mirror's answer to a copy that does not follow on from what it has."""

    key: bytes
    kv_tokens: int  # How much KV it has.


def inherit(sequence: Sequence, source: Sequence | None) -> None:
    """The KV that came from a mirrored prefix should be at that mirror. If it is not, the mirror says so."""
    if source:
        link, kv_tokens, _ = source.mirrored
        sequence.mirrored = link, min(kv_tokens, sequence.checked), -1


def is_behind(sequence: Sequence) -> bool:
    _, kv_tokens, replied = sequence.mirrored
    return replied < 0 or sequence.checked - kv_tokens >= TOKENS_WORTH_A_COPY


def send_copy(sequence: Sequence, link: Link) -> None:
    last_link, kv_start, replied = sequence.mirrored
    if last_link is not link:
        kv_start, replied = 0, -1
    kv_end = min(sequence.checked, kv_start + MOST_BYTES_A_COPY // sequence.trunk.kv_bytes_per_token + 1)
    if link.unsent_bytes > MOST_UNSENT_BYTES or (kv_end == kv_start and replied == len(sequence.digests)):
        return
    prompt = sequence.tokens[: sequence.prompt_tokens] if replied < 0 else []
    replied = max(replied, 0)
    reply, digests = sequence.tokens[sequence.prompt_tokens + replied :], sequence.digests[replied:]
    kv = sequence.cache.export(kv_start, kv_end)
    link.send(
        Copy(sequence.key, sequence.account, sequence.version, prompt, replied, reply, digests, kv_start, kv)
    )
    if len(kv) > FLUSHED_COPY_BYTES:  # Until it is flushed, it does not count as unsent.
        link.flush()
    sequence.mirrored = link, kv_end, len(sequence.digests)


def copy_again(lacks: Lacks, prefixes: Prefixes, link: Link) -> None:
    sequence = prefixes.by_key.get(lacks.key)
    if sequence and sequence.copied_again < MOST_COPIES_AGAIN:
        sequence.copied_again += 1
        sequence.mirrored = link, min(lacks.kv_tokens, sequence.checked), -1
        send_copy(sequence, link)


def take_copy(
    copy: Copy, prefixes: Prefixes, trunk_of: Callable[[str], Trunk | None], now: float
) -> Lacks | None:
    sequence, trunk = prefixes.by_key.get(copy.key), trunk_of(copy.version)
    if trunk is None or (sequence and sequence.running):
        return None
    if sequence is None:
        if not copy.prompt:
            return Lacks(copy.key, 0)
        sequence = Sequence(copy.key, copy.account, copy.version, copy.prompt, trunk)
        try:
            prefixes.open(sequence, 0)
        except MemoryError:
            return None
    prefixes.pin(sequence)
    try:
        known = len(sequence.digests) - copy.replied
        if known >= 0:
            for token, digest in zip(copy.reply[known:], copy.digests[known:], strict=True):
                sequence.extend(token, digest)
        kv_end = copy.kv_start + len(copy.kv) // trunk.kv_bytes_per_token
        if copy.kv_start <= sequence.checked < kv_end <= len(sequence.tokens):
            prefixes.ensure(sequence, kv_end)
            sequence.cache.load(copy.kv_start, copy.kv)
            sequence.checked = kv_end
    except MemoryError:
        return None
    finally:
        prefixes.release(sequence, now)
    return Lacks(copy.key, sequence.checked) if known < 0 or sequence.checked < copy.kv_start else None
