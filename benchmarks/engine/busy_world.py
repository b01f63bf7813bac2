"""One layer's dispatcher in virtual time, with a core that can fill. `scheduler.py` puts an engine on it."""

from benchmarks.dispatch.one_layer_fleet import TIMER_S, World
from shoal.wire.row_messages import Rows

# What a dispatcher of 0.2.1 takes on a busy machine, in seconds.
TURN_S, BUNDLE_S, CALL_S, PIECE_S = 25e-6, 50e-6, 70e-6, 3e-6


class BusyWorld(World):
    """Frames wait while a turn runs, and the next takes them all. `cpu` scales what a turn costs."""

    def __init__(self, cpu, *arguments):
        self.busy_s, self._cpu, self._free_at, self._inbox = 0.0, cpu, 0.0, []
        super().__init__(*arguments, lambda: self.busy_s)

    def timed(self, action, *arguments):
        if action != self._turn:
            self._inbox.append((self.now, action, arguments))
            self._set_timer(0.0)
            return
        inbox, self._inbox = self._inbox, []
        self.dispatcher.lag.on_turn(len(inbox), self.now - inbox[0][0] if inbox else 0.0, self.now)
        for _, take, arguments in inbox:
            take(*arguments, self.now)
            self.spend(BUNDLE_S * isinstance(arguments[-1], Rows))
        self.spend(TURN_S)
        self._turn(self.now)

    def spend(self, seconds):
        self.busy_s += self._cpu * seconds
        self._free_at = max(self._free_at, self.now) + self._cpu * seconds

    def _set_timer(self, least_s):
        due_at = max(
            self.now if self._inbox else max(self.dispatcher.due_at, self.now + TIMER_S), self._free_at
        )
        if due_at < self._tick_at:
            self._tick_at = due_at
            self.at(due_at, self._tick)

    def _turn(self, now):
        super()._turn(now)
        self.spend(CALL_S * self.counts.pop("calls", 0) + PIECE_S * self.counts.pop("pieces", 0))
