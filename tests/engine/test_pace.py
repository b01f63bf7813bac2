"""A slow engine says so, and hands its replies to quicker mirrors without losing any work."""

import math

import pytest
from msgspec.structs import replace

from shoal.engine.plan.pace import Pace
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Load
from tests.engine.fleet import Pair
from tests.promises.toys import Reply, toy


def others(*decodes_s, chats=100):
    return [Load(chats, 1, [], decode_s=decode_s) for decode_s in decodes_s]


def moves_in(pace, decodes, decode_s, loads, running=100):
    return sum(pace.review(decode_s, running, loads, decode_s / 10) for _ in range(round(10 * decodes)))


@pytest.mark.parametrize(
    ("decode_s", "loads"),
    [(2.05, others(2, 1.95, 2.1)), (3, others(3, 3, 1)), (3, others(1, 1, chats=0)), (3, []), (0, others(2))],
    ids=["alike", "one is quick", "the others are idle", "alone", "no reply yet"],
)
def test_an_engine_that_is_no_slower_than_most_gives_nothing_away(decode_s, loads):
    pace = Pace(Rules())
    assert moves_in(pace, 50, decode_s, loads) == 0
    assert not pace.is_slow


def test_a_hiccup_moves_nothing_and_recovery_stops_the_moves_at_once():
    pace = Pace(Rules())
    assert moves_in(pace, 1, 8, others(2, 2)) == 0
    assert moves_in(pace, 10, 2.7, others(2, 2)) > 50
    assert pace.is_slow
    assert moves_in(pace, 10, 2.7, others(2, 2), running=1) == 0
    assert moves_in(pace, 10, 2, others(2, 2)) == 0
    assert not pace.is_slow


def starved(seconds):
    pace = Pace(Rules())
    for _ in range(round(seconds / 0.015)):
        pace.starvation.note(0.015, 0.002, 0.0)
    return pace


def neighbour(**changes):
    return replace(Load(100, 1, [], {"v": 512}, decode_s=1.0, busy=0.4), **changes)


def test_an_engine_that_is_starved_gives_all_but_one_reply_away_at_once_until_it_is_well():
    pace = starved(3)
    assert pace.review(1.0, 100, [neighbour()], 0.2) == 99 and pace.is_slow
    for _ in range(200):
        pace.starvation.note(0.005, 0.0, 0.0)
    assert pace.review(1.0, 100, [neighbour()], 0.2) == 0 and not pace.is_slow


def test_it_does_so_even_to_full_engines_if_its_limp_costs_more_than_their_crowd():
    assert starved(3).review(1.0, 100, [neighbour(busy=0.9)] * 4, 0.2) == 99


@pytest.mark.parametrize(
    ("seconds", "loads"),
    [
        (1, [neighbour()]),
        (3, [neighbour(is_starved=True)]),
        (3, [neighbour(busy=0.6)]),
        (3, [neighbour(), neighbour(is_starved=True)]),
    ],
    ids=["briefly", "all limp", "the other is busy", "too many would come"],
)
def test_a_limp_alone_moves_no_reply_that_would_not_gain(seconds, loads):
    assert starved(seconds).review(1.0, 100, loads, 0.2) == 0


def slow_pair(**successors_load):
    pair = Pair()
    pair.deliver()
    replies = [pair.start(Reply([number] * 100, max_tokens=200)) for number in range(4)]
    pair.fleet.run_until(lambda: all(reply.tokens for reply in replies))
    pair.fleet.engine.handle(
        pair.link, replace(Load(1, 1, [], {toy().version: 512}, decode_s=0.001), **successors_load), 0
    )
    return pair, replies


def play(pair, replies, copying=True):
    while not any(reply.failure or reply.done for reply in replies):
        pair.fleet.turn()
        if copying:
            pair.deliver()
    assert pair.fleet.engine.load().is_slow
    return [reply for reply in replies if reply.failure]


def test_a_reply_moves_to_its_mirror_and_nothing_is_computed_again():
    pair, replies = slow_pair()
    moved, *_ = play(pair, replies)
    assert moved.failure == "busy"
    assert pair.take_over(moved) == 0


@pytest.mark.parametrize("trouble", [{"is_slow": True}, {"lacks_memory": True}, {"room": 0}, {}], ids=str)
def test_no_reply_moves_to_a_mirror_that_is_in_trouble_or_lacks_its_copy(trouble):
    pair, replies = slow_pair(**trouble)
    assert play(pair, replies, copying=bool(trouble)) == []


def ahead_at_the_mirror(tokens):
    """The mirror has a pace, and so many more tokens of the reply than its reader has."""
    pair = Pair()
    pair.successor.finish(pair.successor.start(Reply(max_tokens=40, seed=2)))
    ahead = pair.start(Reply([7] * 70, max_tokens=200))
    pair.run_to(ahead, 100)
    chats = pair.successor.engine._chats
    (copy,) = (each for each in chats.pages.by_key.values() if each.given == ahead.prompt)
    picks = copy.token_buffer.picks[:-tokens]
    reply = Reply(ahead.prompt, max_tokens=200)
    reply.tokens, reply.digest = [pick.token for pick in picks], picks[-1].digest
    return pair.successor, reply, chats._cadence


def test_a_reply_that_moves_keeps_its_buffer():
    mirror, reply, cadence = ahead_at_the_mirror(2)
    assert len(mirror.start(reply).heard_at) == 1
    (chat,) = mirror.engine._chats.interactive
    assert 0.6 < (chat.timing.release_at - mirror.now) / cadence.pace_s < 1.001
    mirror.finish(reply)


def test_a_reader_that_is_far_behind_gets_all_but_a_buffer_at_once():
    mirror, reply, _ = ahead_at_the_mirror(60)
    assert 40 < len(mirror.start(reply).heard_at) < 60
    mirror.finish(reply)


def test_the_replies_with_the_most_tokens_in_hand_move_first():
    pair, replies = slow_pair()
    chats = pair.fleet.engine._chats
    (stalled,) = (chat for chat in chats.interactive if chat.request.prompt == replies[2].prompt)
    release_at = chats._cadence.release_at
    chats._cadence.release_at = lambda chat, *rest: math.inf if chat is stalled else release_at(chat, *rest)
    assert play(pair, replies) == [replies[2]]
