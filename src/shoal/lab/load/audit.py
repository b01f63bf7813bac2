"""Holds every token that was streamed, and every finished reply's digest, against the reference."""

import functools
import itertools
from collections.abc import Sequence
from pathlib import Path

import msgspec

from shoal.api.request import parse_request
from shoal.lab.card.hashed import HashedReference
from shoal.lab.folded import compute_sums, read_slice
from shoal.lab.load.records import Conversation, Findings, Stream, Turn
from shoal.lab.scenario import Card
from shoal.model.format import Model
from shoal.model.toy import toy_words
from shoal.model.trunk.forward import fastest_kernels
from shoal.reference import Reference
from shoal.text.request import Request

MAX_EXAMPLES = 10
# NumPy would take hours over a larger or wider trunk, so the C kernels stand in for it.
MOST_NUMPY_BYTES, MOST_NUMPY_WIDTH = 1 << 28, 1024


def audit(
    versions: Sequence[Path],
    conversations: Sequence[Conversation],
    threads: int = 1,
    card: Card | None = None,
) -> Findings:
    """A reference keeps the sequence that it saw last, so a conversation's earlier turns cost nothing."""
    references = _load_references(tuple(versions), threads, card)
    return combine(
        [
            _audit_turn(references, parse_request(msgspec.json.encode(each.body(number)), "chat"), turn)
            for each in conversations
            for number, turn in enumerate(each.turns)
        ]
    )


def combine(findings: Sequence[Findings]) -> Findings:
    return Findings(
        sum(each.tokens_checked for each in findings),
        sum(each.wrong_answers for each in findings),
        sum(each.second_answers for each in findings),
        [example for each in findings for example in each.examples][:MAX_EXAMPLES],
    )


def trunk_bytes(model: Model) -> int:
    return sum(info.size_bytes for info in (*model.manifest.layers, model.manifest.ends))


@functools.lru_cache(maxsize=1)
def _load_references(versions: tuple[Path, ...], threads: int, card: Card | None) -> dict[str, Reference]:
    return {model.version: _load_reference(model, threads, card) for model in map(Model.open, versions)}


def _load_reference(model: Model, threads: int, card: Card | None) -> Reference:
    if card:
        return HashedReference(model, card.acceptance)
    if trunk_bytes(model) <= MOST_NUMPY_BYTES and model.manifest.architecture.hidden <= MOST_NUMPY_WIDTH:
        return Reference(model, compute=compute_sums, read_slice=read_slice)
    return Reference(model, functools.partial(fastest_kernels, threads=threads), compute_sums, read_slice)


@functools.cache
def _toy_tokens() -> dict[str, int]:
    return {word: token for token, word in enumerate(toy_words())}


def _audit_turn(references: dict[str, Reference], request: Request, turn: Turn) -> Findings:
    findings, replays = Findings(), _Replays(references, request)
    # The longest goes first, so that one replay serves all that agree with it.
    for stream in sorted(turn.streams, key=lambda each: -len(each.text)):
        findings.tokens_checked += len(stream.text.split())
        if fault := _fault_in(stream, turn, replays):
            findings.wrong_answers += 1
            findings.examples.append(f"request {turn.request_id}: {fault}")
    if not all(itertools.starmap(_agree, itertools.combinations(turn.streams, 2))):
        findings.second_answers += 1
        findings.examples.append(f"request {turn.request_id}: its tries got different answers")
    return findings


def _agree(one: Stream, other: Stream) -> bool:
    if one.digest and other.digest:
        return one == other
    same_text = one.text.startswith(other.text) or other.text.startswith(one.text)
    return same_text and (one.version, one.seed) == (other.version, other.seed)


class _Replays:
    def __init__(self, references: dict[str, Reference], request: Request) -> None:
        self.references, self._request = references, request
        self._done: dict[tuple[str, int], tuple[list[int], list[bytes]]] = {}

    def expected(self, version: str, seed: int, reply: list[int]) -> tuple[list[int], list[bytes]]:
        """The reference's tokens and digests, which are sound up to the reply's first wrong token."""
        done = self._done.get((version, seed))
        if done is None or done[0][: len(reply)] != reply:
            reference, request = self.references[version], self._request
            prompt = reference.text.encode_chat(request.messages)
            done = reference.replay(prompt, reply, seed, request.temperature, request.top_p)
            if done[0] == reply:
                self._done[version, seed] = done
        return done


def _fault_in(stream: Stream, turn: Turn, replays: _Replays) -> str | None:
    words = stream.text.split()
    if stream.version not in replays.references:
        return f"version {stream.version} was never published"
    if stream.seed is None or turn.seed not in (None, stream.seed):
        return f"its seed is {stream.seed}, and {turn.seed} was sent"
    if stream.text != "".join(f" {word}" for word in words) or not _toy_tokens().keys() >= set(words):
        return "its text is not made of the toy's words"
    if len(words) > turn.max_tokens or (stream.finish_reason and len(words) < turn.max_tokens):
        return f"it has {len(words)} tokens, not {turn.max_tokens}"
    if not words:
        return None
    reply = [_toy_tokens()[word] for word in words]
    tokens, digests = replays.expected(stream.version, stream.seed, reply)
    for position, (got, wanted) in enumerate(zip(reply, tokens, strict=False)):
        if got != wanted:
            return f"token {position} is {words[position]!r}, not {toy_words()[wanted]!r}"
    if stream.finish_reason and (stream.finish_reason, stream.digest) != (
        "length",
        digests[len(reply) - 1].hex(),
    ):
        return "its digest or finish reason is not the reference's"
    return None
