REMEMBERED_S = 1.0


class Busy:
    """The shares of its time that an engine has lately spent computing."""

    def __init__(self) -> None:
        self.with_replies = self.with_prompts = 0.0
        self._replies_s = self._prompts_s = 0.0

    @property
    def share(self) -> float:
        return min(self.with_replies + self.with_prompts, 1.0)

    def add(self, is_urgent: bool, took_s: float) -> None:
        if is_urgent:
            self._replies_s += took_s
        else:
            self._prompts_s += took_s

    def review(self, elapsed_s: float) -> None:
        span_s = max(elapsed_s, REMEMBERED_S)
        self.with_replies += (self._replies_s - self.with_replies * elapsed_s) / span_s
        self.with_prompts += (self._prompts_s - self.with_prompts * elapsed_s) / span_s
        self._replies_s = self._prompts_s = 0.0
