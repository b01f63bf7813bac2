"""A constrained reply, or its refusal, is the reference's under lies and drafts, and wherever it moves."""

import copy
import json

import numpy as np
import pytest

from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.text.facts import ValueRefused
from shoal.text.request import Resolved
from shoal.wire.chat_messages import Token
from tests.engine.drafters import KnowingGuesser, Oracle
from tests.engine.fleet import Fleet
from tests.engine.test_memory import pages_bytes
from tests.model.grammars import script, spelled, steer_with
from tests.model.test_facts import DOSE, INTEGERS, NUMBER, TEXT, closed, held_to
from tests.model.test_stray_calls import NO_CALLS
from tests.promises.toys import TEMPERATURE, TOP_P, Reply, reference, toy

ROWS = held_to({"type": "array", "items": closed(a=NUMBER)})


def write_rows(monkeypatch, most=6):
    """The toy picks each row's spaces. Its last comma is one too many."""

    def steer(sampler, logits, tokens, reply):
        wanted, text = np.full_like(logits, -100), reference(toy()).text.show(reply)
        rows, row = text.count("{"), text.rpartition("{")[2]
        steps = [*'"a":', " \t", str(rows), ",", " \n", "}", "," if rows < most else "]", "{"]
        liked = spelled(steps[len(row) % len(steps)] if rows else "{" if text else "[")
        wanted[liked] = logits[liked] % 1
        wanted[sampler._end_tokens] = 100 if "]" in text else -100
        return wanted

    steer_with(monkeypatch, steer)


class Held(Reply):
    def __init__(self, options, **more):
        super().__init__(**{"max_tokens": 70} | more)
        self.options, self.digests = options.pack(), []
        resolved = Resolved(self.prompt, TEMPERATURE, TOP_P, self.max_tokens, [], self.seed, options)
        self.right = reference(toy()).generate(resolved)

    @property
    def done(self):
        assert not self.failure
        return len(self.tokens) >= len(self.right.tokens)

    def send(self, message):
        super().send(message)
        if isinstance(message, Token):
            self.digests.append(message.digest)

    def resume(self, first, count):
        self.tokens, self.digest = first.tokens[:count], [FIRST_DIGEST, *first.digests][count]

    def assert_exact(self):
        assert (self.tokens, self.digest) == (self.right.tokens, self.right.digest)


def finish(fleet, *replies):
    fleet.finish(*map(fleet.start, replies))
    fleet.run_until(lambda: not fleet.metric("chats"))
    assert not fleet.metric("kv_promised_bytes")


@pytest.mark.parametrize("seed", range(8))
def test_drafts_and_lies_change_nothing(monkeypatch, seed):
    write_rows(monkeypatch)
    reply, oracle = Held(ROWS, seed=seed), Oracle(0.8)
    oracle.open = lambda request: KnowingGuesser(oracle, reply.prompt + reply.right.tokens)
    fleet = Fleet(seed, lies=0.1, lie=2**54, drafter=oracle, most_unchecked_tokens=[2, 64][seed % 2])
    oracle.defer = fleet.deferred.append
    finish(fleet, reply)
    assert fleet.metric("rollbacks_total") and fleet.metric("drafts_kept_total")


@pytest.mark.parametrize("seed", range(12))
def test_a_reply_of_rows_is_valid_and_the_same_wherever_it_moves(monkeypatch, seed):
    write_rows(monkeypatch, 4)
    first, oracle = Held(ROWS, seed=seed, max_tokens=48), Oracle(0.8)
    oracle.open = lambda request: KnowingGuesser(oracle, first.prompt + first.right.tokens)
    fleet = Fleet(seed, lies=0.1, lie=2**54, drafter=oracle)
    oracle.defer = fleet.deferred.append
    finish(fleet, first)
    assert json.loads(first.right.text) == [{"a": row} for row in (1, 2, 3, 4)]
    for count in range(1 + seed % 3, len(first.tokens), 3):
        moved = Held(ROWS, seed=seed, max_tokens=48, prompt=first.prompt)
        moved.resume(first, count)
        finish(Fleet(), moved)


@pytest.mark.parametrize("seed", range(3))
def test_chats_that_take_turns_in_memory_get_the_same(monkeypatch, seed):
    write_rows(monkeypatch)
    fleet = Fleet(seed, kv_bytes=pages_bytes(3), promised_tokens=4)
    finish(fleet, *(Held(ROWS, seed=10 * seed + each, prompt=[each] * 55) for each in range(3)))


@pytest.mark.parametrize("prompt_tokens", [1, 3, 64, 65])
@pytest.mark.parametrize(
    ("options", "wishes", "expected"),
    [
        (NO_CALLS, {"<tool_call>3": 160, "Low.": 120}, "<tool_call>3"),
        (held_to(closed(a=DOSE)), {'```\n{"a":1}```': 160, '{"a":2}': 140}, '{"a":1}'),
        (held_to(closed(a=DOSE)), {'{"a":65e0}': 160}, '{"a":65e0}'),
        (held_to(closed(a=TEXT)), {'{"a":"6\n5"}': 160, '{"a":"6"}': 140}, r'{"a":"6\n5"}'),
        (held_to(INTEGERS), {"[1,2,]": 160, "[1]": 140}, "[1,2]"),
    ],
    ids=range(5),
)
def test_a_reply_is_the_same_after_whichever_token_it_moves(
    monkeypatch, prompt_tokens, options, wishes, expected
):
    script(monkeypatch, wishes)
    first = Held(options, prompt=[5] * prompt_tokens)
    finish(Fleet(), first)
    assert first.right.text.strip() == expected
    for count in range(1, len(first.tokens)):
        moved = Held(options, prompt=first.prompt)
        moved.resume(first, count)
        finish(Fleet(), moved)


@pytest.mark.parametrize(
    ("schema", "wish", "kept"),
    [
        (DOSE, "650", "650"),
        (DOSE, "1,250", "1,"),
        (DOSE, '"unknown"', ""),
        ({"type": "boolean"}, '"unknown"', ""),
        ({"type": "boolean"}, "null", ""),
        ({"type": "string"}, "null", ""),
        (TEXT, '"f(",")"', '"f(",'),
        (DOSE, '"650"', ""),
        (DOSE, "65e1", "65e1"),
        (DOSE, f'"{"5" * 70}"', ""),  # It is cut off.
        ({"const": [1, 2]}, "[1, 3]", "[1, 3"),
    ],
)
def test_a_refusal_is_the_references_under_lies_and_drafts_and_after_any_move(
    monkeypatch, schema, wish, kept
):
    text, options = f'{{"a": {wish}}}', held_to(closed(a=schema))
    script(monkeypatch, {text: 160, '{"a": 45}': 140})
    with pytest.raises(ValueRefused) as raised:
        Held(options)
    shown = spelled(f'{{"a": {kept}')
    for count in range(len(shown) + 1):
        reply, oracle = Reply(max_tokens=70), Oracle(0.8)
        reply.options, reply.tokens = options.pack(), shown[:count]
        guesser = KnowingGuesser(oracle, reply.prompt + spelled(text))
        oracle.open = lambda request, guesser=guesser: guesser
        fleet = Fleet(count, lies=0.1, lie=2**54, drafter=oracle)
        oracle.defer = fleet.deferred.append
        fleet.start(reply)
        fleet.run_until(lambda reply=reply: reply.failure)
        assert (reply.refusal, reply.tokens) == (str(raised.value), shown)
        assert fleet.metric("chats") == fleet.metric("kv_promised_bytes") == 0


@pytest.mark.parametrize(
    ("options", "wish"),
    [
        (NO_CALLS, "<tool_call>3"),
        (held_to(closed(a=TEXT)), '```\n{"a":"6\n5",}```'),
        (held_to(INTEGERS), "[1, 2, ]"),
    ],
    ids=range(3),
)
def test_a_reply_that_is_cut_anywhere_is_the_same_after_whichever_token_it_moves(monkeypatch, options, wish):
    script(monkeypatch, {wish: 160})
    fleet = Fleet()
    for max_tokens in range(1, len(spelled(wish)) + 1):
        finish(fleet, first := Held(options, max_tokens=max_tokens))
        assert first.tokens == spelled(wish)[:max_tokens]
        for count in range(1, max_tokens):
            moved = copy.copy(first)
            moved.account, moved.digests = f"{count} of {max_tokens}", []  # So that nothing is cached.
            moved.resume(first, count)
            finish(fleet, moved)
