"""The KV budget, and the copies that let another engine take over."""

import pytest

from shoal.engine import mirror
from shoal.engine.prefixes import BOOKKEEPING_BYTES_A_TOKEN, IDLE_S
from tests.engine.fleet import Fleet
from tests.promises.toys import LAYERS, Reply

BUDGET_BYTES = 250_000


class MirrorLink:
    """Like a link, it counts as unsent only what has been flushed. The mirror reads when it is told to."""

    def __init__(self, heir):
        self.unsent_bytes, self.copies, self._heir = 0, [], heir

    def send(self, copy):
        self.copies.append(copy)

    def flush(self):
        self.unsent_bytes = sum(len(copy.kv) for copy in self.copies)

    def deliver(self):
        engine, copies, self.copies, self.unsent_bytes = self._heir.engine, self.copies, [], 0
        for copy in copies:
            mirror.take_copy(copy, engine.prefixes, lambda version: engine.models[version][1], self._heir.now)


def copy_all(fleet, link):
    for chat in fleet.engine.chats.values():
        mirror.send_copy(chat.sequence, link)


def assert_accounted(engine):
    def size_bytes(sequence):
        return sequence.cache.nbytes + BOOKKEEPING_BYTES_A_TOKEN * sequence.cache.capacity

    prefixes = engine.prefixes
    assert sum(map(size_bytes, prefixes.by_key.values())) == prefixes.used_bytes <= prefixes.budget_bytes
    assert sum(size_bytes(chat.sequence) for chat in engine.chats.values()) == prefixes.running_bytes


@pytest.mark.parametrize("seed", range(4))
def test_memory_is_accounted_exactly_and_stays_within_the_budget(seed):
    fleet, heir = Fleet(seed, BUDGET_BYTES, lies=0.05), Fleet(seed, BUDGET_BYTES // 2)
    rng, link, replies = fleet.rng, MirrorLink(heir), []
    for number in range(30):
        prompt = list(range(rng.randrange(30))) + rng.choices(range(200), k=rng.randint(1, 40))
        replies.append(fleet.start(Reply(prompt, rng.choice([1, 5, 20, 160]), number)))
        for _ in range(rng.randrange(80)):
            fleet.turn()
            copy_all(fleet, link)
            link.deliver()
            assert_accounted(fleet.engine)
            assert_accounted(heir.engine)
    fleet.run_until(lambda: not fleet.engine.chats)
    assert {(reply.done, reply.failure) for reply in replies} == {(True, None), (False, "full")}
    for reply in replies:
        reply.assert_exact_so_far()
    fleet.engine.review(fleet.now + 2 * IDLE_S)
    assert fleet.engine.prefixes.used_bytes == 0


@pytest.mark.parametrize("seed", range(6))
def test_a_mirror_takes_over_without_computing_the_prompt_again(seed):
    fleet, heir = Fleet(seed, lies=0.2), Fleet(seed)
    link, reply = MirrorLink(heir), fleet.start(Reply(range(100), max_tokens=30))
    while len(reply.tokens) < 2 + 4 * seed:
        fleet.turn()
        copy_all(fleet, link)
        if fleet.rng.random() < 0.3 or len(reply.tokens) < 2:
            link.deliver()
    heir.finish(heir.start(reply))
    assert heir.rows_asked <= 30 * LAYERS


def test_a_mirror_that_is_ahead_of_the_front_hands_over_what_the_front_missed():
    fleet, heir = Fleet(), Fleet()
    link, reply = MirrorLink(heir), fleet.start(Reply(max_tokens=30))
    fleet.run_until(lambda: len(reply.tokens) >= 3)
    behind = Reply(max_tokens=30)
    behind.tokens, behind.digest = list(reply.tokens), reply.digest
    fleet.run_until(lambda: len(reply.tokens) >= 10)
    copy_all(fleet, link)
    link.deliver()
    assert heir.start(behind).tokens == reply.tokens
    heir.finish(behind)


def test_a_mirror_that_missed_a_copy_still_gives_the_right_reply():
    fleet, heir = Fleet(), Fleet()
    link, reply = MirrorLink(heir), fleet.start(Reply(range(50), max_tokens=30))
    for tokens in 2, 8, 14:
        fleet.run_until(lambda tokens=tokens: len(reply.tokens) >= tokens)
        copy_all(fleet, link)
    del link.copies[1]
    link.deliver()
    heir.finish(heir.start(reply))


def test_one_round_of_copies_cannot_overfill_a_link(monkeypatch):
    monkeypatch.setattr(mirror, "MOST_UNSENT_BYTES", 100_000)
    fleet = Fleet()
    link = MirrorLink(Fleet())
    replies = [fleet.start(Reply([number] * 200, max_tokens=200)) for number in range(8)]
    fleet.run_until(lambda: all(reply.tokens for reply in replies))
    copy_all(fleet, link)
    assert 0 < sum(len(copy.kv) for copy in link.copies) < 200_000
