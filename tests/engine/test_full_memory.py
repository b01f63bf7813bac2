"""Every chat in line makes progress while the KV cache is full, and no wait is taken for the pace."""

from collections import Counter

import pytest

from tests.engine.fleet import Fleet
from tests.engine.test_admission import ask, narrow_fleet, run_out
from tests.engine.test_memory import pages_bytes
from tests.promises.toys import Reply, toy


def full_fleet(seed=0):
    return Fleet(seed, pages_bytes(12), short_prompt_tokens=100, promised_tokens=32)


def most_passing(fleet, reply, lengths, before=0):
    """The most chats of a crowd that end while this reply stands still. Six are always open."""

    def another():
        return ask(fleet, fleet.rng.choice(lengths), 1e9, fleet.rng.randint(5, 30), account="crowd")

    crowd = [another() for _ in range(before)]
    fleet.start(reply)
    passed = Counter()
    while not reply.done and passed[len(reply.tokens)] < 150:
        passed[len(reply.tokens)] += sum(each.done for each in crowd)
        crowd = [each for each in crowd if not each.done]
        crowd += [another() for _ in range(6 - len(crowd))]
        fleet.turn()
    return max(passed.values())


def test_a_reply_that_outgrows_its_memory_waits_only_for_those_that_run():
    reply = Reply([7] * 10, 700)
    assert most_passing(full_fleet(), reply, [150]) <= 6
    assert reply.waits_s and reply.done


def test_the_next_turn_of_a_long_conversation_is_not_passed_by_long_prompts():
    fleet = full_fleet()
    turn = fleet.finish(ask(fleet, 580))
    assert most_passing(fleet, Reply(turn.prompt + turn.tokens + [5] * 90, 40), [120], before=1) <= 6


@pytest.mark.parametrize("seed", range(10))
def test_no_chat_is_passed_by_more_than_four_times_its_need(seed):
    fleet = full_fleet(seed)
    rng = fleet.rng
    said = fleet.finish(ask(fleet, rng.randint(1, 400))).prompt if rng.random() < 0.5 else []
    prompt = said + rng.choices(range(200), k=rng.choice([1, 60, 300]))
    reply, lengths = Reply(prompt, 760 - len(prompt)), rng.choice([[50], [150], [50, 150], [110, 400]])
    assert most_passing(fleet, reply, lengths, rng.randrange(6)) <= 4 * 760 / min(lengths) + 12


@pytest.mark.parametrize("cause", ["memory", "the fleet"])
def test_a_long_wait_does_not_turn_others_away(cause):
    fleet = narrow_fleet(kv_bytes=pages_bytes(8))
    run_out(fleet, [ask(fleet, 90) for _ in range(3)])
    holder = ask(fleet, 10, max_tokens=480 if cause == "memory" else 1)
    fleet.rows_a_turn = 0
    waiting = [ask(fleet, 90) for _ in range(3)]
    for _ in range(1000):
        fleet.pass_time(0.2)
    late = ask(fleet, 20, timeout_s=300)
    assert late.failure is None
    fleet.rows_a_turn = 16
    fleet.finish(holder, *waiting, late)


def test_chats_that_wait_for_memory_are_told_when_running_replies_will_have_ended():
    fleet = Fleet(kv_bytes=pages_bytes(4))
    running = [ask(fleet, 5, max_tokens=120) for _ in range(2)]
    fleet.run_until(lambda: len(running[0].tokens) > 40)
    began, last = fleet.now, [ask(fleet, 5, max_tokens=120) for _ in range(6)][-1]
    fleet.run_until(lambda: last.cached_tokens is not None)
    assert 0.7 < last.waits_s[0] / (fleet.now - began) < 1.4


@pytest.mark.parametrize("seed", range(4))
def test_no_chat_is_passed_for_long_under_random_publishes(seed):
    fleet, passed = full_fleet(seed), Counter()
    rng, serving, crowd = fleet.rng, toy(), []
    long = fleet.start(Reply([7] * 10, rng.randint(550, 700)))
    publishes = {rng.randint(1, 40), *rng.sample(range(400, 550), 2)}
    while not long.done:
        if publishes and len(long.tokens) >= min(publishes):
            publishes.remove(min(publishes))
            serving = toy(1) if serving is toy() else toy()
        ended = sum(each.done for each in crowd)
        crowd = [each for each in crowd if not each.done]
        for chat in long, *crowd:
            passed[chat, len(chat.tokens)] += ended
            assert passed[chat, len(chat.tokens)] < 50
        for _ in range(6 - len(crowd)):
            prompt = rng.choices(range(200), k=rng.choice([110, 150]))
            crowd.append(fleet.start(Reply(prompt, rng.randint(5, 30), account="crowd", model=serving)))
        fleet.turn()
    long.assert_exact()
