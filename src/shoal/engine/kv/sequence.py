"""One request's tokens and their pages."""

import hashlib
from array import array
from typing import NamedTuple

from shoal.engine.token_buffer import TokenBuffer
from shoal.engine.version import Version
from shoal.model.trunk.forward import PAGE_TOKENS
from shoal.text import page_hashes
from shoal.text.options import PLAIN, Options


class SharedPage:
    """A page, with what it holds for good and who holds it. Only the sequence that made it writes to it."""

    __slots__ = ("holders", "number", "opening", "prefix", "runners", "scores", "tag", "tokens")

    def __init__(self, number: int) -> None:
        self.number = number  # In its version's pool.
        self.prefix = b""  # The hash of all that comes before it.
        self.tag = b""  # What fronts ask for that by.
        self.opening = b""  # The hash of the public tokens, if those end within it.
        self.tokens: list[int] = []  # Those whose KV others may use.
        self.scores: list[bytes] = []  # One for each of those, if its sequence scores its prompt.
        self.holders = 0
        self.runners = 0  # How many of its holders are running.


class FirstStart(NamedTuple):
    prompt_id: bytes
    cached_tokens: int


class Sequence:
    """It is running while its chat computes. In a queue, as a mirror's copy and afterwards, it is idle."""

    def __init__(
        self, key: bytes, account: str, version: Version, prompt: list[int], options: Options = PLAIN
    ) -> None:
        self.key, self.account, self.version = key, account, version
        self.token_buffer = TokenBuffer(prompt)
        self.is_scored = bool(options.dictated)  # The prompt goes on in tokens whose scores are its reply.
        self.given = [*prompt, *options.dictated] if self.is_scored else prompt
        self.pages: list[SharedPage] = []
        self.cache = version.trunk.new_cache()  # The same pages, for the trunk.
        self.settled = 0  # How many tokens have their KV for good. The newest checked token never has.
        self.first_start: FirstStart | None = None
        self.running = False
        self.is_batch = False  # Then its memory is the first to be taken.
        self.is_awaited = False  # Others wait for a prefix that it reads.
        self.promised_pages = 0
        self.used_at = 0.0
        self.public = 0 if self.is_scored else version.public_tokens(prompt)  # All accounts share so many.
        public = array("i", prompt[: self.public]).tobytes()
        self.opening = hashlib.sha256(version.id.encode() + public).digest()
        first = page_hashes.first_hash(version.id, account, prompt, options)
        self._hashes = page_hashes.extend([first], self.given, len(self.given) // PAGE_TOKENS)

    @property
    def known(self) -> int:
        """How many of its tokens are certain."""
        return max(self.token_buffer.checked, len(self.given))

    def prefix(self, page: int) -> bytes:
        """Stands for the version and all tokens before that page, which must be known.

        It stands for the account too, unless the whole page is public.
        """
        if page < self.public // PAGE_TOKENS:
            return self.opening + page.to_bytes(4)
        if page >= len(self._hashes):
            page_hashes.extend(self._hashes, self.token_buffer.tokens, page)
        return self._hashes[page]

    def tag(self, page: int) -> bytes:
        """Of all before that page. It stands for the account, even if the page is public."""
        hashes = page_hashes.extend(self._hashes, self.token_buffer.tokens, page)
        return page_hashes.tag(hashes[1], hashes[page]) if page else b""

    @property
    def sought_as(self) -> list[bytes]:
        """What a front may ask for if it has the same request."""
        prefixes = self._hashes[1 : len(self.given) // PAGE_TOKENS + 1]
        return [page_hashes.tag(prefixes[0], each) for each in (*prefixes, self.key)] if prefixes else []


def pages_for(tokens: int) -> int:
    return -(-tokens // PAGE_TOKENS)
