"""Nobody hears of a token that is taken back, and a reply is the reference's wherever it is taken over."""

import itertools
import re

import numpy as np
import pytest

from shoal.engine.plan.scheduler import Scheduler
from shoal.model.text.doubts import Doubts
from shoal.model.text.options import Options
from shoal.model.text.request import Resolved
from shoal.model.text.sampler import Sampler
from shoal.wire.chat_messages import Started, Token
from tests.engine.drafters import KnowingGuesser, Oracle
from tests.engine.fleet import Fleet
from tests.engine.test_memory import pages_bytes
from tests.model.grammars import grammar_of, script, spelled
from tests.model.test_doubts import CALL, CENTS, INTEGER, NO_CALLS, NUMBER, RATES, SHARE, STEPS
from tests.promises.toys import TEMPERATURE, TOP_P, Reply, reference, toy

ONE_SHARE = Options(grammar=grammar_of(SHARE))
ONE_INTEGER = Options(grammar=grammar_of(INTEGER))
ONE_STEP, ONE_RATE = Options(grammar=grammar_of(STEPS)), Options(grammar=grammar_of(RATES))
ONE_URI = Options(grammar=grammar_of({"format": "uri"}))
SHARES = Options(
    grammar=grammar_of({"type": "array", "items": SHARE, "minItems": 60}),
    logit_bias=tuple((token, 9.0) for token in sorted(spelled("012358.,]"))),
)


class Held(Reply):
    def __init__(self, options, **more):
        super().__init__(**{"max_tokens": 70} | more)
        self.options, self.digests, self.taken_back = options.pack(), [], 0
        resolved = Resolved(self.prompt, TEMPERATURE, TOP_P, self.max_tokens, [], self.seed, options)
        self.right = reference(toy()).generate(resolved)

    @property
    def done(self):
        return len(self.tokens) >= len(self.right.tokens)

    def send(self, message):
        super().send(message)
        if isinstance(message, Token):
            self.digests.append(self.digest)
            self.taken_back += message.taken_back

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
def test_drafts_and_lies_change_nothing_that_is_taken_back(taken_back, seed):
    reply, oracle = Held(SHARES, seed=seed), Oracle(0.8)
    oracle.open = lambda request: KnowingGuesser(oracle, reply.prompt + reply.right.tokens)
    fleet = Fleet(seed, lies=0.1, lie=2**54, drafter=oracle, most_unchecked_tokens=[2, 64][seed % 2])
    oracle.defer = fleet.deferred.append
    positions = [taken.position for taken in taken_back]
    finish(fleet, reply)
    assert positions and [taken.position for taken in taken_back] == positions * 2
    assert fleet.metric("rollbacks_total") and fleet.metric("drafts_kept_total")


@pytest.mark.parametrize("seed", range(12))
def test_a_reply_of_odd_numbers_is_valid_and_the_same_wherever_it_moves(monkeypatch, taken_back, seed):
    def steer(sampler, logits, tokens, reply):
        odd = np.full_like(logits, -100)
        odd[liked] = logits[liked] % 2 + np.isin(liked, spelled("0,"))
        return odd

    liked, item = np.array(spelled("0125/.,[")), [INTEGER, NUMBER, SHARE, CENTS][seed % 4]
    monkeypatch.setattr(Sampler, "_steer", steer)
    options = Options(grammar=grammar_of({"type": "array", "items": item, "minItems": 60}))
    first, oracle = Held(options, seed=seed, max_tokens=24), Oracle(0.8)
    oracle.open = lambda request: KnowingGuesser(oracle, first.prompt + first.right.tokens)
    fleet = Fleet(seed, lies=0.1, lie=2**54, drafter=oracle)
    oracle.defer = fleet.deferred.append
    finish(fleet, first)
    assert taken_back
    assert not re.search(r"/|(?<![\d.])(?<![eE][+-])(?<![eE])0\d", first.right.text.rstrip("0"))
    for count in range(1 + seed % 3, len(first.tokens), 3):
        moved = Held(options, seed=seed, max_tokens=24, prompt=first.prompt)
        moved.tokens, moved.digest = first.tokens[:count], first.digests[count - 1]
        finish(Fleet(), moved)


@pytest.mark.parametrize("seed", range(3))
def test_chats_that_take_turns_in_memory_take_back_the_same(seed):
    fleet = Fleet(seed, kv_bytes=pages_bytes(3), promised_tokens=4)
    finish(fleet, *(Held(SHARES, seed=10 * seed + each, prompt=[each] * 55) for each in range(3)))


@pytest.mark.parametrize("prompt_tokens", [1, 3, 64, 65])
@pytest.mark.parametrize(
    ("options", "wishes", "expected"),
    [
        (ONE_SHARE, {"3": 160, "100": 140, "0.3": 120}, "0.3"),
        (ONE_SHARE, {"100": 160, "0": 140}, "1"),
        (ONE_SHARE, {"8": 160, "6.6e-3": 140}, "6.6e-3"),
        (NO_CALLS, {"<tool_call>": 160, CALL: 140, "Low.": 120}, "Low."),
        (NO_CALLS, {"<get_tide>": 160, "Low.": 120}, "Low."),
        (NO_CALLS, {"<a><tool_call>": 160, "<a>Low.": 140, "Low.": 120}, "<a>Low."),
        (ONE_INTEGER, {"0045": 160, "45": 140}, "45"),
        (ONE_INTEGER, {"000": 160, "0": 140}, "0"),
        (ONE_INTEGER, {"2/5": 160, "2": 140, "0.4": 120}, "2"),
        (ONE_SHARE, {"1/2": 160, "0.5": 140}, "0.5"),
        (ONE_URI, {'"a.b"': 160, '"http:a"': 140}, '"http:a"'),
        (ONE_STEP, {"1/1000": 180, "1": 160, "0.001": 140, "0.00": 120}, "0.00"),
        (ONE_RATE, {"20": 180, "20.0": 160, "20.00": 140, "20.0e-2": 120}, "20.0e-2"),
        (ONE_STEP, {"25/2": 180, "25": 160, "0.5": 140, "12.5": 120}, "12.5"),
        (ONE_INTEGER, {"25/2": 180, "25": 160, "12.5": 140, "12": 120}, "25"),
    ],
    ids=range(15),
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
        moved.tokens, moved.digest = first.tokens[:count], first.digests[count - 1]
        finish(Fleet(), moved)


def test_a_front_hears_once_how_many_tokens_were_taken_back(monkeypatch):
    script(monkeypatch, {"[0.5, 80, 35]": 180, "[0.5, 0.8, 35]": 160, "[0.5, 0.8, 0.35]": 140})
    reply = Held(Options(grammar=grammar_of({"items": SHARE})))
    finish(Fleet(), reply)
    assert reply.taken_back == len(" 80") + len(" 35")


def test_a_front_hears_of_progress_while_tokens_are_held_or_taken_back(monkeypatch, taken_back):
    script(monkeypatch, {"888888": 160, "777777": 150, "0.5": 140})
    reply, heard = Held(ONE_SHARE), []
    wasted = sum(taken.wasted for taken in taken_back)
    settle = Scheduler._settle
    monkeypatch.setattr(Scheduler, "_settle", lambda *step: (settle(*step), step[1].say_progress()))
    monkeypatch.setattr(reply, "send", lambda message: (heard.append(message), Held.send(reply, message)))
    finish(Fleet(), reply)
    before = itertools.takewhile(lambda message: not isinstance(message, Token), heard)
    reached = [each.read_tokens - len(reply.prompt) for each in before if isinstance(each, Started)]
    assert reached[1:] == list(range(1, len(reached))) and reached[-1] > wasted > 0


def test_a_reply_that_is_cut_in_doubt_has_all_its_tokens(monkeypatch):
    script(monkeypatch, {"6.626e-34": 160})
    finish(Fleet(), Held(ONE_SHARE, max_tokens=4))


def test_an_engine_that_cannot_hold_the_whole_reply_keeps_back_what_is_in_doubt(monkeypatch):
    script(monkeypatch, {"  6.626": 160, "  0.6": 140})
    fleet, reply = Fleet(), Held(ONE_SHARE, max_tokens=5)
    reply.may_go_on = True
    fleet.start(reply)
    fleet.run_until(lambda: reply.failure)
    assert reply.failure == "outgrown" and reply.tokens == spelled("  ")[: len(reply.tokens)]
    assert fleet.metric("chats") == fleet.metric("kv_promised_bytes") == 0
