"""The queue in which everything at a public port waits, in virtual time."""

import random
from collections import Counter

import pytest

from shoal.ingress.fair_queue import FairQueue


def served_in_order(queue, now_s=0.0):
    while taken := queue.take_next(now_s):
        queue.release(taken[0])
        yield taken


def test_a_tenant_leaves_slots_for_the_next():
    queue = FairQueue(64)
    assert [sum(queue.try_take(tenant, 0) for _ in range(100)) for tenant in "abcd"] == [32, 16, 8, 4]


def test_tenants_take_turns_and_each_keeps_its_order():
    queue = FairQueue(1)
    for tenant, count in ("herd", 100), ("other", 3):
        for item in range(count):
            queue.join(tenant, item)
    order = list(served_in_order(queue))
    assert order.index(("other", 2)) < 6
    assert [item for tenant, item in order if tenant == "herd"] == list(range(100))


def test_endless_newcomers_take_only_every_other_turn():
    queue, order = FairQueue(1), []
    for tenant in range(50):
        queue.join(tenant, None)
    for tenant in range(50, 150):
        queue.join(tenant, None)
        order.append(next(served_in_order(queue))[0])
    assert set(range(50)) < set(order) and order[0] == 50


def test_a_tenant_rests_until_it_is_due_and_holds_up_no_other():
    queue = FairQueue(1, {"greedy": 5.0, "other": 0.0}.get)
    assert not queue.try_take("greedy", 1)
    queue.join("greedy", 0)
    queue.join("other", 0)
    assert list(served_in_order(queue, 1)) == [("other", 0)] and queue.next_due_s == 5
    assert list(served_in_order(queue, 5)) == [("greedy", 0)]


@pytest.mark.parametrize("seed", range(5))
def test_whatever_stays_is_served_once_and_nothing_is_kept(seed):
    rng, due_s, waiting, held = random.Random(seed), Counter(), set(), []
    queue = FairQueue(6, due_s.__getitem__)
    for now_s in range(3000):
        tenant, draw = rng.randrange(8), rng.random()
        if draw < 0.4 and queue.try_take(tenant, now_s):
            held.append(tenant)
        elif draw < 0.4:
            queue.join(tenant, now_s)
            waiting.add((tenant, now_s))
        elif draw < 0.5 and waiting:
            queue.leave(*waiting.pop())
        elif draw < 0.6:
            due_s[tenant] = now_s + rng.randrange(30)
        elif held:
            queue.release(held.pop(rng.randrange(len(held))))
        while taken := queue.take_next(now_s):
            assert due_s[taken[0]] <= now_s
            waiting.remove(taken)
            held.append(taken[0])
        assert len(held) <= 6 and queue.waiting == len(waiting)
    for tenant in held:
        queue.release(tenant)
    assert sorted(served_in_order(queue, 1e9)) == sorted(waiting)
    assert not (queue.lines or queue._held or queue._round or queue._resting or queue._newcomers)
