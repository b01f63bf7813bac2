"""Real engines before one trunk, which leaves their orders out for long, and runs them in any order."""

import random
from pathlib import Path

import pytest

from shoal.engine.drafts.lookup import LookupDrafter
from shoal.engine.plan.drafting import Drafting
from shoal.engine.run.arenas import Size, arena_in_file
from shoal.engine.run.batch import Batch
from shoal.engine.version import Version
from shoal.errors import BadInput
from shoal.model.toy import make_toy
from shoal.model.trunk import client
from shoal.model.trunk.arena import (
    DRAFT_HEAD,
    FOLLOW_ITSELF,
    FOLLOW_MODEL,
    HEAD,
    LOGITS_ROWS,
    ORDER,
    SLOTS,
    Arena,
    as_table,
    each_order,
)
from shoal.model.trunk.backend import StepBackend, on_cpu
from shoal.model.trunk.client import TrunkClient, own_trunk, pages_in
from shoal.model.trunk.forward import PAGE_TOKENS, Trunk
from shoal.trunk.queue import Queue
from tests.engine.drafters import Oracle
from tests.engine.drafts.test_multi_token import LAYERS, wrong_positions
from tests.engine.fleet import Fleet, Pair
from tests.engine.hosting import UNIT_S
from tests.engine.test_memory import assert_accounted, pages_bytes
from tests.promises.toys import HIDDEN, Reply, toy


class Copying(StepBackend):
    """As a GPU does, it attends to its own copy of a page, which it fetches only when the stamp is new."""

    def __init__(self, trunk):
        super().__init__(trunk)
        self._copies = {}

    def _cache(self, order):
        arena, cache = self._arenas[order.arena], super()._cache(order)
        if order.stage >= 0:
            numbers = arena.tables[order.first, : len(cache.pages)].tolist()
            cache.pages = [self._page(order.arena, arena, page) for page in numbers]
        return cache

    def _page(self, number, arena, page):
        stamp, copy = self._copies.get((number, page), (0, None))
        if stamp != arena.stamps[page]:
            stamp = int(arena.stamps[page])
            copy = bytearray(arena.pages[page] if stamp > 0 else arena.pages.shape[1])
            self._copies[number, page] = stamp, copy
        return copy

    def run(self, orders):
        for order in each_order(orders):
            super().run(ORDER.pack(*order))
            if order.stage >= 0:
                own, host = self._cache(order), super()._cache(order)
                host.load(order.position, own.export(order.position, order.position + order.rows))


class Server:
    def __init__(self, model, seed, backend=on_cpu):
        self.model, self.backend, self._rng = model, backend(Trunk(model)), random.Random(seed)
        self._queue, self._flying, self.fleets = Queue(model.manifest.architecture, 64), [], []
        self.most_engines_in_a_batch, self.late_stage = 0, None

    def turn(self, now):
        for _ in range(self._rng.randrange(8)):
            if self._queue:
                self._flying.append(self._queue.take(self._rng.random() < 0.5, now))
            if self._flying and self._rng.random() < 0.8:
                batch = self._flying.pop(self._rng.randrange(len(self._flying)))
                if batch.stage == self.late_stage and self._rng.random() < 0.995:
                    self._flying.append(batch)
                    continue
                self.backend.run(batch.orders)
                self.most_engines_in_a_batch = max(self.most_engines_in_a_batch, len(batch.by_arena))
                for number, orders in batch.by_arena.items():
                    self.fleets[number].answers.append(orders)


class Sharing(Fleet):
    def __init__(self, server, seed=0, kv_bytes=1 << 30, most_pages=None, slots=SLOTS, **options):
        super().__init__(seed, kv_bytes, models=[server.model], **options)
        shape, number = server.model.manifest.architecture, len(server.fleets)
        self.trunk = TrunkClient(
            shape, Arena(shape, pages_in(shape, kv_bytes), slots=slots), number, most_pages=most_pages
        )
        self._version = self.engine._chats.versions[server.model.version] = Version(
            server.model, trunk=self.trunk
        )
        self._server, self.answers, self.had_abandoned = server, [], False
        self.lacked_slots = set()  # Whether each such pass was a reply's.
        server.backend.attach(number, self.trunk.arena)
        server.fleets.append(self)

    def _compute(self):
        engine = self.engine
        while batch := engine.schedule(True, self.now) or engine.schedule(False, self.now):
            self._server._queue.add(batch.orders, self.now)
        self.lacked_slots |= {pass_.is_reply for pass_ in engine.ready.parked if pass_.slot < 0}
        self.had_abandoned |= not all(pass_.live for pass_ in self.trunk.open.values())
        self._server.turn(self.now)
        while self.answers:
            orders = self.answers.pop(0)
            weight = len(as_table(orders))
            engine.update(
                Batch(self.rng.random() < 0.5, self._version, orders, weight, 0, UNIT_S * weight), self.now
            )
        engine.release(self.now)

    def assert_all_given_back(self):
        self.run_until(lambda: not (self.metric("chats") or self.trunk.open))
        held = {page for each in self.engine._chats.pages.by_key.values() for page in each.cache.pages}
        assert self.trunk.pool.users == dict.fromkeys(held, 1)
        assert not (self.trunk.slots.taken or self.trunk.logits_rows.taken)


def some_replies(fleet, model, count=8, most_tokens=20):
    rng = fleet.rng
    prompts = [[*range(rng.randrange(100)), *rng.choices(range(200), k=9)] for _ in range(count)]
    return [fleet.start(Reply(prompt, most_tokens, at, model=model)) for at, prompt in enumerate(prompts)]


@pytest.mark.parametrize("backend", [on_cpu, Copying])
@pytest.mark.parametrize("seed", range(3))
def test_lies_and_wrong_drafts_change_no_engines_replies(seed, backend):
    server = Server(toy(), seed, backend)
    fleets = [
        Sharing(server, 3 * seed + at, pages_bytes(12), lies=0.1, drafter=Oracle(0.5)) for at in range(3)
    ]
    replies = [reply for fleet in fleets for reply in some_replies(fleet, toy())]
    while not all(reply.done for reply in replies):
        for fleet in fleets:
            fleet.turn()
            assert_accounted(fleet)
            assert fleet.now < 300
    for fleet in fleets:
        fleet.finish(*replies)
        assert fleet.metric("rollbacks_total") and fleet.had_abandoned
        fleet.assert_all_given_back()
    assert server.most_engines_in_a_batch > 1


@pytest.mark.parametrize("backend", [on_cpu, Copying])
def test_a_mirror_behind_the_same_trunk_takes_over(backend):
    server = Server(toy(), 0, backend)
    pair = Pair(Sharing(server), Sharing(server))
    reply = pair.start(Reply(range(70), 60))
    pair.run_to(reply, 20)
    assert pair.take_over(reply) < 8


@pytest.mark.parametrize("late_stage", [None, FOLLOW_MODEL, DRAFT_HEAD, FOLLOW_ITSELF])
def test_the_multi_token_module_runs_in_it_and_leaves_no_guess_in_the_cache(
    tmp_path, monkeypatch, late_stage
):
    monkeypatch.setattr(Drafting, "_trust", lambda self, chat: 1.0)
    monkeypatch.setattr(Drafting, "review", lambda self, seen: None)
    shape = {"layers": LAYERS, "experts": 8, "hidden": HIDDEN, "intermediate": 16, "context": 256}
    model = make_toy(tmp_path, **shape, architecture="deepseek_v3", multi_token=True)
    fleet = Sharing(server := Server(model, 0), lies=0.02, drafter=LookupDrafter())
    server.late_stage = late_stage
    replies = [Reply(range(at, 41 * at), 30, at, model=model) for at in (1, 2, 3)]
    fleet.finish(*map(fleet.start, replies))
    assert fleet.had_abandoned and (late_stage or fleet.metric("drafts_total") > 20)
    assert [wrong_positions(fleet, reply) for reply in replies] == [[]] * 3
    fleet.assert_all_given_back()


def test_an_abandoned_order_writes_no_page_that_is_anothers_by_then():
    fleet = Sharing(server := Server(toy(), 0))
    first = fleet.start(Reply(range(30), 5))
    late = fleet.engine.schedule(False, fleet.now)
    first.stop_on(fleet.engine, fleet.now)
    reply = fleet.start(Reply(range(50, 90), 30))
    fleet.run_until(lambda: reply.tokens)
    server._queue.add(late.orders, fleet.now)
    fleet.finish(reply)
    fleet.assert_all_given_back()


def test_passes_wait_for_slots_and_replies_never_for_prompts(monkeypatch):
    monkeypatch.setattr(client, "LOGITS_ROWS", 2)
    fleet = Sharing(Server(toy(), 0), slots=48)
    reply = fleet.start(Reply(range(5), 30))
    fleet.run_until(lambda: reply.tokens)
    others = some_replies(fleet, toy(), 20, 5)
    fleet.finish(reply)
    assert fleet.lacked_slots == {False}
    fleet.finish(*others)
    fleet.assert_all_given_back()


def test_chats_wait_for_a_backends_own_memory():
    fleet = Sharing(Server(toy(), 0), most_pages=5, promised_tokens=32)
    assert fleet.engine.load().context == {toy().version: 5 * PAGE_TOKENS}
    replies = some_replies(fleet, toy(), 6, 100)
    while not all(reply.done for reply in replies):
        fleet.turn()
        running = [chat.sequence for chat in fleet.engine._chats.by_key.values() if chat.sequence.running]
        assert len({page for each in running for page in each.cache.pages}) <= 5 and fleet.now < 600
    fleet.finish(*replies)
    assert any(reply.waits_s for reply in replies)
    assert not fleet.engine._chats.pages._promised_pages.total()


def test_free_pages_give_their_memory_back(monkeypatch):
    monkeypatch.setattr(client, "SPARE_BYTES", 0)
    shape = toy().manifest.architecture
    with arena_in_file(shape, Size(3, 1)) as (in_file, _):
        for arena in in_file, Arena(shape, 3):
            pool = client.PagePool(arena)
            pages = [pool.take() for _ in range(3)]
            arena.pages[pages] = 1
            pool.let_go(pages[1:2])
            assert arena.pages[pages[::2]].all() and not arena.pages[pages[1]].all()


@pytest.mark.parametrize(
    "change",
    [
        {"arena": 1},
        {"stage": 1000},
        {"stage": HEAD, "logits": LOGITS_ROWS - 1},
        {"first": SLOTS},
        {"slot": SLOTS - 1},
        {"slot": -1},
        {"rows": 0},
        {"rows": -1},
        {"position": -1},
        {"position": 1 << 30},
        {"first": 1},  # Its page is not in the pool.
        {"slot": 2},  # Its token is not in the vocabulary.
    ],
    ids=str,
)
def test_the_kernels_refuse_an_order_that_does_not_fit(change):
    trunk = own_trunk(toy())
    trunk.arena.tables[1, 0], trunk.arena.tokens[2] = len(trunk.arena.pages), -1
    (right,) = each_order(ORDER.pack(0, 0, 0, 0, 2, 0, 0, 0))
    trunk.backend.run(ORDER.pack(*right))
    with pytest.raises(BadInput):
        trunk.backend.run(ORDER.pack(*right) + ORDER.pack(*right._replace(**change)))


def test_a_core_dump_leaves_an_arena_out():
    """It would take memory for every page of the file, and write users' chats to a disk."""
    with arena_in_file(toy().manifest.architecture, Size(3, 1)) as (arena, _):
        own = Path("/proc/self/smaps").read_text().partition(f"{arena.tokens.ctypes.data:x}-")[2]
    assert "dd" in own.partition("VmFlags:")[2].splitlines()[0].split()
