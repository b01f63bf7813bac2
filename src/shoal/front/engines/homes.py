"""Which engines have read which prompts lately. No I/O.

Prompts are known by hashes, and only in memory. It is all a guess, and a wrong one costs only time.
"""

import hashlib
from array import array
from typing import NamedTuple

import msgspec

from shoal.model.text.body import Request

OPENING_LENGTH = 1024  # Of a plain prompt, in characters or tokens.
FIRST_PREFIX_TOKENS = 128
KEPT_S = 600.0  # After that, a conversation is looked for where its hash points.
MAX_HASHES = 200_000


class PromptHashes(NamedTuple):
    tokens: int
    opening: bytes  # The same for all turns of a conversation.
    turn: bytes
    previous_turn: bytes | None
    prefixes: list[bytes]  # Of the first 128 tokens, the first 256, the first 512, and so on.


class Placed(msgspec.Struct, frozen=True, array_like=True):
    """What fronts tell each other of a prompt that went to an engine."""

    turn: bytes
    prefixes: list[bytes]
    engine: str
    mirror: str | None


def _hash(value: object) -> bytes:
    return hashlib.blake2b(msgspec.json.encode(value, enc_hook=str), digest_size=12).digest()


def hashes_of(owner: list[str], request: Request, index: int, tokens: list[int]) -> PromptHashes:
    """`owner` is the account and the version, across which no prefix is shared."""
    messages, prompt = request.messages, request.prompts[index]
    roles = [message["role"] for message in messages]
    first_user = roles.index("user") if "user" in roles else len(roles)
    return PromptHashes(
        tokens=len(tokens),
        opening=_hash([owner[0], messages[: first_user + 1] or prompt[:OPENING_LENGTH]]),
        turn=_hash([owner, messages or prompt]),
        previous_turn=previous_turn(owner, request),
        prefixes=_prefixes(_hash(owner), tokens),
    )


def previous_turn(owner: list[str], request: Request) -> bytes | None:
    messages = request.messages
    last_reply = max((at for at, each in enumerate(messages) if each["role"] == "assistant"), default=0)
    return _hash([owner, messages[:last_reply]]) if last_reply else None


def _prefixes(digest: bytes, tokens: list[int]) -> list[bytes]:
    prefixes, start, end = [], 0, FIRST_PREFIX_TOKENS
    while end <= len(tokens):
        digest = hashlib.blake2b(digest + array("i", tokens[start:end]).tobytes(), digest_size=12).digest()
        prefixes.append(digest)
        start, end = end, 2 * end
    return prefixes


class Homes:
    def __init__(self) -> None:
        self._engines: dict[bytes, tuple[float, tuple[str, ...]]] = {}  # With their expiry, oldest first.

    def note(self, placed: Placed, now_s: float) -> None:
        self._put(placed.turn, (placed.engine, placed.mirror) if placed.mirror else (placed.engine,), now_s)
        for prefix in placed.prefixes:
            known = self._get(prefix)
            self._put(prefix, known if placed.engine in known else (*known, placed.engine), now_s)

    def of_conversation(self, hashes: PromptHashes) -> tuple[str, ...]:
        """The engine that ran this very turn or the one before, and then its mirror."""
        return self._get(hashes.turn) or self._get(hashes.previous_turn)

    def knows(self, turn: bytes | None) -> bool:
        return turn in self._engines

    def held_tokens(self, hashes: PromptHashes) -> dict[str, int]:
        """By engine, how much of the prompt it holds at least."""
        levels = enumerate(hashes.prefixes)
        return {
            engine: FIRST_PREFIX_TOKENS << level for level, digest in levels for engine in self._get(digest)
        }

    def expire(self, now_s: float) -> None:
        excess = len(self._engines) - MAX_HASHES
        expired: list[bytes] = []
        for digest, (expiry_s, _) in self._engines.items():
            if expiry_s > now_s and len(expired) >= excess:
                break
            expired.append(digest)
        for digest in expired:
            del self._engines[digest]

    def _get(self, digest: bytes | None) -> tuple[str, ...]:
        return self._engines[digest][1] if digest in self._engines else ()

    def _put(self, digest: bytes, engines: tuple[str, ...], now_s: float) -> None:
        self._engines.pop(digest, None)
        self._engines[digest] = now_s + KEPT_S, engines
