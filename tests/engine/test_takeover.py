"""A mirror must hold a running chat's KV whatever else it holds, or a takeover reads the prompt again."""

import pytest

from shoal.engine import mirror
from shoal.engine.cadence import LONGEST_DELAY_S
from shoal.engine.prefixes import IDLE_S
from shoal.wire.row_messages import Priority
from tests.engine.fleet import Fleet
from tests.promises.toys import Reply

SYSTEM = list(range(26))


class Pair:
    """An engine and its mirror. It stands in for the link too, which delivers at once."""

    unsent_bytes = 0

    def __init__(self, mirror_kv_bytes=1 << 30, answers=True):
        self.fleet, self.heir, self.answers = Fleet(), Fleet(kv_bytes=mirror_kv_bytes), answers
        self.losing, self.whole_copies = False, 0
        self._in_flight = []

    def send(self, copy):
        self.whole_copies += bool(copy.prompt)
        self._in_flight += [] if self.losing else [copy]

    def flush(self):
        pass

    def copy(self):
        engine = self.heir.engine
        for chat in self.fleet.engine.chats.values():
            mirror.send_copy(chat.sequence, self)
        while self._in_flight:
            copy = self._in_flight.pop(0)
            lacks = mirror.take_copy(copy, engine.prefixes, lambda key: engine.models[key][1], self.heir.now)
            if lacks and self.answers:
                mirror.copy_again(lacks, self.fleet.engine.prefixes, self)

    def run_to(self, reply, tokens):
        self.fleet.run_until(lambda: len(reply.tokens) >= tokens)
        self.copy()

    def take_over(self, reply):
        self.heir.finish(self.heir.start(reply))
        return self.heir.engine.recomputed_tokens


def test_a_copy_that_has_only_the_system_prompt_outlives_a_longer_chats():
    pair = Pair(answers=False)
    pair.run_to(pair.fleet.start(Reply([*SYSTEM, 50], max_tokens=90)), 1)
    short = pair.fleet.start(Reply([*SYSTEM, 60, 61], max_tokens=30))
    pair.copy()
    pair.fleet.start(Reply([*SYSTEM, *range(70, 90)], max_tokens=30))
    pair.copy()
    pair.run_to(short, 10)
    assert pair.take_over(short) == 0


@pytest.mark.parametrize("mishap", ["a copy was lost", "the mirror let it go"])
def test_a_mirror_asks_for_what_it_lacks(mishap):
    pair = Pair()
    reply = pair.fleet.start(Reply(range(50), max_tokens=40))
    pair.run_to(reply, 2)
    pair.losing = mishap == "a copy was lost"
    pair.run_to(reply, 10)
    if not pair.losing:
        pair.heir.engine.review(2 * IDLE_S)
    pair.losing = False
    pair.run_to(reply, 20)
    assert pair.take_over(reply) == 0


def test_a_mirror_without_room_is_not_sent_the_chat_for_ever():
    pair = Pair(mirror_kv_bytes=1)
    reply = pair.fleet.start(Reply(range(50), max_tokens=80))
    for tokens in range(2, 60, 3):
        pair.run_to(reply, tokens)
    assert pair.whole_copies == 1 + mirror.MOST_COPIES_AGAIN


def test_a_reply_that_has_moved_is_not_held_back_for_the_slow_checks_of_the_fault():
    pair = Pair()
    reply = pair.fleet.start(Reply(max_tokens=30))
    pair.run_to(reply, 5)
    heir, before = pair.heir, len(reply.tokens)
    heir.engine.scheduler.cadence.lags_s.append(LONGEST_DELAY_S)
    heir.engine.scheduler.cadence.strides_s.append(LONGEST_DELAY_S)
    heir.engine.scheduler.cadence.review()
    heir.start(reply)
    heir.run_until(lambda: len(reply.tokens) > before)
    assert heir.now < LONGEST_DELAY_S


@pytest.mark.parametrize(("prompt_tokens", "priority"), [(10, Priority.REPLY), (100, Priority.CATCH_UP)])
def test_one_pass_of_catching_up_is_as_urgent_as_a_reply(prompt_tokens, priority):
    pair = Pair()
    reply = pair.fleet.start(Reply(range(prompt_tokens), max_tokens=30))
    pair.fleet.run_until(lambda: reply.tokens)
    pair.heir.start(reply)
    pair.heir.run_until(lambda: pair.heir.owed)
    assert {rows.priority for rows in pair.heir.owed.values()} == {priority}
