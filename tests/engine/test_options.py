"""A sampler's options give one reply, whatever is drafted, rolled back or computed beside it."""

import pytest

from shoal.engine.version import Version
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.text.grammar import Follower, GrammarFailed
from shoal.text.options import Options
from shoal.text.sampler import Sampler
from shoal.wire.chat_messages import Token
from tests.engine.drafters import KnowingGuesser, Oracle
from tests.engine.fleet import Fleet
from tests.engine.test_memory import pages_bytes
from tests.model.grammars import grammar_of
from tests.promises.toys import TEMPERATURE, TOP_P, Reply, reference, toy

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
    assert failed.is_engines_fault == (error is not GrammarFailed)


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


def scoring(text, new_tokens=0, logprobs=2, account="ada"):
    reply = Recorded(Options(logprobs=logprobs, dictated=tuple(text[1:])))
    reply.prompt, reply.max_tokens, reply.account = text[:1], len(text) - 1 + new_tokens, account
    reply.seed = hash((*text, logprobs)) % 10**6  # Its key holds no options.
    return reply


def scored_by_the_reference(reply):
    sampler = Sampler(Version(toy()).vocabulary, 1, reply.seed, TEMPERATURE, TOP_P, reply.options)
    tokens, digest, heard = reply.prompt + reply.tokens, FIRST_DIGEST, []
    for position, logits in enumerate(reference(toy()).logits(tokens[:-1], 0), 1):
        heard.append(Token(1, *sampler.pick(logits, tokens, position, digest)))
        digest = heard[-1].digest
    return heard


@pytest.mark.parametrize("seed", range(6))
def test_scored_prompts_that_share_prefixes_get_the_references_scores_under_lies_and_short_memory(seed):
    fleet = Fleet(seed, lies=0.1 * (seed % 2), lie=2**54, kv_bytes=pages_bytes([8, 100][seed // 3]))
    rng, texts, replies = fleet.rng, [list(range(200))], []
    for _ in range(12):
        cut = rng.choice([1, 63, 64, 65, 128, rng.randrange(1, 200)])
        texts.append(rng.choice(texts)[:cut] + rng.choices(range(200), k=rng.choice([1, 2, 40])))
        replies.append(fleet.start(scoring(texts[-1], rng.choice([0, 1, 5]), rng.choice([0, 2]))))
        fleet.run(rng.choice([0, 0.1, 2]))
    fleet.run_until(lambda: all(reply.done for reply in replies))
    for reply in replies:
        assert reply.heard == scored_by_the_reference(reply)
    assert fleet.metric("chats") == fleet.metric("kv_promised_bytes") == 0


@pytest.mark.parametrize("together", [False, True])
def test_a_scored_prefix_is_computed_once_for_one_account(together):
    fleet, context, replies = Fleet(), list(range(130)), []
    for ending in range(4):
        replies.append(fleet.start(scoring([*context, ending, 7])))
        fleet.run_until(lambda: together or replies[-1].done)
    fleet.run_until(lambda: all(reply.done for reply in replies))
    assert (work := fleet.metric("work_tokens_total")) < 150
    stranger = fleet.start(scoring([*context, 0, 7], account="bob"))
    fleet.run_until(lambda: stranger.done)
    assert fleet.metric("work_tokens_total") == work + 131


def test_a_grammar_that_is_not_ready_holds_up_only_its_own_chat(monkeypatch):
    is_ready = Follower.is_ready
    monkeypatch.setattr(Follower, "is_ready", lambda *_: False)
    fleet = Fleet()
    held = fleet.start(Recorded(OPTIONS["grammar"]))
    fleet.finish(fleet.start(Reply([5], max_tokens=60)))
    assert not held.tokens and not held.failure
    monkeypatch.setattr(Follower, "is_ready", is_ready)
    fleet.run_until(lambda: held.done)


def test_a_scored_prompts_cached_tokens_are_told():
    fleet, options = Fleet(), Options(logprobs=0, dictated=tuple(range(10, 50)))
    first, second = play(fleet, options), Recorded(options)
    second.seed += 1
    fleet.start(second)
    fleet.run_until(lambda: second.done)
    assert (first.cached_tokens, second.cached_tokens) == (0, 41)


def test_scores_that_another_chat_makes_are_passed_on_as_they_come():
    fleet, text = Fleet(), list(range(200)) * 2
    fleet.rows_a_turn = 16
    first, second = (fleet.start(scoring([*text, ending, 7])) for ending in range(2))
    fleet.run_until(lambda: len(first.tokens) > 350)
    assert len(second.tokens) > 150
    fleet.run_until(lambda: second.done)
    assert second.heard == scored_by_the_reference(second)
