"""A reply that moves to an engine which lacks its KV goes on as soon as the fleet allows."""

import pytest

from shoal.text.options import Options
from tests.engine.fleet import Fleet
from tests.engine.test_admission import ask
from tests.engine.test_chains import passes
from tests.engine.test_options import OPTIONS, Recorded, play
from tests.promises.toys import Reply


@pytest.mark.parametrize("is_resumable", [True, False])
def test_a_reply_that_has_begun_goes_before_short_prompts_though_it_lacks_much_kv(is_resumable):
    lost, fleet = Fleet(), Fleet()
    moved = ask(lost, 900, max_tokens=20)
    lost.run_until(lambda: moved.tokens)
    had = len(moved.tokens)
    if not is_resumable:
        repeats, moved = moved.tokens, Reply(moved.prompt, 20)
        moved.repeats = repeats
    fleet.health["backlog_s"] = 0.17  # A load of 1.13.
    ask(fleet, 1, max_tokens=1000)
    fleet.run(3)
    fleet.start(moved)
    later = [ask(fleet, 450) for _ in range(4)]
    fleet.run_until(lambda: len(moved.tokens) > had)
    assert not all(reply.done for reply in later)


def test_what_must_be_made_again_takes_a_pass_for_each_chunk_and_is_not_paced():
    options, fleet = Options(logprobs=2), Fleet()
    first, again = play(Fleet(), options), Recorded(options)
    again.repeats = first.tokens[:58]
    fleet.finish(fleet.start(again))
    assert again.heard == first.heard
    assert passes(fleet) <= 4 and len(set(again.heard_at[:58])) <= 3


@pytest.mark.parametrize("name", OPTIONS)
@pytest.mark.parametrize(("had", "wrong_at"), [(1, None), (45, None), (45, 42), (60, 0), (70, None)])
def test_repeats_change_no_token_digest_or_score(name, had, wrong_at):
    first, again = play(Fleet(), OPTIONS[name]), Recorded(OPTIONS[name])
    again.repeats = [token ^ (at == wrong_at) for at, token in enumerate((2 * first.tokens)[:had])]
    fleet = Fleet(lies=0.15, lie=2**54)
    fleet.start(again)
    fleet.run_until(lambda: again.done)
    assert again.heard == first.heard
