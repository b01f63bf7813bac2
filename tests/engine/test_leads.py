"""The replies whose release buffers are about to run dry are favoured."""

from types import SimpleNamespace

import pytest

from shoal.engine.chat import DraftState, Timing
from shoal.engine.drafter import Guess
from shoal.engine.plan.drafting import Conditions, Drafting
from shoal.engine.rules import Rules
from tests.engine.test_cadence import cadence_after
from tests.engine.test_chains import drafted_fleet
from tests.promises.toys import Reply


@pytest.mark.parametrize("decode_s", [0.01, 1.0])
def test_a_lead_ranks_by_the_tokens_in_hand_at_any_pace(decode_s):
    def rank(held):
        token_buffer = SimpleNamespace(sampled_at=[7.0] * held, sampled=held, released=0, prompt_tokens=0)
        return cadence.rank_lead(SimpleNamespace(token_buffer=token_buffer, timing=Timing(7.0)), 7.0)

    cadence = cadence_after([decode_s] * 100, [0.5] * 100)
    for held in range(100):
        rank(held)
    cadence.review(0)
    assert [rank(held) for held in (0, 30, 500)] == pytest.approx([0, 0.3, 0.99], abs=0.01)


@pytest.mark.parametrize(("load", "drafts"), [(0.1, (6, 6)), (0.5, (4, 2)), (1.0, (3, 2))])
def test_on_a_loaded_fleet_only_a_short_lead_gets_unlikely_drafts(load, drafts):
    def drafts_at(rank):
        chat = SimpleNamespace(
            timing=Timing(0.0, lead_rank=rank),
            drafts=DraftState(),
            most_tokens=100,
            token_buffer=SimpleNamespace(sampled=1),
            version=SimpleNamespace(shape=SimpleNamespace(vocab=2)),
        )
        chat.drafts.allowance = 6
        return len(drafting.cut(chat, [Guess(1, 0.7)] * 6))

    drafting = Drafting(Rules(), None, range(100))
    drafting.review(Conditions(6.0, 1.0, 1.0, 0.0, 0.0, 0.0, load))
    assert (drafts_at(0.0), drafts_at(0.9)) == drafts


def test_where_bundles_are_dear_only_a_short_lead_has_one_for_each_draft():
    fleet, split, whole = drafted_fleet(chance=1.0), set(), set()
    fleet.health["busy"] = 0.515
    fleet.run(4)
    ahead = fleet.start(Reply([5], 900))
    fleet.run_until(lambda: len(ahead.tokens) > 300)
    new = fleet.start(Reply([6, 6], 900))
    while len(new.tokens) < 5:
        fleet.turn()
        for chat in fleet.engine._chats.interactive:
            for pass_ in chat.passes:
                if pass_.is_reply and pass_.start >= chat.token_buffer.sampled:
                    split.add(len(chat.request.prompt))
                if pass_.is_reply and pass_.end - pass_.start > 1:
                    whole.add(len(chat.request.prompt))
    assert split == {len(new.prompt)} and len(ahead.prompt) in whole
