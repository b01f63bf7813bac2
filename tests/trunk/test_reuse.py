"""Whatever is given back in an arena is spoiled at once, so a later use of it changes a reply."""

import pytest

from shoal.engine.drafts.lookup import LookupDrafter
from shoal.engine.plan.drafting import Drafting
from shoal.engine.version import Version
from shoal.model.toy import make_toy
from shoal.model.trunk.arena import HEAD, ORDER, each_order
from shoal.model.trunk.backend import on_cpu
from tests.engine.drafters import Oracle
from tests.engine.fleet import Pair
from tests.engine.hosting import commit
from tests.engine.test_memory import pages_bytes
from tests.promises.toys import HIDDEN, Reply, toy
from tests.trunk.test_orders import Copying, Server, Sharing

SPOILED = 0x4F  # As a float it is huge. It is finite, as all scales are: those beyond a position meet a zero.


class Spoiling(Sharing):
    """It also runs a second version, on a trunk of its own."""

    def __init__(self, server, seed, **options):
        super().__init__(server, seed, **options)
        self._models[toy(1).version] = toy(1)
        self.engine.add_version(Version(toy(1)))
        self.follow(self._models)
        trunk, arena, schedule = self.trunk, self.trunk.arena, self.engine.schedule
        let_go = trunk.pool.let_go

        def spoil_pages(pages):
            let_go(pages)
            arena.pages[[page for page in pages if page not in trunk.pool.users]] = SPOILED

        def shared_batch(is_urgent, now):
            while (batch := schedule(is_urgent, now)) and batch.version.trunk.backend:
                commit(self.engine, batch, now)
            return batch

        trunk.pool.let_go, self.engine.schedule = spoil_pages, shared_batch
        spoil_places(trunk.slots, arena.tokens, arena.tables, arena.hidden, arena.expert_output, arena.routed)
        spoil_places(trunk.logits_rows, arena.logits)


def spoil_places(places, *parts):
    give_back = places.give_back

    def spoil(first, count):
        give_back(first, count)
        for part in parts:
            part[first : first + count].view("u1")[:] = SPOILED

    places.give_back = spoil


@pytest.mark.parametrize(("has_module", "backend"), [(False, on_cpu), (False, Copying), (True, on_cpu)])
@pytest.mark.parametrize("seed", range(2))
def test_chats_that_stop_move_and_go_on_in_little_memory_stay_exact(
    tmp_path, monkeypatch, seed, has_module, backend
):
    model, drafter = toy(), lambda: Oracle(0.5)
    if has_module:
        monkeypatch.setattr(Drafting, "_trust", lambda self, chat: 1.0)
        shape = {"layers": 3, "experts": 8, "hidden": HIDDEN, "intermediate": 16, "context": 1024}
        model, drafter = (
            make_toy(tmp_path, **shape, architecture="deepseek_v3", multi_token=True),
            LookupDrafter,
        )
    server = Server(model, seed, backend)
    one, other = fleets = [
        Spoiling(server, 2 * seed + at, kv_bytes=pages_bytes(10), lies=0.05, drafter=drafter())
        for at in (0, 1)
    ]
    pairs, rng = [Pair(one, other), Pair(other, one)], one.rng
    running, ended, said = {}, [], [[*range(60)]]
    while len(ended) < 20 or running:
        if len(running) < 6 and len(ended) < 20:
            prompt = rng.choice(said)[: rng.randrange(200)] + rng.choices(range(200), k=rng.randrange(1, 70))
            reply = Reply(prompt, rng.randrange(1, 16), len(ended), model=rng.choice([model, model, toy(1)]))
            running[reply] = rng.choice(pairs)
            running[reply].start(reply)
        for reply, pair in list(running.items()):
            if reply.done:
                reply.assert_exact()
                ended.append(running.pop(reply))
                said.append(reply.prompt + reply.tokens)
            elif reply.failure or rng.random() < 0.01:
                reply.stop_on(pair.fleet.engine, pair.fleet.now)
                reply.failure, running[reply] = None, rng.choice(pairs)
                running[reply].start(reply)
        if rng.random() < 0.02:
            server.late_stage = rng.choice([None, None, 0, 1, HEAD, HEAD - 1])
        for pair in pairs:
            pair.fleet.turn()
            pair.deliver()
        assert one.now < 600
    server.late_stage = None
    for fleet in fleets:
        assert fleet.had_abandoned and fleet.metric("rollbacks_total")
        fleet.run_until(lambda fleet=fleet: not (fleet.metric("chats") or fleet.trunk.open))
        assert not (
            fleet.trunk.slots.taken or fleet.trunk.logits_rows.taken or fleet.metric("kv_promised_bytes")
        )


def test_no_pass_overtakes_an_abandoned_order_that_writes_its_positions(monkeypatch):
    """An order that rests on a lie is held back for longer than the pass that replaces it takes."""
    fleet, held = Sharing(server := Server(toy(), 0), lies=0.2, lie=1 << 20), []
    add = server._queue.add
    monkeypatch.setattr(
        server._queue, "add", lambda orders, now: held.extend((now, each) for each in each_order(orders))
    )
    reply = fleet.start(Reply(range(20), 30))
    while not reply.done:
        fleet.turn()
        for since, order in held.copy():
            if fleet.now - since > (0.05 if fleet.trunk.open[order.first].live else 1):
                held.remove((since, order))
                add(ORDER.pack(*order), fleet.now)
        assert fleet.now < 600
    reply.assert_exact()
    assert fleet.had_abandoned
