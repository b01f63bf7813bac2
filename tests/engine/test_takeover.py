"""A mirror must hold a running chat's KV whatever else it holds, or a takeover reads the prompt again."""

import pytest

from shoal.engine.kv.mirror import FirstCopy, NextCopy
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Mirror
from shoal.wire.row_messages import Priority
from tests.engine.fleet import Fleet, Pair
from tests.promises.toys import Reply, toy

SYSTEM = list(range(90))
FEW = Rules().tokens_worth_a_copy


def copied_tokens(pair):
    return sum(len(copy.kv) for copy in pair.sent if isinstance(copy, NextCopy)) // 240


@pytest.mark.parametrize("seed", range(6))
def test_a_mirror_takes_over_without_computing_the_prompt_again(seed):
    pair = Pair(Fleet(seed, lies=0.2), Fleet(seed))
    reply = pair.start(Reply(range(100), max_tokens=60))
    pair.run_to(reply, 1)
    while len(reply.tokens) < 2 + 4 * seed:
        pair.fleet.turn()
        if pair.fleet.rng.random() < 0.3:
            pair.deliver()
    assert pair.take_over(reply) < 2 * FEW


def test_a_mirror_that_is_ahead_of_the_front_hands_over_what_the_front_missed():
    pair = Pair()
    reply = pair.start(Reply(max_tokens=60))
    pair.run_to(reply, 3)
    behind = Reply(max_tokens=60)
    behind.tokens, behind.digest = list(reply.tokens), reply.digest
    pair.run_to(reply, 30)
    assert len(pair.successor.start(behind).tokens) > 30 - FEW
    pair.successor.finish(behind)


def test_a_copy_that_has_only_the_system_prompt_outlives_a_longer_chats():
    pair = Pair()
    pair.run_to(pair.start(Reply([*SYSTEM, 50], max_tokens=90)), 1)
    short = pair.start(Reply([*SYSTEM, 60, 61], max_tokens=30))
    pair.copy()
    pair.start(Reply([*SYSTEM, *range(70, 90)], max_tokens=30))
    pair.copy()
    pair.run_to(short, 10)
    assert pair.take_over(short) < FEW


def test_a_next_turn_copies_only_what_is_new_and_can_start_at_the_mirror():
    pair = Pair()
    first = pair.start(Reply(range(200)))
    pair.run_to(first, 6)
    second = pair.start(Reply([*first.prompt, *first.tokens, 1, 2]))
    pair.run_to(second, 6)
    assert copied_tokens(pair) == 213
    third = pair.successor.start(Reply([*second.prompt, *second.tokens, 3]))
    assert pair.successor.finish(third).cached_tokens == 213


@pytest.mark.parametrize("mishap", ["a copy was lost", "the mirror let it go"])
def test_a_mirror_asks_for_what_it_lacks(mishap):
    pair = Pair()
    reply = pair.start(Reply(range(50), max_tokens=80))
    pair.run_to(reply, 2)
    pair.fleet.run_until(lambda: pair.in_flight)
    if mishap == "a copy was lost":
        pair.in_flight.clear()
    else:
        pair.successor.pass_time(2 * Rules().idle_kept_s)
    pair.run_to(reply, 40)
    assert pair.take_over(reply) < FEW


def test_a_mirror_that_missed_a_copy_still_gives_the_right_reply():
    pair = Pair()
    reply = pair.start(Reply(range(50), max_tokens=80))
    pair.run_to(reply, 2)
    pair.fleet.run_until(lambda: len(pair.in_flight) == 3)
    del pair.in_flight[1]
    pair.deliver()
    assert pair.take_over(reply) >= FEW


def test_a_chat_whose_mirror_is_lost_is_copied_to_its_new_one():
    pair = Pair()
    reply = pair.start(Reply(range(200), max_tokens=80))
    pair.run_to(reply, 10)
    pair.fleet.engine.on_close(pair.link, pair.fleet.now)
    renewed = Pair(pair.fleet)
    pair.fleet.engine.on_engine("other", renewed.link)
    pair.fleet.engine.handle(reply, Mirror(1, "other"), pair.fleet.now)
    renewed.run_to(reply, 20)
    assert renewed.take_over(reply) < FEW


def test_a_mirror_without_room_is_not_sent_the_chat_for_ever():
    pair = Pair(successor=Fleet(kv_bytes=1))
    reply = pair.start(Reply(range(50), max_tokens=80))
    for tokens in range(2, 60, 3):
        pair.run_to(reply, tokens)
    assert sum(isinstance(copy, FirstCopy) for copy in pair.sent) == 1 + Rules().most_copies_again


def test_a_mirror_that_is_still_loading_gets_its_copy_once_it_has_the_model():
    pair = Pair()
    version = pair.successor.engine._chats.versions.pop(toy().version)
    reply = pair.start(Reply(range(50), max_tokens=80))
    for tokens in range(2, 20, 3):
        pair.run_to(reply, tokens)
    pair.successor.engine.add_version(version)
    pair.run_to(reply, 30)
    pair.copy()
    assert pair.take_over(reply) < FEW


def test_copies_neither_overfill_a_link_nor_hold_up_the_engine():
    pair = Pair(Fleet(copy_bytes=24_000, catch_up_bytes=100_000))
    replies = [pair.start(Reply([number] * 200, max_tokens=200)) for number in range(8)]
    pair.fleet.run_until(lambda: all(reply.tokens for reply in replies))
    pair.deliver()
    pair.link.unsent_bytes = 2 * Rules().most_unsent_bytes
    pair.fleet.tick()
    assert copied_tokens(pair) == 0
    pair.link.unsent_bytes = 0
    pair.fleet.tick()
    assert 0 < 240 * copied_tokens(pair) < 125_000


def test_a_reply_that_has_moved_is_not_held_back_for_the_slow_checks_of_the_fault():
    pair = Pair()
    pair.successor.judges, struck = False, pair.successor.start(Reply([9], max_tokens=30))
    pair.successor.run(5)
    pair.successor.judges = True
    pair.successor.finish(struck)
    pair.successor.run(0.2)
    assert pair.successor.engine._chats._cadence.first_delay_s == Rules().longest_first_delay_s
    reply = pair.start(Reply(max_tokens=60))
    pair.fleet.run_until(lambda: reply.tokens)
    before, moved_at = len(reply.tokens), pair.successor.now
    pair.successor.start(reply)
    pair.successor.run_until(lambda: len(reply.tokens) > before)
    assert pair.successor.now < moved_at + 0.5


@pytest.mark.parametrize(("prompt_tokens", "priority"), [(10, Priority.REPLY), (100, Priority.PROMPT)])
def test_catching_up_goes_before_all_prompts_and_one_pass_of_it_is_a_reply(prompt_tokens, priority):
    fleet, successor = Fleet(), Fleet()
    reply = fleet.start(Reply(range(prompt_tokens), max_tokens=30))
    fleet.run_until(lambda: reply.tokens)
    successor.start(reply)
    successor.run_until(lambda: successor.asked)
    assert {(rows.priority, rows.prompt_tokens) for rows in successor.asked} == {(priority, 0)}
