"""Nobody hears of a token that is taken back, and a reply is the reference's wherever it is taken over."""

import itertools
import json

import numpy as np
import pytest

from shoal.engine.plan.passes import Passes
from shoal.model.text.doubts import Doubts
from shoal.model.text.facts import ValueRefused
from shoal.model.text.request import Resolved
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.wire.chat_messages import Started, Token
from tests.engine.drafters import KnowingGuesser, Oracle
from tests.engine.fleet import Fleet
from tests.engine.test_memory import pages_bytes
from tests.model.grammars import script, spelled, steer_with
from tests.model.test_doubts import CALL, NO_CALLS, ONE_KEY
from tests.model.test_facts import DOSE, INTEGERS, NUMBER, TEXT, closed, held_to
from tests.promises.toys import TEMPERATURE, TOP_P, Reply, reference, toy

ROWS = held_to({"type": "array", "items": closed(a=NUMBER)})


def write_rows(monkeypatch, most=6):
    """The toy picks each row's space, and whether it puts its number in quotes, which are then mended."""

    def steer(sampler, logits, tokens, reply):
        wanted, text = np.full_like(logits, -100), reference(toy()).text.show(reply)
        rows, row = text.count("{"), text.rpartition("{")[2]
        value = ['"', str(rows), '"'] if row[5:6] == '"' else [str(rows) * (rows < most) + '"' * (rows > 1)]
        steps = [*'"a":', " \t", *value, "}", "," if rows < most else "]", "{"]
        liked = spelled(steps[len(row) % len(steps)] if rows else "{" if text else "[")
        wanted[liked] = logits[liked] % 1
        wanted[sampler._end_tokens] = 100 if "]" in text else -100
        return wanted

    steer_with(monkeypatch, steer)


class Held(Reply):
    def __init__(self, options, **more):
        super().__init__(**{"max_tokens": 70} | more)
        self.options, self.digests, self.taken_back = options.pack(), [], 0
        resolved = Resolved(self.prompt, TEMPERATURE, TOP_P, self.max_tokens, [], self.seed, options)
        self.right = reference(toy()).generate(resolved)

    @property
    def done(self):
        assert not self.failure
        return len(self.tokens) >= len(self.right.tokens)

    def send(self, message):
        digest = self.digest
        super().send(message)
        if isinstance(message, Token):
            self.digests.append(message.digest)
            self.digest = message.digest or digest
        self.taken_back += getattr(message, "taken_back", 0)

    def resume(self, first, count):
        """As a front does after so many tokens: from the last that had a digest."""
        count = max((at for at in range(1, count + 1) if first.digests[at - 1]), default=0)
        self.tokens, self.digest = first.tokens[:count], [FIRST_DIGEST, *first.digests][count]

    def assert_exact(self):
        assert (self.tokens, self.digest) == (self.right.tokens, self.right.digest)


@pytest.fixture
def taken_back(monkeypatch):
    def take_back(doubts, taken):
        all_taken.append(taken)
        real_take_back(doubts, taken)

    all_taken, real_take_back = [], Doubts.take_back
    monkeypatch.setattr(Doubts, "take_back", take_back)
    return all_taken


def finish(fleet, *replies):
    fleet.finish(*map(fleet.start, replies))
    fleet.run_until(lambda: not fleet.metric("chats"))
    assert not fleet.metric("kv_promised_bytes")


@pytest.mark.parametrize("seed", range(8))
def test_drafts_and_lies_change_nothing_that_is_taken_back(monkeypatch, taken_back, seed):
    write_rows(monkeypatch)
    reply, oracle = Held(ROWS, seed=seed), Oracle(0.8)
    oracle.open = lambda request: KnowingGuesser(oracle, reply.prompt + reply.right.tokens)
    fleet = Fleet(seed, lies=0.1, lie=2**54, drafter=oracle, most_unchecked_tokens=[2, 64][seed % 2])
    oracle.defer = fleet.deferred.append
    positions = [taken.position for taken in taken_back]
    finish(fleet, reply)
    assert positions and [taken.position for taken in taken_back] == positions * 2
    assert fleet.metric("rollbacks_total") and fleet.metric("drafts_kept_total")


@pytest.mark.parametrize("seed", range(12))
def test_a_reply_of_rows_is_valid_and_the_same_wherever_it_moves(monkeypatch, taken_back, seed):
    write_rows(monkeypatch, 4)
    first, oracle = Held(ROWS, seed=seed, max_tokens=48), Oracle(0.8)
    oracle.open = lambda request: KnowingGuesser(oracle, first.prompt + first.right.tokens)
    fleet = Fleet(seed, lies=0.1, lie=2**54, drafter=oracle)
    oracle.defer = fleet.deferred.append
    finish(fleet, first)
    assert taken_back
    assert json.loads(first.right.text) == [{"a": row} for row in (1, 2, 3, 4)]
    for count in range(1 + seed % 3, len(first.tokens), 3):
        moved = Held(ROWS, seed=seed, max_tokens=48, prompt=first.prompt)
        moved.resume(first, count)
        finish(Fleet(), moved)


@pytest.mark.parametrize("seed", range(3))
def test_chats_that_take_turns_in_memory_take_back_the_same(monkeypatch, seed):
    write_rows(monkeypatch)
    fleet = Fleet(seed, kv_bytes=pages_bytes(3), promised_tokens=4)
    finish(fleet, *(Held(ROWS, seed=10 * seed + each, prompt=[each] * 55) for each in range(3)))


@pytest.mark.parametrize("prompt_tokens", [1, 3, 64, 65])
@pytest.mark.parametrize(
    ("options", "wishes", "expected"),
    [
        (NO_CALLS, {f"<tool_call>{CALL}": 160, CALL: 140, "Low.": 120}, "Low."),
        (NO_CALLS, {"<get_tide>": 160, "Low.": 120}, "Low."),
        (NO_CALLS, {f"<a><tool_call>{CALL}": 160, "<a>Low.": 140, "Low.": 120}, "<a>Low."),
        (NO_CALLS, {"<tool_call>3": 160, "Low.": 120}, "<tool_call>3"),
        (ONE_KEY, {'```\n{"a":1}```': 160, '{"a":2}': 140}, '{"a": 1}'),
        (ONE_KEY, {'{"a":1': 160}, '{"a":1}'),
        (ONE_KEY, {"[1,2]": 160}, "[1,2]"),
        (ONE_KEY, {'{"a":"650"}': 160, '{"a":65}': 140}, '{"a": 650}'),
        (held_to(closed(a=TEXT)), {'{"a":65}': 160, '{"a":"6"}': 140}, '{"a": "65"}'),
        (held_to(closed(a=INTEGERS)), {"{a:[1,2]}": 160, '{"a":[1]}': 140}, '{"a": [1, 2]}'),
    ],
    ids=range(10),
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


@pytest.mark.parametrize("seed", range(4))
def test_unlucky_draws_go_the_same_after_whichever_token_a_reply_moves(monkeypatch, taken_back, seed):
    def steer(sampler, logits, tokens, reply):
        wanted = np.full_like(logits, -100)
        wanted[spelled("ab") if 0 < len(reply) < 7 else spelled('""')] = 0.1, 0
        wanted[sampler._end_tokens] = 100 if len(reply) > 7 else -100
        return wanted

    steer_with(monkeypatch, steer)
    options = held_to(TEXT | {"pattern": "^(aaaa..|.{7})$"})
    first = Held(options, seed=seed)
    finish(Fleet(seed, lies=0.1, lie=2**54, most_unchecked_tokens=2), first)
    assert taken_back and first.right.text.startswith('"aaaa')
    for count in range(1, len(first.tokens)):
        moved = Held(options, seed=seed, prompt=first.prompt)
        moved.resume(first, count)
        finish(Fleet(), moved)


def test_a_front_hears_once_how_many_tokens_were_taken_back(monkeypatch, taken_back):
    script(monkeypatch, {"<get_tide>": 180, '{"tool":"get_tide","arguments"': 160, "Low.": 140})
    reply = Held(NO_CALLS)
    wasted = sum(taken.wasted + 1 for taken in taken_back)
    finish(Fleet(), reply)
    assert reply.taken_back == wasted > len("<get_tide>")


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_front_hears_of_the_tokens_that_a_refused_reply_had_wasted(monkeypatch, taken_back, is_slow):
    """And of a slow one's before it ends, since its caller may leave."""
    script(monkeypatch, {'["1","2","650"]': 160})
    options, reply, heard = held_to({"type": "array", "items": DOSE}), Reply(max_tokens=70), []
    with pytest.raises(ValueRefused):
        Held(options)
    reply.options, wasted = options.pack(), sum(taken.wasted + 1 for taken in taken_back)
    settle, fleet = Passes._settle, Fleet()
    monkeypatch.setattr(Passes, "_settle", lambda *step: (is_slow and step[1].say_progress(), settle(*step)))
    monkeypatch.setattr(reply, "send", lambda message: (heard.append(message), Reply.send(reply, message)))
    fleet.start(reply)
    fleet.run_until(lambda: reply.failure)
    *early, last = (getattr(message, "taken_back", 0) for message in heard)
    assert reply.tokens == spelled("[") and sum(early) + last == wasted + len("[1, 2, 650]")
    assert sum(early) == wasted or not is_slow


def test_a_mended_answer_takes_few_passes_more(monkeypatch):
    text, passes, start_pass = "```json\n" + json.dumps(list(range(15))), [], Passes._start_pass
    script(monkeypatch, {text: 160})
    monkeypatch.setattr(Passes, "_start_pass", lambda *step: (passes.append(step), start_pass(*step)))
    finish(Fleet(), Held(held_to(INTEGERS)))
    assert len(passes) < len(text) + 8


def test_a_front_hears_of_progress_while_tokens_are_held_or_taken_back(monkeypatch, taken_back):
    script(monkeypatch, {CALL: 160, CALL[1:]: 150, "Low.": 140})
    reply, heard = Held(NO_CALLS), []
    wasted = sum(taken.wasted for taken in taken_back)
    # A pick then waits for its mask, so the fleet's turns follow from its seed and not from a parser's speed.
    monkeypatch.setattr("shoal.model.text.sampler.Sampler.is_ready", lambda *_: True)
    settle = Passes._settle
    monkeypatch.setattr(Passes, "_settle", lambda *step: (settle(*step), step[1].say_progress()))
    monkeypatch.setattr(reply, "send", lambda message: (heard.append(message), Held.send(reply, message)))
    finish(Fleet(), reply)
    before = itertools.takewhile(lambda message: not isinstance(message, Token), heard)
    reached = [each.read_tokens - len(reply.prompt) for each in before if isinstance(each, Started)]
    assert reached[1:] == list(range(1, len(reached))) and reached[-1] == wasted > 0


def test_a_reply_that_is_cut_in_doubt_has_all_its_tokens(monkeypatch):
    script(monkeypatch, {CALL: 160})
    finish(Fleet(), Held(NO_CALLS, max_tokens=4))


def test_an_engine_that_cannot_hold_the_whole_reply_keeps_back_what_is_in_doubt(monkeypatch):
    script(monkeypatch, {"  <get_tide>": 160, "  Low.": 140})
    fleet, reply = Fleet(), Held(NO_CALLS, max_tokens=5)
    reply.may_go_on = True
    fleet.start(reply)
    fleet.run_until(lambda: reply.failure)
    assert reply.failure == "outgrown" and reply.tokens == spelled("  ")[: len(reply.tokens)]
    assert fleet.metric("chats") == fleet.metric("kv_promised_bytes") == 0


@pytest.mark.parametrize(
    ("schema", "wish", "kept"),
    [
        (DOSE, "650", "65"),
        (DOSE, "1,250", "1"),
        (DOSE, '"unknown"', ""),
        ({"type": "boolean"}, '"unknown"', ""),
        ({"type": "boolean"}, "null", ""),
        ({"type": "string"}, "null", ""),
        (TEXT, '"f(",")"', '"f("'),
        (DOSE, '"650"', ""),
        (DOSE, f'"{"5" * 70}"', ""),  # It is cut off.
        ({"const": [1, 2]}, "[1, 3]", "[1, "),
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
