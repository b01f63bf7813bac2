"""A sampler's options give one reply, whatever is drafted, rolled back or computed beside it."""

import pytest

from shoal.model.text.grammar import GrammarFailed
from shoal.model.text.options import Options
from shoal.model.text.sampler import Sampler
from shoal.wire.chat_messages import Token
from tests.engine.drafters import KnowingGuesser, Oracle
from tests.engine.fleet import Fleet
from tests.model.grammars import grammar_of
from tests.promises.toys import Reply

OPTIONS = {
    "penalties": Options(top_k=20, min_p=0.01, frequency_penalty=0.5, repetition_penalty=1.3),
    "scores": Options(logprobs=3, dictated=tuple(range(10, 50))),
    "grammar": Options(grammar=grammar_of({"type": "string", "pattern": "^[a-m ]{400}$"})),
}


class Recorded(Reply):
    def __init__(self, options):
        super().__init__(max_tokens=60)
        self.options, self.heard = options.pack(), []

    def send(self, message):
        super().send(message)
        self.heard += [message] * isinstance(message, Token)


def play(fleet, options):
    reply = fleet.start(Recorded(options))
    fleet.run_until(lambda: reply.done or reply.failure)
    return reply


@pytest.mark.parametrize("name", OPTIONS)
def test_drafts_and_lies_change_no_token_digest_or_score(name):
    plain, oracle = play(Fleet(), OPTIONS[name]), Oracle(0.8)
    oracle.open = lambda request: KnowingGuesser(oracle, plain.prompt + plain.tokens)
    fleet = Fleet(lies=0.15, lie=2**54, drafter=oracle)
    oracle.defer = fleet.deferred.append
    assert plain.done and play(fleet, OPTIONS[name]).heard == plain.heard
    assert fleet.metric("rollbacks_total") and fleet.metric("drafts_kept_total")


@pytest.mark.parametrize("error", [GrammarFailed, ValueError])
def test_a_sampler_that_fails_ends_its_chat_only_if_no_lie_caused_it(monkeypatch, error):
    def pick(sampler, logits, tokens, position, digest):
        picked = real_pick(sampler, logits, tokens, position, digest)
        if picked.digest not in right_digests:
            raise error
        return picked

    real_pick, right_digests = Sampler.pick, [token.digest for token in play(Fleet(), Options()).heard]
    monkeypatch.setattr(Sampler, "pick", pick)
    fleet = Fleet(lies=0.2, lie=2**40, drafter=Oracle(defer=lambda offer: fleet.deferred.append(offer)))
    play(fleet, Options()).assert_exact()
    assert fleet.metric("rollbacks_total")
    del right_digests[10:]
    failed = play(Fleet(), Options())
    assert (failed.failure, len(failed.tokens) <= 10) == ("grammar", True)


def test_drafts_that_come_after_the_sampler_has_failed_are_dropped(monkeypatch):
    def fail(*arguments):
        raise GrammarFailed

    offers = []
    fleet = Fleet(drafter=Oracle(defer=offers.append, seed=1))
    reply = fleet.start(Reply([5]))
    monkeypatch.setattr(Sampler, "pick", fail)
    fleet.judges = False
    fleet.run(1)
    offers.pop()()
    fleet.run(1)
    fleet.judges = True
    fleet.run_until(lambda: reply.failure)
    assert not fleet.metric("drafts_total")


def test_a_pass_waits_for_its_grammar_outside_any_batch(monkeypatch):
    def pick(sampler, *arguments):
        assert sampler not in unready
        return real_pick(sampler, *arguments)

    real_pick, fleet = Sampler.pick, Fleet()
    slow, other = fleet.start(Reply(seed=1)), fleet.start(Reply(seed=2))
    unready = [next(iter(fleet.engine._chats.by_key.values())).sampler]
    monkeypatch.setattr(Sampler, "is_ready", lambda sampler, *_: sampler not in unready)
    monkeypatch.setattr(Sampler, "pick", pick)
    fleet.finish(other)
    assert not (slow.tokens or slow.failure)
    unready.clear()
    fleet.finish(slow)
