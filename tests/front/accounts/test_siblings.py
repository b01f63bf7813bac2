"""Limits and totals hold for all of a coordinator's fronts together."""

import os
import random
from collections import Counter

import pytest

from shoal.deploy.local import plan_coordinator
from shoal.front.accounts.keys import Account
from shoal.front.accounts.quotas import Deposit, Quotas
from shoal.front.errors import ApiError
from shoal.front.status.totals import Totals
from shoal.front.traffic import Traffic
from shoal.front.weights import MAX_ACCOUNT_BYTES, Weight
from shoal.process.shared_counts import SharedCounts
from shoal.process.siblings import Siblings

FRONTS = 3


@pytest.fixture
def siblings(tmp_path):
    return Siblings(plan_coordinator(tmp_path, "c", {"fronts": FRONTS}))


@pytest.fixture
def counts(siblings):
    with siblings.lending(0) as lent:
        return [SharedCounts(lent.counts, index, FRONTS, b"secret") for index in range(FRONTS)]


@pytest.fixture
def fronts(counts):
    return [Quotas(counts=each) for each in counts]


def verdict(call, *arguments):
    try:
        call(*arguments)
    except ApiError as error:
        return error.code, error.headers()


@pytest.mark.parametrize("seed", range(4))
def test_they_decide_as_one_front_would(fronts, seed):
    rng, alone, attempts, seen = random.Random(seed), Quotas(), [], Counter()
    ada = Account("ada", chats=3, requests_per_minute=20, tokens_per_minute=540)
    for now_s in range(100, 2100):
        if attempts and rng.random() < 0.4:
            front, deposits = attempts.pop(rng.randrange(len(attempts)))
            used_tokens = rng.randrange(60)
            for each, deposit in zip((front, alone), deposits, strict=True):
                each.charge(ada, used_tokens, now_s)
                each.give_back(deposit, now_s)
                each.leave(ada, deposit.key)
            continue
        front, key = rng.choice(fronts), str(rng.randrange(6))
        refusal = verdict(alone.enter, ada, key, now_s)
        assert verdict(front.enter, ada, key, now_s) == refusal
        if not refusal:
            attempts.append((front, deposits := [Deposit(front, ada, key), Deposit(alone, ada, key)]))
            overdrawn = verdict(alone.reserve, deposits[1], 30, now_s)
            assert verdict(front.reserve, deposits[0], 30, now_s) == overdrawn
            seen["overdrawn" if overdrawn else "passed"] += 1
        else:
            seen[refusal[0]] += 1
    assert len(seen) == 4


def test_large_replies_and_choices_count_at_every_front(fronts):
    ada, large = Account("ada", chats=4), Weight(0, MAX_ACCOUNT_BYTES)
    fronts[0].enter(ada, "a", 1)
    with fronts[0].holding(ada, "a", large), fronts[0].slots(ada, "a", 16):
        assert verdict(fronts[1].enter, ada, "b", 1)[0] == "too_many_chats"
        assert verdict(fronts[1].holding(ada, "b", large).__enter__)[0] == "rate_limit_exceeded"
    fronts[1].enter(ada, "b", 1)


def test_a_front_that_ends_frees_its_chats_and_forgives_no_debt(siblings, fronts):
    ada = Account("ada", chats=1, requests_per_minute=2)
    with siblings.lending(1):
        fronts[1].enter(ada, "a", 100)
        assert verdict(fronts[0].enter, ada, "b", 100)[0] == "too_many_chats"
    fronts[0].enter(ada, "b", 100)
    assert verdict(fronts[1].enter, ada, "b", 100)[0] == "rate_limit_exceeded"


def test_processes_that_race_never_pass_a_limit_together(fronts, counts):
    ada, pids = Account("ada", chats=1, requests_per_minute=0), []
    for front, own in zip(fronts, counts, strict=True):
        if pid := os.fork():
            pids.append(pid)
            continue
        try:
            for number in range(3000):
                if not verdict(front.enter, ada, key := f"{len(pids)} {number}", 1):
                    own.held.add("inside", 1)
                    own.lasting.add("together" if own.held.total("inside") > 1 else "alone", 1)
                    own.held.add("inside", -1)
                    front.leave(ada, key)
        finally:
            os._exit(0)
    for pid in pids:
        os.waitpid(pid, 0)
    assert counts[0].lasting.total("alone") > 10 and not counts[0].lasting.total("together")


def test_as_many_names_as_a_front_can_have_open_are_all_kept(counts):
    for number in range(40_000):
        counts[0].held.add(str(number), number + 1)
    assert all(counts[1].held.total(str(number)) == number + 1 for number in range(40_000))


def test_totals_add_up_and_outlast_a_restart(counts):
    for index in 0, 1, 1:
        totals = Totals(own := Traffic(), counts[index])
        own.outcomes["completed"] += 1
        own.gaps.add(0.5)
        totals.tick(0)
    newcomer = Totals(Traffic(), counts[2])
    newcomer.refresh("completed", "had by another coordinator")
    assert (newcomer.outcomes, sum(newcomer.gaps.counts), newcomer.gaps.sum_s) == ({"completed": 3}, 3, 1.5)
    assert not sum(newcomer.window().gap_counts)


@pytest.mark.parametrize("other", [0, 1])
def test_the_choices_of_a_request_count_once_for_all_its_attempts(fronts, other):
    ada = Account("ada", chats=10)
    for front in fronts[0], fronts[other]:
        front.enter(ada, "a", 1)
    with fronts[0].slots(ada, "a", 9), fronts[other].slots(ada, "a", 9) as retry:
        assert retry.count == 9
        fronts[2].enter(ada, "b", 1)
        assert verdict(fronts[2].enter, ada, "c", 1)[0] == "too_many_chats"
    assert [bool(verdict(fronts[2].enter, ada, str(key), 1)) for key in range(9)] == [False] * 8 + [True]


def test_hundreds_of_retries_at_another_front_count_as_no_chats(fronts):
    ada = Account("ada", chats=251, requests_per_minute=0)
    for front in fronts[:2]:
        for key in range(250):
            front.enter(ada, str(key), 1)
    for key in range(0, 250, 2):
        fronts[1].leave(ada, str(key))
    fronts[2].enter(ada, "last", 1)
    assert verdict(fronts[2].enter, ada, "one more", 1)[0] == "too_many_chats"


def test_of_two_that_race_for_the_last_chat_the_later_to_step_back_gets_it(fronts):
    ada, (own, sibling, _) = Account("ada", chats=1), fronts

    def just_before(name):
        def both(account, key):
            delattr(own, name)
            getattr(sibling, name)(account, "the sibling's")
            getattr(own, name)(account, key)

        setattr(own, name, both)

    just_before("open_chat")
    just_before("leave")
    own.enter(ada, "own", 1)
    assert verdict(sibling.enter, ada, "the sibling's", 1)[0] == "too_many_chats"


def test_batch_lines_take_neither_the_chats_nor_the_memory_of_their_account(fronts):
    ada, large, front = Account("ada", chats=2), Weight(0, MAX_ACCOUNT_BYTES), fronts[0]
    with (
        front.holding(ada, "line", large, is_batch=True),
        front.slots(ada, "line", 16, is_batch=True) as line,
    ):
        front.enter(ada, "chat", 1)
        with front.holding(ada, "chat", large), front.slots(ada, "next", 16, is_batch=True) as following:
            assert (line.count, following.count) == (3, 1)
