"""Copies each chat's checked tokens and KV to an engine elsewhere, which takes over if this one dies.

The first copy has only tokens. The mirror answers with how much of their KV it has, and gets the rest.
"""

from collections import OrderedDict
from collections.abc import Container, Mapping
from weakref import WeakSet

from shoal.engine.kv.first_starts import FirstStarts
from shoal.engine.kv.pages import Pages
from shoal.engine.kv.sequence import FirstStart, Sequence
from shoal.engine.link import Link
from shoal.engine.rules import Rules
from shoal.engine.version import Version
from shoal.text.sampler import Pick
from shoal.wire.peers import Message


class FirstCopy(Message):
    key: bytes
    attempt: int
    account: str
    version: str
    prompt: list[int]
    picks: list[Pick]
    first_start: FirstStart | None


class NextCopy(Message):
    key: bytes
    attempt: int
    replied: int  # How many picks were sent before these.
    picks: list[Pick]
    kv_start: int
    kv: bytes


class Holds(Message):
    """The answer to a first copy, and to any other that does not follow on from what the mirror has."""

    key: bytes
    attempt: int
    kv_tokens: int | None  # None if the copying must begin again.


class Copying:
    """How far one sequence has been copied."""

    def __init__(self, sequence: Sequence, mirror: str) -> None:
        self.sequence, self.mirror = sequence, mirror
        self.link: Link | None = None  # Where its first copy went.
        self.attempt = 0
        self.failures = 0
        self.replied = 0
        self.kv_tokens: int | None = None  # None until the mirror has answered.
        self.ended = False


class Mirrors:
    """The sending side."""

    def __init__(self, rules: Rules) -> None:
        self.links: dict[str, Link] = {}
        self.versions: dict[Link, Container[str]] = {}  # Those that each has loaded, once it has said.
        self._rules = rules
        self._copyings: OrderedDict[bytes, Copying] = OrderedDict()
        self._attempts = 0

    def follow(self, sequence: Sequence, mirror: str | None) -> None:
        copying = self._copyings.get(sequence.key)
        if mirror is None or not self._rules.mirrored:
            self._copyings.pop(sequence.key, None)
        elif copying is None or copying.mirror != mirror or copying.sequence is not sequence:
            self._copyings[sequence.key] = Copying(sequence, mirror)
        else:
            copying.ended = False

    def end(self, sequence: Sequence) -> None:
        """The rest is still copied, since the conversation's next turn may need it."""
        if copying := self._copyings.get(sequence.key):
            copying.ended = True

    def hand_over(self, sequence: Sequence, successors: Container[Link]) -> bool:
        """Sends the rest and stops copying, if its mirror is among `successors` and lacks under a pass."""
        copying = self._copyings.get(sequence.key)
        if copying is None or copying.link not in successors or copying.kv_tokens is None:
            return False
        if sequence.known - copying.kv_tokens > self._rules.chunk_tokens:
            return False
        copying.ended = True
        self._send_copy(copying)
        self._copyings.pop(sequence.key, None)
        return True

    def on_close(self, link: Link) -> None:
        self.links = {name: other for name, other in self.links.items() if other is not link}
        self.versions.pop(link, None)

    def on_holds(self, holds: Holds) -> None:
        copying = self._copyings.get(holds.key)
        if copying is None or copying.attempt != holds.attempt:
            return
        copying.kv_tokens = holds.kv_tokens
        if holds.kv_tokens is None:
            copying.link, copying.attempt = None, 0
            copying.failures += 1
            if copying.failures > self._rules.most_copies_again:
                del self._copyings[holds.key]

    def send_copies(self, computed_bytes: int) -> None:
        """Ten times a second. Chats take turns, so that a long one does not hold the others back."""
        left_bytes = computed_bytes + self._rules.catch_up_bytes
        behind = list(self._copyings.values())
        while behind and left_bytes > 0:
            turn, behind = behind, []
            for copying in turn:
                if left_bytes > 0 and (sent_bytes := self._send_copy(copying)):
                    left_bytes -= sent_bytes
                    behind.append(copying)
                    self._copyings.move_to_end(copying.sequence.key)

    def _send_copy(self, copying: Copying) -> int:
        """Returns about how many bytes it sent."""
        link = self.links.get(copying.mirror)
        sequence, token_buffer = copying.sequence, copying.sequence.token_buffer
        if link in self.versions and sequence.version.id not in self.versions[link]:
            link = None
        if copying.ended and (link is None or not sequence.settled):
            del self._copyings[sequence.key]
            return 0
        if not (sequence.running or copying.ended):  # It waits for admission.
            return 0
        if link is None or link.unsent_bytes > self._rules.most_unsent_bytes:
            return 0
        if link is not copying.link:
            return self._send_first_copy(copying, link)
        if copying.kv_tokens is None:
            return 0
        lacking = sequence.settled - copying.kv_tokens
        if lacking >= (1 if copying.ended else self._rules.tokens_worth_a_copy):
            picks = token_buffer.picks[copying.replied : token_buffer.checked - token_buffer.prompt_tokens]
            start = copying.kv_tokens
            end = start + min(
                lacking, self._rules.copy_bytes // sequence.version.trunk.kv_bytes_per_token + 1
            )
            kv = sequence.cache.export(start, end)
            link.send(NextCopy(sequence.key, copying.attempt, copying.replied, picks, start, kv))
            copying.replied += len(picks)
            copying.kv_tokens = end
            return len(kv)
        if copying.ended:
            del self._copyings[sequence.key]
        return 0

    def _send_first_copy(self, copying: Copying, link: Link) -> int:
        sequence, token_buffer = copying.sequence, copying.sequence.token_buffer
        picks = token_buffer.picks[: token_buffer.checked - token_buffer.prompt_tokens]
        prompt = token_buffer.tokens[: token_buffer.prompt_tokens]
        self._attempts += 1
        account, version = sequence.account, sequence.version.id
        link.send(
            FirstCopy(sequence.key, self._attempts, account, version, prompt, picks, sequence.first_start)
        )
        copying.link, copying.attempt = link, self._attempts
        copying.replied, copying.kv_tokens = len(picks), None
        return 4 * token_buffer.checked


class Copies:
    """The mirror's side. A copy is an idle sequence, so it gives way to running chats."""

    def __init__(self, pages: Pages, versions: Mapping[str, Version], first_starts: FirstStarts) -> None:
        self._pages, self._versions, self._first_starts = pages, versions, first_starts
        self._open: WeakSet[Sequence] = WeakSet()  # Those whose last page is their own to write.

    def close(self, sequence: Sequence) -> None:
        """A chat here takes it over."""
        self._open.discard(sequence)

    def take_first(self, copy: FirstCopy, now: float) -> Holds:
        version = self._versions.get(copy.version)
        if version is None:
            return Holds(copy.key, copy.attempt, None)
        if copy.first_start:
            self._first_starts.keep(copy.first_start)
        sequence = self._pages.by_key.get(copy.key) or Sequence(copy.key, copy.account, version, copy.prompt)
        sequence.token_buffer.restore(copy.picks, 0)
        self._pages.reuse(sequence, now)
        self._pages.own_last_page(sequence)
        if not self._pages.count_tail(sequence, sequence.settled):
            return Holds(copy.key, copy.attempt, None)
        self._open.add(sequence)
        return Holds(copy.key, copy.attempt, sequence.settled)

    def take_next(self, copy: NextCopy, now: float) -> Holds | None:
        lost = Holds(copy.key, copy.attempt, None)
        sequence = self._pages.by_key.get(copy.key)
        if sequence is None or sequence not in self._open:
            return lost
        if copy.kv_start != sequence.settled or copy.replied > len(sequence.token_buffer.picks):
            return lost
        self._pages.keep(sequence, now)
        sequence.token_buffer.restore(copy.picks, copy.replied)
        end = copy.kv_start + len(copy.kv) // sequence.version.trunk.kv_bytes_per_token
        if not (self._pages.count_tail(sequence, end) and self._pages.grow(sequence, end)):
            self._pages.forget(sequence)
            return lost
        sequence.cache.load(copy.kv_start, copy.kv)
        sequence.settled = end
        self._pages.prefixes.publish(sequence)
        return None
