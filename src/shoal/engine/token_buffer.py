"""A request's tokens, and how sure each is."""

from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.text.sampler import Pick


class TokenBuffer:
    """prompt_tokens <= released <= checked <= sampled <= drafted. Each counts from the prompt's start.

    A lie and a rejected draft are undone alike, by `truncate`. What is checked is never undone.
    A list of `tokens` only grows, and a cut makes a new one, so a batch's thread needs no copy.
    """

    __slots__ = ("checked", "picks", "prompt_tokens", "released", "sampled", "sampled_at", "tokens")

    def __init__(self, prompt: list[int]) -> None:
        self.tokens = list(prompt)
        self.prompt_tokens = self.released = self.checked = self.sampled = len(prompt)
        self.picks: list[Pick] = []  # One for each sampled token of the reply,
        self.sampled_at: list[float] = []  # and when it was sampled.

    @property
    def drafted(self) -> int:
        return len(self.tokens)

    @property
    def digest(self) -> bytes:
        return self.picks[-1].digest if self.picks else FIRST_DIGEST

    def append(self, pick: Pick, now: float) -> bool:
        """The next sampled token. Returns whether it was drafted. Only then the drafts after it stay."""
        was_drafted = self.sampled < len(self.tokens) and self.tokens[self.sampled] == pick.token
        if not was_drafted:
            self.truncate(self.sampled)
            self.tokens.append(pick.token)
        self.picks.append(pick)
        self.sampled_at.append(now)
        self.sampled += 1
        return was_drafted

    def restore(self, picks: list[Pick], after: int) -> None:
        """Takes tokens that were checked elsewhere. They follow the reply's first `after` tokens."""
        for pick in picks[len(self.picks) - after :]:
            self.append(pick, 0.0)
        self.released = self.checked = self.sampled

    def truncate(self, length: int) -> None:
        assert length >= self.checked
        if length < len(self.tokens):
            self.sampled, self.tokens = min(self.sampled, length), self.tokens[:length]
            del self.picks[length - self.prompt_tokens :]
            del self.sampled_at[length - self.prompt_tokens :]
