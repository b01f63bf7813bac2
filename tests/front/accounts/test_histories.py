"""Each token is paid for once, over drawn histories of kills, old disks, set clocks and a failing store.

The meters, files and records are the real ones. What an account owes is worked out from the history alone.
"""

import asyncio
import contextlib
import itertools
import shutil
import tempfile
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple
from unittest import mock

from hypothesis import given, settings
from hypothesis import strategies as st

from shoal.front.accounts import usage, use_records
from shoal.front.accounts.usage import Usage
from shoal.front.charges import RETRIED_FOR_MINUTES, Cost, Meter, Tariff, minute_of
from shoal.front.jobs import batch_runs, storage
from shoal.store.base import StoreAway
from tests.store.fakes import MemoryStore

PROMPT, FRONTS, DAY_S = 100, 3, 86_400


class Asked(NamedTuple):
    account: str
    n: int = 1
    is_echoed: bool = False
    is_scored: bool = False
    day: int = 0  # A retry after a day pays again.

    @property
    def dictated(self):
        return PROMPT - 1 if self.is_echoed and self.is_scored else 0

    def price(self, choice, cached):
        """Of its prompt, as the manual has it."""
        if self.is_echoed and self.is_scored:
            return PROMPT - cached
        return 0 if choice else PROMPT if self.is_echoed else PROMPT - cached


REQUESTS = [
    Asked("ada"),
    Asked("ada", n=3),
    Asked("ada", n=2, is_echoed=True),
    Asked("bob", n=2, is_echoed=True, is_scored=True),
]
FRONT, WHICH = st.integers(0, FRONTS - 1), st.integers(0, 2)  # The second counts back from the latest.
# What becomes of each next call to the store. After these, it is away or answers.
FATES = st.lists(st.sampled_from(["answered"] * 3 + ["failed", "reply lost", "late"]), max_size=6)
RUN = st.tuples(st.just("run"), WHICH, WHICH, st.integers(0, PROMPT), st.sampled_from([0, 1, 7, 40, 120]))
BEGIN = st.tuples(st.just("begin"), FRONT, st.integers(0, len(REQUESTS) - 1), st.booleans())
WRITE = st.tuples(st.just("write"), st.sets(FRONT, min_size=1), FATES, st.booleans())
HARMLESS = [
    *(BEGIN, BEGIN, RUN, RUN, RUN, WRITE, WRITE),
    st.tuples(st.just("end"), WHICH),
    st.tuples(st.just("answer"), WHICH, st.none() | FRONT),
    st.tuples(st.just("store_lines"), st.sets(FRONT, min_size=1), st.integers(1, 9)),
    st.tuples(st.just("end_batch"), FRONT, FATES),
    st.tuples(st.just("kill"), FRONT, FATES),
    st.tuples(st.just("land"), WHICH),
    st.tuples(st.just("set_clock"), st.sampled_from([-400, -9, -3, -1, 0, 1, 3, 9, 400])),
    st.tuples(st.just("sweep"), st.sampled_from([60, 1500]), FATES),  # All of these last under a day.
]
HARMFUL = [
    st.tuples(st.just("lose"), FRONT, st.sampled_from(["last moment", "disk", "old disk", "torn"]), WHICH),
    st.tuples(st.just("sweep"), st.just(use_records.PAGE_KEPT_S), FATES),
]


@st.composite
def histories(draw, steps):
    """Left to chance, few would have two attempts that start the same prompt."""
    request = draw(st.integers(0, len(REQUESTS) - 1))
    opening = [("begin", draw(FRONT), request, False) for _ in range(3)]
    starts = [("run", which, 0, draw(st.integers(0, PROMPT)), 0) for which in range(3)]
    return opening + draw(
        st.permutations(starts + draw(st.lists(st.one_of(steps), min_size=10, max_size=50)))
    )


class Limit:
    """Of all coordinators together."""

    def __init__(self):
        self.charged = 0

    def charge(self, tokens):
        self.charged += tokens

    def release(self, prompt_tokens):
        pass

    def waives_scored_echo(self, cached_tokens):
        return True


@dataclass
class Attempt:
    front: int
    asked: Asked
    meter: Meter
    tokens: dict = field(default_factory=dict)  # By the choices that have started.


class BatchRun(batch_runs._Run):
    """The real one, at a front, of a batch whose lines the history stores."""

    def __init__(self, world, front):
        async def change(kind, name, change):
            return world.batch_record()

        heads, requester = SimpleNamespace(change=change), SimpleNamespace(usage=world.fronts[front])
        super().__init__(SimpleNamespace(storage=heads, requester=requester), world.batch_record())

    async def _compute(self):
        await self._change(None)  # Only so it learns that every line has a result.

    async def _save(self):
        pass


class World:
    def __init__(self, folder):
        self.folder, self.store, self.limit = folder, MemoryStore(), Limit()
        self.fates, self.is_away, self.late = [], False, []
        self.fronts = [self.start(index) for index in range(FRONTS)]
        self.old_files = {index: [] for index in range(FRONTS)}
        self.open, self.checkpoints, self.clock = [], {}, itertools.count(1)
        self.prompts, self.furthest = {}, {}  # By request and choice: each start's price, and its tokens.
        self.answers = {}  # By request: the cached tokens of the choices in its stored answer.
        self.requests = self.ahead_s = 0
        self.bound, self.batch = {}, Counter()  # Each request's minute, and the open batch's tokens by day.
        self.ended_batches, self.runs = [], {}  # Their tokens by day, and the open one's runs by front.
        self.counted = {}  # By front: the open batch's sums at its last change, until its next write.
        self.sure, self.missed = {}, set()  # The tokens that pages must have, by batch and day.

    async def network(self, call, key, effect):
        await asyncio.sleep(0)  # So the calls of fronts that write together take turns.
        fate = self.fates.pop() if self.fates else "failed" if self.is_away else "answered"
        if fate == "answered":
            return effect()
        if fate == "reply lost":
            effect()
        if fate == "late":
            self.late.append(effect)
        raise StoreAway

    def start(self, index):
        front = Usage(self.store.client(self.network), f"c{index}/front-0", self.folder / str(index))
        front.inherit(0, 1, lambda account: self.limit if account.tokens_per_minute else Limit())
        return front

    def pick(self, things, which):
        return things[-1 - which % len(things)]

    async def begin(self, front, request, finds_checkpoints):
        minute = await self.fronts[front].read_minute()
        page = minute_of(bound := self.bound.setdefault(request, minute), minute)
        asked = REQUESTS[request]._replace(day=(page - bound) // RETRIED_FOR_MINUTES)
        attempt = Attempt(front, asked, Meter.new(asked.account, 1000, self.limit))
        for choice in range(asked.n):
            tariff = Tariff(PROMPT, asked.dictated, not choice, asked.is_echoed, asked.is_scored)
            begun = self.checkpoints.get((asked, choice)) if finds_checkpoints else None
            attempt.meter.on_opened(choice, tariff, begun or Cost())
        self.fronts[front].count_request(asked.account)
        self.fronts[front].follow(attempt.meter, page, str(request))
        self.open.append(attempt)
        self.requests += 1

    async def run(self, which, choice, cached, tokens):
        if not self.open:
            return
        attempt = self.pick(self.open, which)
        chat = asked, choice = attempt.asked, choice % attempt.asked.n
        if choice not in attempt.tokens:
            attempt.meter.on_started(choice, cached, next(self.clock))
            self.prompts.setdefault(chat, []).append(asked.price(choice, cached))
        had = attempt.tokens.get(choice, 0)
        attempt.tokens[choice] = had + tokens
        for count in range(had, had + tokens):
            attempt.meter.on_tokens(choice, count + 1)
        self.furthest[chat] = max(self.furthest.get(chat, 0), had + tokens - asked.dictated)
        self.checkpoints[chat] = Cost() | attempt.meter.reading.costs[choice]

    async def end(self, which):
        if self.open:
            self.open.remove(attempt := self.pick(self.open, which))
            attempt.meter.on_ended(is_whole=bool(which))

    async def answer(self, which, replaying_front):
        """The first that the store takes is shown, by that attempt or only by a replay."""
        if not self.open:
            return
        attempt = self.pick(self.open, which)
        asked, meter = attempt.asked, attempt.meter
        for choice in range(asked.n):
            await self.run(which, choice, 30 * attempt.front, 0)
        shown = self.answers.setdefault(asked, [meter.cached_tokens(choice) for choice in range(asked.n)])
        if replaying_front is not None:
            page, meter = meter.reading.minute, Meter.new(asked.account, 1000, self.limit)
            self.fronts[replaying_front].follow(meter, page, str(REQUESTS.index(asked._replace(day=0))))
        meter.on_shown(shown)
        meter.on_ended(is_whole=True)
        if meter is attempt.meter:
            self.open.remove(attempt)

    async def store_lines(self, fronts, tokens):
        self.batch[await self.fronts[min(fronts)].read_day()] += tokens
        for front in fronts:
            await self.run_at(front)._change(None)
            self.counted[front] = self.batch_sums()

    async def end_batch(self, front, fates):
        """Its front counts nothing afresh, and nobody looks at it again."""
        self.fates = list(fates)
        await self.run_at(front).to_its_end()
        self.sure |= self.batch_sums()
        self.ended_batches.append(self.batch)
        self.fates, self.batch, self.runs, self.counted = [], Counter(), {}, {}

    def run_at(self, front):
        return self.runs.setdefault(front, BatchRun(self, front))

    def batch_record(self):
        name = f"batch {len(self.ended_batches)}"
        return SimpleNamespace(name=name, id=name, account="bob", tokens=dict(self.batch))

    def batch_sums(self):
        return {(self.batch_record().id, day): tokens for day, tokens in self.batch.items()}

    def batch_tokens(self):
        return sum(each.total() for each in (self.batch, *self.ended_batches))

    async def look_for_sums(self):
        for (name, day), tokens in self.sure.items():
            page = await use_records.read_page(self.store, "bob", day)
            if page.charge_of(usage._name(name)).costs.get(0, Cost()).tokens < tokens:
                self.missed.add((name, day))

    async def set_clock(self, days):
        self.ahead_s = days * DAY_S

    async def write(self, fronts, fates, is_away):
        self.fates, self.is_away = list(fates), is_away
        await asyncio.gather(*(self.fronts[index].write() for index in sorted(fronts)))
        self.fates, self.is_away = [], False
        for sums in filter(None, [self.counted.pop(front, None) for front in fronts]):
            if not is_away and set(fates) <= {"answered"}:
                self.sure |= {key: max(tokens, self.sure.get(key, 0)) for key, tokens in sums.items()}

    async def land(self, which):
        if self.late:
            self.late.pop(-1 - which % len(self.late))()

    async def kill(self, front, fates):
        """In the middle of a write to the store, but with all on its disk."""
        await self.write({front}, fates, is_away=True)
        await self.fronts[front].save()
        self.old_files[front].append(self.file(front).read_bytes())
        self.restart(front)

    async def lose(self, front, what, which):
        if what == "disk":
            shutil.rmtree(self.file(front).parent, ignore_errors=True)
        elif what != "last moment" and self.old_files[front]:
            old = self.pick(self.old_files[front], which)
            self.file(front).parent.mkdir(exist_ok=True)
            self.file(front).write_bytes(old + old[: -1 - which] if what == "torn" else old)
        self.restart(front)

    async def sweep(self, elapsed_s, fates):
        self.fates = list(fates)
        with contextlib.suppress(StoreAway):
            await use_records.sweep(self.store.client(self.network), elapsed_s)
        self.fates = []

    def file(self, front):
        return self.folder / str(front) / "front-0.readings"

    def restart(self, front):
        self.open = [each for each in self.open if each.front != front]
        self.fronts[front] = self.start(front)
        self.runs.pop(front, None)
        self.counted.pop(front, None)

    async def used(self):
        accounts = (await use_records.read_all(self.store)).values()
        return tuple(sum(each[what] for each in accounts) for what in ("requests", "tokens"))

    def owed(self, which_start):
        prompts = sum(which_start(*each) for each in self.prompts.items())
        return prompts + sum(self.furthest.values()) + self.batch_tokens()

    def dearest(self, chat, prices):
        return max(prices)

    def shown_or_earliest(self, chat, prices):
        asked, choice = chat
        return asked.price(choice, self.answers[asked][choice]) if asked in self.answers else prices[0]

    async def close_old_pages(self):
        """Both accounts were in use days ago. The running time's next day begins in an hour."""
        await use_records.sweep(self.store, 5 * DAY_S - 3600)
        for account in "ada", "bob":
            self.fronts[0].count_batch(account, await self.fronts[0].read_minute(), "old", 0)
        await self.fronts[0].write()
        await use_records.sweep(self.store, 3 * DAY_S)

    async def play(self, history):
        """No step may charge more than one attempt could have cost."""
        await self.close_old_pages()
        for step, *arguments in history:
            await getattr(self, step)(*arguments)
            requests, tokens = await self.used()
            assert requests <= self.requests and tokens <= self.owed(self.dearest)
            await self.look_for_sums()
        while self.open:
            await self.end(0)
        await self.end_batch(max(self.runs, default=0), [])
        await self.write(range(FRONTS), [], is_away=False)
        while self.late:
            await self.land(0)


def played(history):
    async def play(world):
        await world.play(history)
        return await world.used()

    with (
        tempfile.TemporaryDirectory() as folder,
        mock.patch("os.fsync"),
        mock.patch.object(usage, "MINUTE_KEPT_S", 0),
        mock.patch.object(storage, "STORE_RETRY_S", 0),
    ):
        world = World(Path(folder))
        with mock.patch("time.time", lambda: 1.8e9 + world.ahead_s):
            return world, *asyncio.run(play(world))


@settings(max_examples=250, deadline=None, derandomize=True)
@given(histories(HARMLESS))
def test_use_and_limits_end_at_just_what_one_attempt_at_each_request_costs(history):
    world, requests, tokens = played(history)
    assert (requests, tokens) == (world.requests, world.owed(world.shown_or_earliest))
    assert not any(asked.day for asked, _ in world.furthest)
    assert world.limit.charged == tokens - world.batch_tokens()
    assert not any(front._meters or front._batch_sums for front in world.fronts)
    assert not world.missed


@settings(max_examples=250, deadline=None, derandomize=True)
@given(histories(HARMLESS + HARMFUL))
def test_lost_and_old_disks_and_swept_pages_charge_nothing_twice(history):
    world, requests, tokens = played(history)
    assert requests <= world.requests and 0 <= tokens <= world.owed(world.dearest)


def test_a_running_batch_is_charged_for_an_earlier_day_whose_sum_an_outage_dropped():
    lines, outage, write = ("store_lines", {0}, 5), ("write", {0}, [], True), ("write", {0}, [], False)
    world, _, tokens = played([lines, outage, ("sweep", 4000, []), lines, write])
    assert len(world.sure) == 2 and not world.missed and tokens == 10
