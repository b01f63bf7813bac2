"""Which orders make a batch. Replies gather in groups that share each reading of a layer's weights."""

import heapq
import random

from msgspec.structs import replace

from shoal.model.format import Indexer
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.arena import FIRST, HEAD, ORDER, STAGE, as_table
from shoal.trunk.queue import PATIENCE_S, Queue

LAYERS = DEEPSEEK_V3.layers


def order(name, stage, rows=1, urgency=0, position=0, arena=0):
    return ORDER.pack(arena, stage, name, name, rows, position, 0, urgency)


def queue_of(*orders):
    queue = Queue(DEEPSEEK_V3, 64)
    queue.add(b"".join(orders), -1.0)
    return queue


def names(queue, prefers_prompts=False):
    return as_table(queue.take(prefers_prompts, 0.0).orders)[:, FIRST].tolist()


def test_scattered_replies_gather_and_none_is_left_behind():
    """Time is in virtual ms."""
    rng, queue, now, readings, rows = random.Random(0), queue_of(), 0.0, 0, [0] * 96
    away = sorted((rng.random(), name, rng.randrange(LAYERS)) for name in range(len(rows)))
    while now < 20_000:
        now = now if queue else max(now, away[0][0])
        while away and away[0][0] <= now:
            queue.add(order(*heapq.heappop(away)[1:]), now / 1000)
        batch = as_table(queue.take(False, now / 1000).orders)
        readings += 1
        now += 1.1 + 0.13 * len(batch)
        for name, stage in batch[:, [FIRST, STAGE]].tolist():
            rows[name] += 1
            after = HEAD if stage + 1 == LAYERS else stage + 1  # The head is -1.
            heapq.heappush(away, (now + (0 if stage == HEAD else rng.uniform(9, 17)), name, after))
    assert sum(rows) / readings > 11 and min(rows) / max(rows) > 0.75


def test_prompts_come_along_with_replies_if_they_fit():
    queue = queue_of(*(order(name, 3, 32, urgency=1) for name in (1, 2)), order(3, 3), order(4, 5, 8, 1))
    assert [names(queue), names(queue), names(queue)] == [[3, 1], [2], [4]]
    assert not queue


def test_the_oldest_of_the_most_urgent_prompts_leads_and_takes_replies_along():
    queue = queue_of(order(1, 7, 32, 2), order(2, 3, 32, 1), order(3, 4, 32, 1), order(4, 3), order(5, 9))
    assert [names(queue, True) for _ in range(4)] == [[2, 4], [3], [1], [5]]


def test_a_prompt_takes_a_turn_from_replies_only_once_one_has_waited():
    queue = queue_of(*(order(name, name) for name in range(1, 5)))
    queue.add(order(5, 9, 32, 2) + order(6, 9, 32, 2, arena=1), 0.0)
    queue.add(order(7, 8, 32, 1), PATIENCE_S)
    queue.drop(1)
    urgent = [queue.take(True, share * PATIENCE_S).is_urgent for share in (0.9, 1, 1, 1)]
    assert urgent == [True, False, False, True]


def test_no_reply_waits_in_a_batch_for_a_prompt_that_attends_to_much():
    for prefers_prompts in False, True:
        queue = queue_of(order(1, 3, 32, 2, position=100_000), order(2, 3))
        assert names(queue, prefers_prompts) == [1 if prefers_prompts else 2]


def test_long_chats_share_a_batch_if_their_attention_is_sparse():
    orders = b"".join(order(name, 3, position=32_000) for name in range(16))
    sparse = Queue(replace(DEEPSEEK_V3, indexer=Indexer(heads=64, key_dim=128, positions=2048)), 64)
    sparse.add(orders, -1.0)
    assert len(names(sparse)) == 16 > len(names(queue_of(orders)))


def test_a_lost_engines_orders_are_dropped():
    queue = queue_of(order(1, 3, arena=5), order(2, 3, arena=6))
    queue.drop(5)
    assert queue.take(False, 0.0).by_arena == {6: order(2, 3, arena=6)} and not queue


def test_less_urgent_prompts_get_their_shares_though_more_urgent_ones_always_wait():
    queue = queue_of(*(order(urgency, urgency, 64, urgency) for urgency in (1, 2, 3)))
    served = []
    for _ in range(1000):
        (name,) = names(queue)
        served.append(name)
        queue.add(order(name, name, 64, name), -1.0)
    short, long, batch = map(served.count, (1, 2, 3))
    assert 0.24 < long / short < 0.26 and 0.018 < batch / (short + long) < 0.022
