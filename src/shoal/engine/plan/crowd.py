"""When a crowd arrives, its long prompts wait, so that those who are reading keep nearly their pace."""

from shoal.engine.rules import Rules


class Crowd:
    """Only a sudden one counts. To hold prompts whenever replies slow would keep a filling fleet idle."""

    def __init__(self, rules: Rules) -> None:
        self.load = 0.0  # For long prompts: 1 once replies have slowed as much as a crowd may make them.
        self._rules = rules
        self._chats = self._readers = 0.0  # Their means, over the time in which a crowd arrives.
        self._slowdown = 1.0  # Its mean, over a longer time.
        self._left_s = 0.0

    @property
    def is_here(self) -> bool:
        return self._left_s > 0

    def review(self, chats: int, readers: int, slowdown: float, elapsed_s: float) -> None:
        """`slowdown` is replies' time over an idle fleet's."""
        rules = self._rules
        self._left_s = max(self._left_s - elapsed_s, 0.0)
        if self._readers < rules.few_chats:  # Many don't wait for the sake of a few.
            self._chats, self._slowdown = chats, max(slowdown, 1.0)
        elif chats > rules.crowd_growth * self._chats + rules.few_chats:
            self._left_s = 2 * rules.crowd_memory_s
        weight = min(elapsed_s / rules.crowd_arrival_s, 1.0)
        self._chats += weight * (chats - self._chats)
        self._readers += weight * (readers - self._readers)
        self._slowdown += min(elapsed_s / rules.crowd_memory_s, 1.0) * (max(slowdown, 1.0) - self._slowdown)
        self.load = (slowdown / self._slowdown - 1) / rules.crowd_slowing if self._left_s else 0.0
