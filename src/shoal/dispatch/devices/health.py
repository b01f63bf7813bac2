"""Whether a device gets calls, and whether it counts: one state, and the events that change it."""

from enum import IntEnum, auto
from math import inf

from shoal.dispatch.rules import Rules
from shoal.model.experts.work import PROOFS, SUMS


class State(IntEnum):
    SERVING = auto()
    STOPPED = auto()  # It gets no calls until it is heard, but still counts.
    DOUBTED = auto()  # It misses calls, or answers too late. It gets canaries, and is a last resort.
    SUSPENDED = auto()  # Doubted, and stopped.
    ABSENT = auto()


class Event(IntEnum):
    SILENT = auto()  # A call or a heartbeat is overdue, and nothing later was answered.
    LOST = auto()  # It has been silent for long.
    BACK = auto()
    UNFIT = auto()
    FIT = auto()


# An event that is not listed changes nothing.
NEXT = {
    State.SERVING: {Event.SILENT: State.STOPPED, Event.LOST: State.ABSENT, Event.UNFIT: State.DOUBTED},
    State.STOPPED: {Event.BACK: State.SERVING, Event.LOST: State.ABSENT, Event.UNFIT: State.SUSPENDED},
    State.DOUBTED: {Event.SILENT: State.SUSPENDED, Event.LOST: State.ABSENT, Event.FIT: State.SERVING},
    State.SUSPENDED: {Event.BACK: State.DOUBTED, Event.LOST: State.ABSENT, Event.FIT: State.STOPPED},
    State.ABSENT: {Event.BACK: State.SERVING},
}
COUNTING = State.SERVING, State.STOPPED
TAKING_CALLS = State.SERVING, State.DOUBTED
IN_DOUBT = State.DOUBTED, State.SUSPENDED


class Timeouts:
    """How late is too late, for all of a dispatcher's devices. It blames nobody for its own pause."""

    def __init__(self, rules: Rules) -> None:
        self.seconds = rules.most_timeout_s
        self.stalled_until = -inf

    def is_over(self, asked_at: float, expected_s: float, now: float) -> bool:
        return self.stalled_until < asked_at < now - expected_s - self.seconds


class Conduct:
    """What a device's fitness is judged by. Pongs and probes can't make up for missed calls."""

    def __init__(self, rules: Rules) -> None:
        # Of sums and of proofs, so that answers of one kind can't make up for misses of another.
        self.misses: dict[int, float] = {}
        self.pong_s = 0.0  # What its last pong took, if that was too late.
        self.pardons = 0  # Since it last served a real call.
        self._missed_at, self._rules = -inf, rules

    @property
    def most_missed(self) -> int | None:
        return max(self.misses, key=self.misses.__getitem__, default=None)

    def is_fit(self, counts: bool) -> bool:
        """A doubt is harder to end than to avoid."""
        most = self._rules.most_misses if counts else self._rules.most_misses / 2
        return not self.pong_s and max(self.misses.values(), default=0.0) < most

    def on_missed(self, wants: int, sent_at: float, now: float) -> None:
        """Calls that were in flight together are one miss."""
        if sent_at >= self._missed_at:
            self._missed_at = now
            for kind in _kinds(wants):
                self.misses[kind] = min(self.misses.get(kind, 0.0) + 1, self._rules.most_misses)

    def on_served(self, wants: int) -> None:
        self.pardons = 0
        for kind in _kinds(wants):
            if (misses := self.misses.pop(kind, 0.0)) > 1 - self._rules.miss_decay:
                self.misses[kind] = misses * self._rules.miss_decay

    def pardon(self) -> None:
        """When there is no work to try it on. One more miss brings the doubt back."""
        self.pardons += 1
        self.misses = {wants: min(each, self._rules.most_misses - 1) for wants, each in self.misses.items()}


def _kinds(wants: int) -> list[int]:
    """A call for both counts as one of each, since a device whose link changes gets the other form."""
    return [kind for kind in (SUMS, PROOFS) if wants & kind]
