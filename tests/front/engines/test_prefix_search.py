"""A turn goes to the engine with its longest prefix, whoever sent the last one, and whenever."""

import asyncio
import math
import random
import time
from unittest.mock import Mock

import pytest

from shoal.front.engines import prefix_search
from shoal.front.engines.choice import EngineLoad, Wish, choose, mirror_of
from shoal.model.toy import toy_words
from shoal.wire.chat_messages import FoundPrefixes, Load, Match
from tests.front.scripted import Rig, chat, until


def words(seed, count):
    return " ".join(random.Random(seed).choices(toy_words()[:200], k=count))


def turn(user, *more):
    said = [("system", words("system", 1100)), ("user", words(user, 170) + (" note" * 10) * (not more))]
    said += zip(["assistant", "user"], more, strict=False)
    return chat(messages=[{"role": role, "content": content} for role, content in said])


async def engine_of(rig, body, front=0):
    assert (await rig.ask(body, front=front))[0] == 200
    return (await rig.next_stream()).engine


async def test_a_turn_follows_its_cache_though_the_last_was_rewritten_and_all_have_the_system_prompt(
    rig: Rig,
):
    held = (await engine_of(rig, turn("someone"))).cached
    for engine in rig.engines:
        engine.cached = set(held)
    rig.script(automatic=False)
    responses = [await rig.post(turn(user) | {"stream": True}) for user in range(30)]
    first = [(await rig.next_stream()).engine for _ in responses]
    assert len({engine.name for engine in first}) == 3
    rig.script(automatic=True)
    for user, engine in enumerate(first):
        assert await engine_of(rig, turn(user, "yes", "why"), front=1) is engine


async def test_a_turn_goes_where_its_cache_is_now(rig: Rig):
    held = (await engine_of(rig, turn(1))).cached
    for other in rig.engines:
        for engine in rig.engines:
            engine.cached = set(held) if engine is other else set()
        rig.fronts[1]._search._expire(math.inf)
        assert await engine_of(rig, turn(1, "yes", "why"), front=1) is other


async def test_an_engine_that_does_not_answer_is_waited_for_once(rig: Rig, monkeypatch):
    home = await engine_of(rig, turn(1))
    mute = next(engine for engine in rig.engines if engine is not home)
    mute.ignores_searches = True
    await engine_of(rig, chat(words(2, 200)), front=1)
    monkeypatch.setattr(prefix_search, "PATIENCE_S", 3600)
    async with asyncio.timeout(30):
        assert await engine_of(rig, turn(1, "yes", "why"), front=1) is home
    mute.ignores_searches = False
    await engine_of(rig, chat(words(3, 200)), front=1)
    await until(lambda: not rig.fronts[1]._search._late)


async def test_an_engine_that_is_lost_is_not_waited_for(rig: Rig, monkeypatch):
    monkeypatch.setattr(prefix_search, "PATIENCE_S", 3600)
    rig.engines[0].ignores_searches = True
    asking = asyncio.create_task(engine_of(rig, turn(1)))
    await until(lambda: rig.fronts[0]._search._open)
    rig.engines[0].die()
    assert await asyncio.wait_for(asking, 30) is not rig.engines[0]


async def asked(search):
    """A search that has just sent its question."""
    finding = asyncio.create_task(search.find([bytes(16)]))
    for _ in range(2):
        await asyncio.sleep(0)
    return finding


async def test_a_front_that_stood_still_reads_the_answers_that_came_meanwhile(monkeypatch):
    monkeypatch.setattr(prefix_search, "PATIENCE_S", 0.1)
    engines = Mock(reached=[engine := Mock()])
    finding = await asked(prefix_search.PrefixSearch(engines))
    asyncio.get_running_loop().call_later(0.11, engines.on_found, engine, FoundPrefixes(0, {0: Match(1, 0)}))
    time.sleep(0.2)
    assert await finding == {engine.name: (1, 0)}


async def test_an_engine_that_has_woken_is_waited_for_again(monkeypatch):
    monkeypatch.setattr(prefix_search, "PATIENCE_S", 0.01)
    engines = Mock(reached=[engine := Mock()])
    search = prefix_search.PrefixSearch(engines)
    assert await (await asked(search)) == {}
    engines.on_found(engine, FoundPrefixes(0, {}))
    monkeypatch.setattr(prefix_search, "PATIENCE_S", 3600)
    finding = await asked(search)
    await asyncio.sleep(0.01)
    engines.on_found(engine, FoundPrefixes(1, {0: Match(1, 0)}))
    assert await finding == {engine.name: (1, 0)}


@pytest.mark.parametrize(
    ("pages", "most_error"), [(1, 0), (2, 0), (24, 0), (25, 0.1), (126, 0.25), (2560, 0.45)]
)
def test_few_tags_tell_about_how_much_an_engine_would_read(pages, most_error):
    asked = prefix_search.asked_pages(pages)
    assert len(asked) <= prefix_search.MOST_TAGS and asked[0] == 1
    for held in range(1, pages + 1):
        found = max(each for each in asked if each <= held)
        assert held - found <= most_error * (pages - held)


def engines_with(*chats):
    engines = [EngineLoad(f"e{at}", f"c{at}") for at in range(len(chats))]
    for engine, count in zip(engines, chats, strict=True):
        engine.report(Load(count, 1000, [], {"v": 1}, backlog_tokens=100 * count))
    return engines


@pytest.mark.parametrize(
    ("wish", "chosen"),
    [
        (Wish(4000, {"e1": 3968}), "e1"),
        (Wish(9000, {"e1": 1024}), "e1"),
        (Wish(4000, {"e1": 3968}, {"e1"}), "e0"),
        (Wish(4000, {"e1": 3968, "e2": 3904}), "e2"),
        (Wish(4000, {"e1": 3968, "e2": 3904}, is_later_turn=True), "e1"),
        (Wish(4000, {"e1": 3968, "e2": 3968}, is_later_turn=True), "e2"),
        (Wish(4000, {"e1": 3968}, {"e1"}, is_later_turn=True), "e0"),
        (Wish(300, {"e1": 256}, is_later_turn=True), "e0"),
    ],
)
def test_a_crowded_engine_gets_only_long_prefixes_that_are_not_popular(wish, chosen):
    assert choose(engines_with(10, 200, 10), wish).name == chosen


def test_the_mirror_is_the_engine_that_needs_the_least_copied():
    engines = engines_with(1, 1, 1, 1)
    assert mirror_of(engines[0], engines, Wish(4000, {"e0": 3968, "e1": 1024, "e2": 3968})) == "e2"
