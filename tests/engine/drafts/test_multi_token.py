"""A model's own module drafts through the fleet. No reply changes for it, and none waits for it."""

import pytest

from shoal.engine.drafts.confidence import Confidence
from shoal.engine.drafts.lookup import LookupDrafter
from shoal.engine.plan.drafting import Drafting
from shoal.model.toy import make_toy
from shoal.model.trunk.forward import Trunk
from shoal.model.trunk.multi_token import DraftStep
from shoal.model.trunk.sampling import sample
from shoal.reference import run_experts
from shoal.text.options import Options
from shoal.text.tokenizer import Text
from tests.engine.fleet import Fleet, Pair
from tests.promises.toys import HIDDEN, TEMPERATURE, TOP_K, TOP_P, Reply, weights

LAYERS = 12


@pytest.fixture(scope="module", params=["plain", "deepseek_v3", "glm_moe_dsa"])
def model(request, tmp_path_factory):
    shape = {"layers": LAYERS, "experts": 8, "hidden": HIDDEN, "intermediate": 16, "context": 256}
    return make_toy(tmp_path_factory.mktemp("toy"), **shape, architecture=request.param, multi_token=True)


@pytest.fixture
def offers(monkeypatch):
    """Each chain that is offered, with the tokens before it. The engine believes all, however poor."""
    seen, cut = [], Drafting.cut

    def noting_cut(self, chat, guesses):
        seen.append((list(chat.token_buffer.tokens), [guess.token for guess in guesses]))
        return cut(self, chat, guesses)

    monkeypatch.setattr(Drafting, "cut", noting_cut)
    monkeypatch.setattr(Confidence, "learn", lambda *_: None)
    monkeypatch.setattr(Drafting, "_trust", lambda self, chat: 1.0)
    monkeypatch.setattr(
        Drafting, "review", lambda self, seen: setattr(self, "split_share", 1 - self.split_share)
    )
    return seen


def fleet_of(model, seed=0, **options):
    return Fleet(seed, drafter=LookupDrafter(), models=[model], **options)


def experts(model, layer, rows):
    slices = tuple(weights(model)[info.hash] for info in model.manifest.slices[layer])
    return run_experts(slices, model.manifest.floors[layer], rows, TOP_K)


def in_one_go(model, tokens, guesses=0, seed=1):
    """Without an engine: the KV of all but the last token, and the guesses after it."""
    trunk, end, expert_output = Trunk(model), len(tokens) - 1, None
    cache, hidden, module = trunk.new_cache(end + guesses), trunk.embed(tokens[:-1]), trunk.multi_token
    for layer in range(LAYERS):
        expert_output = experts(model, layer, *trunk.advance([(cache, hidden, 0, layer, expert_output)]))
    ((hidden, rows),) = module.follow_model([DraftStep(cache, 0, hidden, expert_output, tokens[1:])])
    chain = []
    for at in range(end, end + guesses):
        hidden, expert_output = hidden[-1:], experts(model, LAYERS, rows)[-4 * HIDDEN :]
        chain.append(sample(module.logits([(hidden, expert_output)])[0], seed, at + 1, TEMPERATURE, TOP_P))
        ((hidden, rows),) = module.follow_itself([DraftStep(cache, at, hidden, expert_output, chain[-1:])])
    return cache, chain


def wrong_positions(fleet, reply):
    """Those whose KV at the engine, the module's included, is not what one pass would give."""
    tokens = reply.prompt + reply.tokens
    fleet.run_until(lambda: not fleet.metric("chats"))
    (held,) = (
        each for each in fleet.engine._chats.pages.by_key.values() if each.token_buffer.tokens == tokens
    )
    right, _ = in_one_go(reply.model, tokens)
    return [at for at in range(len(tokens) - 1) if held.cache.export(at, at + 1) != right.export(at, at + 1)]


def test_its_chains_are_the_modules_own_and_some_are_kept(model, offers):
    fleet = fleet_of(model)
    fleet.finish(fleet.start(Reply(range(100), 156, model=model)))
    assert max(len(chain) for _, chain in offers) == 3 and fleet.metric("drafts_kept_total")
    for tokens, chain in offers[::4]:
        assert chain == in_one_go(model, tokens, len(chain))[1]


def test_each_chain_is_held_against_the_tokens_that_it_guessed_at(model, offers, monkeypatch):
    learnt = []
    monkeypatch.setattr(Confidence, "learn", lambda _, guesses, __, tokens: learnt.append((guesses, tokens)))
    fleet = fleet_of(model)
    reply = fleet.finish(fleet.start(Reply(range(100), 100, model=model)))
    judged = [([guess.token for guess in guesses], tokens[0]) for guesses, tokens in learnt if guesses]
    offered = [(chain, (reply.prompt + reply.tokens)[len(tokens)]) for tokens, chain in offers[:-2]]
    assert len(offered) > 30 and all(each in judged for each in offered)


def test_a_poor_module_soon_claims_less(model, monkeypatch):
    chains, cut = [], Drafting.cut
    monkeypatch.setattr(Drafting, "_trust", lambda self, chat: 1.0)
    monkeypatch.setattr(Drafting, "cut", lambda *given: chains.append(given[2]) or cut(*given))
    fleet = fleet_of(model)
    fleet.finish(fleet.start(Reply(range(20), 200, model=model)))
    assert chains[0][0].chance == 0.85 and max(chain[0].chance for chain in chains[-5:]) < 0.8


@pytest.mark.parametrize("seed", range(4))
def test_lies_and_rejected_drafts_leave_no_trace_in_a_reply_or_in_its_cache(model, offers, seed):
    fleet = fleet_of(model, seed, lies=0.03, lie=2**seed * 1000)
    replies = [Reply(range(at, 41 * at), 30, at, model=model) for at in (1, 2, 3)]
    replies[1].is_batch = True
    fleet.finish(*map(fleet.start, replies))
    assert fleet.metric("rollbacks_total") and fleet.metric("drafts_total") > 30
    assert [wrong_positions(fleet, reply) for reply in replies] == [[]] * 3


def test_a_prefix_hit_can_spoil_only_the_position_where_two_chats_part(model, offers):
    fleet = fleet_of(model)
    first = fleet.finish(fleet.start(Reply(range(100), model=model)))
    turn = fleet.finish(fleet.start(Reply([*first.prompt, *first.tokens, 1, 2], model=model)))
    assert (turn.cached_tokens, wrong_positions(fleet, turn)) == (105, [])
    branch = fleet.finish(fleet.start(Reply([*range(80), 1, 2], model=model)))
    assert (branch.cached_tokens, wrong_positions(fleet, branch)) == (80, [79])


def test_no_trace_of_another_accounts_text_comes_with_a_named_prompt(model):
    named = "the sea " * 40 + "the"
    fleet = fleet_of(model, shared_prompts=[named])
    for account in "deep", "blue":
        prompt = Text(model).encode_chat([{"role": "system", "content": f"{named} {account}"}])
        reply = fleet.finish(fleet.start(Reply(prompt, account=account, model=model)))
    assert reply.cached_tokens >= 80 and not wrong_positions(fleet, reply)


def test_a_mirror_gets_its_cache_and_drafts_on(model, offers):
    pair = Pair(fleet_of(model), fleet_of(model))
    reply = pair.start(Reply(range(70), 60, model=model))
    pair.run_to(reply, 20)
    assert pair.take_over(reply) < 8
    assert pair.successor.metric("drafts_total") > 20 and not wrong_positions(pair.successor, reply)


def test_a_chat_may_move_from_a_trunk_that_does_not_run_it(model, offers):
    pair = Pair(fleet_of(model), fleet_of(model))
    pair.fleet.engine._chats.versions[model.version].trunk.multi_token = None
    reply = pair.start(Reply(range(70), 60, model=model))
    pair.run_to(reply, 20)
    assert pair.take_over(reply) < 8 and pair.successor.metric("drafts_total") > 20


def test_a_scored_prompt_goes_through_it(model, offers):
    fleet, reply = fleet_of(model), Reply([5], 80, model=model)
    reply.options = Options(dictated=list(range(70)), logprobs=0).pack()
    fleet.start(reply)
    fleet.run_until(lambda: reply.done)
    assert reply.tokens[:70] == list(range(70)) and not wrong_positions(fleet, reply)


@pytest.mark.parametrize("fault", ["unheld", "silent"])
def test_no_chat_waits_for_its_slices(model, offers, fault):
    fleet = fleet_of(model)
    getattr(fleet, fault).add(LAYERS)
    fleet.tick()
    reply = fleet.start(Reply(range(20), 30, model=model))
    while not reply.done:
        fleet.turn()
        load = fleet.engine.load()
        assert fleet.now < 30 and not (reply.waiting_for or load.stalled or load.lacking_layers)
    reply.assert_exact()
    assert any(rows.cell == LAYERS for rows in fleet.asked) == (fault == "silent")
    assert not fleet.engine._bundles._bundles
    getattr(fleet, fault).clear()
    before = fleet.metric("drafts_total")
    fleet.finish(fleet.start(Reply(range(30), 20, model=model)))
    assert fleet.metric("drafts_total") > before + 20
