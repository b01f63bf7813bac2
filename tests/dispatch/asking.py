"""A stand-in for an engine, which asks a dispatcher for rows of the first layer and times the answers."""

import itertools

import numpy as np

from shoal.model.experts.work import Row, encode_row
from shoal.wire.row_messages import Attach, ExpertOutput, Health, Priority, Rows, Stuck, Verdict
from tests.promises.station import Link
from tests.promises.toys import HIDDEN, SLICES, TOP_K, toy

SCALE = 0.37  # Far from that of any made-up row.


def random_row(rng, experts=None):
    values = np.array([127] + [rng.randint(-40, 40) for _ in range(HIDDEN - 1)], np.int8)
    picks = [(expert, rng.random()) for expert in experts or rng.sample(range(2 * SLICES), TOP_K)]
    return encode_row(Row(SCALE * rng.uniform(0.9, 1.1), values, picks))


class Asker:
    def __init__(self, rig):
        self.rig, self.link, self._ids = rig, Link(self._hear), itertools.count()
        self.asked_at, self.answered_at, self.checked_at, self.stuck, self.cells = {}, {}, {}, [], []
        self.rows, self.chats = [], 0
        self.tell(Attach())

    @property
    def health(self):
        return next((cell for cell in self.cells if cell.cell == 0), None)

    def tell(self, message):
        self.rig.station.act(self.rig.station.tell, self.link, message)

    def row(self, experts=None):
        self.rows.append(random_row(self.rig.rng, experts))
        return self.rows[-1]

    def ask(self, *rows, prompt_tokens=0, may_run_ahead=True, is_reply=True, is_batch=False):
        bundle = next(self._ids)
        self.asked_at[bundle] = self.rig.now
        priority = Priority.REPLY if is_reply and not prompt_tokens else Priority.PROMPT
        self.tell(
            Rows(
                bundle,
                toy().version,
                0,
                priority,
                may_run_ahead,
                b"".join(rows),
                prompt_tokens,
                0.0,
                is_batch,
            )
        )
        return bundle

    def chat(self, count):
        """From now on each answer is followed by another row, as in so many chats."""
        self.chats = count
        for _ in range(count):
            self.ask(self.row())

    def rate(self, seconds):
        """Runs that long. Returns the rows that were checked, a second."""
        before = len(self.checked_at)
        self.rig.run(seconds)
        return (len(self.checked_at) - before) / seconds

    def _hear(self, message):
        self.rig.station.witness.on_answer(self.link, message)
        if isinstance(message, Health):
            self.cells = message.cells
        elif isinstance(message, Stuck):
            self.stuck.append(message)
        elif isinstance(message, ExpertOutput):
            self.answered_at[message.bundle] = self.rig.now
            if self.chats:
                self.rig.after(0.02, lambda: self.ask(self.row()))
        if (isinstance(message, ExpertOutput) and message.checked) or (
            isinstance(message, Verdict) and message.right
        ):
            self.checked_at[message.bundle] = self.rig.now


def as_the_market_sees(rig, device):
    described = (each for report in reversed(rig.station.reports) for each in report.devices)
    return next(each for each in described if each.device == device.id)
