"""A prompt's own earlier work is no cache hit, wherever that work is found."""

from shoal.engine.kv import first_starts
from tests.engine.fleet import Fleet, Pair
from tests.promises.toys import Reply

SYSTEM = list(range(40))
PROMPT = [*SYSTEM, *range(100, 160)]


def cached_for(fleet, prompt_id, seed, prompt=PROMPT):
    """Another seed is another key, as each run of a batch's line has."""
    reply = Reply(prompt, 2, seed)
    reply.prompt_id = prompt_id
    return fleet.finish(fleet.start(reply)).cached_tokens


def test_a_line_that_is_run_again_finds_only_what_others_had_cached():
    fleet = Fleet()
    assert cached_for(fleet, b"before", 1, [*SYSTEM, 7]) == 0
    assert [cached_for(fleet, b"line", seed) for seed in (2, 3)] == [len(SYSTEM)] * 2
    assert cached_for(fleet, b"after", 4) == len(PROMPT) - 1


def test_a_retry_is_not_told_of_its_own_work_that_only_another_chat_has_kept():
    fleet = Fleet()
    cached_for(fleet, b"first", 1)
    pages = fleet.engine._chats.pages
    (sequence,) = pages.by_key.values()
    assert cached_for(fleet, b"other", 2) == len(PROMPT) - 1
    pages.forget(sequence)
    assert cached_for(fleet, b"first", 1) == 0


def test_a_retry_at_the_mirror_is_not_told_of_the_copy():
    pair = Pair()
    pair.run_to(pair.start(Reply(PROMPT, 30)), 2)
    assert pair.successor.finish(pair.successor.start(Reply(PROMPT, 30))).cached_tokens == 0
    assert pair.successor.metric("work_tokens_total") < len(PROMPT)


def test_only_the_latest_starts_are_kept(monkeypatch):
    monkeypatch.setattr(first_starts, "MOST_KEPT", 2)
    fleet = Fleet()
    found = [cached_for(fleet, bytes([name]), seed) for seed, name in enumerate(b"abaca")]
    assert [bool(cached) for cached in found] == [False, True, False, True, True]
