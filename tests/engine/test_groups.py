"""With a wide trunk, replies gather in groups that share each reading of a layer's weights."""

import heapq
import random
from types import SimpleNamespace

import pytest

from shoal.config import engine_plan
from shoal.engine.plan.ready import Ready
from shoal.engine.rules import Rules
from tests.engine.fleet import Fleet
from tests.promises.toys import Reply, toy

LAYERS = 58


def rows_a_reading(is_wide, replies=96):
    """And the rows of the slowest chat over the quickest's. Time is in virtual ms."""
    rng, ready, now, readings = random.Random(0), Ready(Rules()), 0.0, 0
    version = SimpleNamespace(is_wide=is_wide, layers=LAYERS, trunk=None)
    fields = {"live": True, "is_reply": True, "weight": 3, "version": version, "rows": 0}
    fields |= dict.fromkeys(["cache", "hidden", "start", "expert_output"])
    passes = [SimpleNamespace(**fields, layer=rng.randrange(LAYERS)) for _ in range(replies)]
    chats = [SimpleNamespace(passes=[pass_]) for pass_ in passes]
    away = sorted((rng.random(), pass_) for pass_ in passes)
    while now < 20_000:
        now = now if ready.replies else max(now, away[0][0])
        while away and away[0][0] <= now:
            ready.add(heapq.heappop(away)[1])
        batch = ready.plan_decode(chats).advancing
        layers = len({pass_.layer for pass_ in batch})
        readings += layers
        now += 1.1 * layers + 0.13 * len(batch)
        for pass_ in batch:
            pass_.layer, pass_.rows = (pass_.layer + 1) % LAYERS, pass_.rows + 1
            heapq.heappush(away, (now + rng.uniform(9, 17), pass_))
    rows = [pass_.rows for pass_ in passes]
    return sum(rows) / readings, min(rows) / max(rows)


def test_scattered_replies_gather_and_none_is_left_behind():
    assert rows_a_reading(is_wide=False)[0] < 2.5
    shared, fairness = rows_a_reading(is_wide=True)
    assert shared > 11 and fairness > 0.75


@pytest.mark.parametrize("seed", range(4))
def test_a_layer_at_a_time_gives_the_references_bits(seed, monkeypatch):
    monkeypatch.setattr(engine_plan, "WIDE_LAYER_BYTES", 0)
    fleet = Fleet(seed, lies=0.1)
    prompts = [fleet.rng.choices(range(200), k=fleet.rng.randint(1, 70)) for _ in range(12)]
    replies = [Reply(prompt, 20, at, model=toy(1) if at % 3 else toy()) for at, prompt in enumerate(prompts)]
    fleet.finish(*map(fleet.start, replies))
    assert fleet.metric("rollbacks_total") and fleet.metric("chats") == 0
