"""A chat that kills its engines is stopped, and one that only meets their loss is not."""

import asyncio
from typing import Any

import pytest

from shoal.front.engines import losses
from shoal.front.engines.losses import Losses
from shoal.wire.chat_messages import Started, Waiting
from tests.front.scripted import Rig, Stream, chat, until


@pytest.fixture(autouse=True)
def short_wait(monkeypatch):
    monkeypatch.setattr(losses, "SIT_OUT_S", (1.0, 1.0))


async def restart(stream: Stream) -> None:
    """Once what it has sent has left."""
    stream.link.flush()
    await asyncio.sleep(0.05)
    stream.engine.restart()


async def test_a_chat_that_kills_an_engine_again_after_sitting_out_gets_an_error(rig: Rig):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat()))
    for _ in range(3):
        await restart(await rig.next_stream())
    status, body = await asked
    assert (status, body["error"]["code"]) == (422, "engines_lost") and rig.started.empty()


async def test_so_does_one_that_kills_them_before_they_answer(rig: Rig):
    rig.script(restarts_of_chats=True)
    status, body = await rig.ask(chat())
    assert (status, body["error"]["code"]) == (422, "engines_lost")


async def test_a_chat_is_not_blamed_for_engines_that_were_only_silent(rig: Rig):
    rig.script(automatic=False, load={"life": 7})
    for engine in rig.engines:
        engine.report()
    asked = asyncio.create_task(rig.ask(chat()))
    for _ in range(3):
        await restart(await rig.next_stream())
    (await rig.next_stream()).send()
    assert (await asked)[0] == 200


async def test_a_chat_that_meets_two_losses_in_a_row_sits_out_and_finishes(rig: Rig):
    rig.script(automatic=False)
    asked, clock = asyncio.create_task(rig.ask(chat())), asyncio.get_running_loop().time
    for _ in range(2):
        await restart(await rig.next_stream())
    lost_s = clock()
    (await rig.next_stream()).send()
    assert clock() - lost_s > 0.9 and (await asked)[0] == 200


@pytest.mark.parametrize("scored", [False, True])
async def test_reading_a_prompt_or_scoring_a_reply_again_is_progress(rig: Rig, scored):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat(logprobs=scored)))
    for left in (4, 3, 2, 1):
        stream = await rig.next_stream()
        if scored:
            stream.send(left)
        else:
            stream.link.send(Started(stream.start.stream, 0, read_tokens=left))
        await restart(stream)
    (await rig.next_stream()).send()
    assert (await asked)[0] == 200


def test_a_chat_that_always_kills_at_one_place_is_stopped_though_it_reads_up_to_there():
    deadly, slow = Losses(), Losses()
    for turn in range(losses.SUSPECT_FAILURES + 1):
        assert not deadly.is_proven
        deadly.on_progress(500)
        deadly.add()
        slow.on_progress(500 + turn)
        slow.add()
    assert deadly.is_proven and not slow.is_proven


async def lose_engines(rig: Rig, places: list[int], scored: bool) -> tuple[int, dict[str, Any]]:
    """Each has got so many tokens into the reply, which are held or have to be scored again."""
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat(max_tokens=600, logprobs=scored)))
    for place in places:
        stream = await rig.next_stream()
        if scored:
            stream.send(place)
        for held in range(0 if scored else place):
            stream.link.send(Started(stream.start.stream, 0, read_tokens=len(stream.start.prompt) + held + 1))
        await restart(stream)
        await until(lambda: asked.done() or not rig.started.empty())
    if not asked.done():
        (await rig.next_stream()).send()
    return await asked


@pytest.mark.parametrize(("scored", "scale"), [(False, 1), (True, 20)])
@pytest.mark.parametrize(
    ("places", "status"),
    [
        ([25, 6, 20, 11, 24, 3, 15], 200),
        ([20, 20, 19, 20, 20, 8], 200),
        ([20, 20, 19, 20, 19, 20], 422),
        ([25, 10, 9, 10, 10, 9, 10], 422),
        ([25, *[5, 15] * 5, 5], 503),
    ],
)
async def test_only_losses_at_one_place_are_proof_and_others_end_an_attempt_at_last(
    rig: Rig, monkeypatch, places, status, scored, scale
):
    monkeypatch.setattr(losses, "AHEAD_S", 600.0)  # However slowly this front takes the tokens.
    assert (await lose_engines(rig, [place * scale for place in places], scored))[0] == status


def test_the_places_of_a_slow_scored_reply_are_told_apart_within_a_few_tokens():
    healthy = Losses()
    healthy.on_token(30)
    for turn, place in enumerate([30, 8, 20, 12, 25, 4, 16]):
        for position in range(1, place + 1):
            healthy.on_repeat(position, 100.0 * turn + position)
        healthy.add()
        assert not healthy.is_proven


async def test_new_tokens_are_new_ground_though_held_ones_had_reached_further(rig: Rig):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat(max_tokens=20)))
    for turn in range(losses.SUSPECT_FAILURES + 2):
        stream = await rig.next_stream()
        if not turn:
            stream.link.send(Started(stream.start.stream, 0, read_tokens=len(stream.start.prompt) + 100))
        stream.send(1)
        await restart(stream)
        await until(lambda: asked.done() or not rig.started.empty())
        assert not asked.done()
    (await rig.next_stream()).send()
    assert (await asked)[0] == 200


async def test_a_past_wait_for_a_slice_does_not_excuse_later_losses(rig: Rig):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat(), X_Deadline_Seconds="30"))
    stream = await rig.next_stream()
    stream.link.send(Waiting(stream.start.stream, "a slice"))
    await restart(stream)
    for _ in range(3):
        await restart(await rig.next_stream())
    assert (await asked)[0] == 422


async def test_a_chat_that_moves_on_between_losses_finishes(rig: Rig):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat()))
    for _ in range(2):
        stream = await rig.next_stream()
        stream.send(1)
        await asyncio.sleep(0.05)
        stream.engine.die()
    (await rig.next_stream()).send()
    assert (await asked)[0] == 200


async def test_engines_that_are_lost_together_count_as_one_loss(rig: Rig):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat()))
    stream = await rig.next_stream()
    (mirror,) = (engine for engine in rig.engines if engine.name == stream.start.mirror)
    mirror.dies_of_chats = True
    stream.engine.die()
    (await rig.next_stream()).send()
    assert (await asked)[0] == 200


async def test_an_engine_that_leaves_the_map_is_no_loss(rig: Rig):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat()))
    stream = await rig.next_stream()
    await asyncio.sleep(0.05)
    stream.engine.die()
    stream = await rig.next_stream()
    await asyncio.sleep(0.05)
    rig.unmap(stream.engine)
    (await rig.next_stream()).send()
    assert (await asked)[0] == 200


async def test_the_next_engine_is_told_what_a_scored_replys_reader_has(rig: Rig):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat(logprobs=True)))
    (stream := await rig.next_stream()).send(3)
    await restart(stream)
    (stream := await rig.next_stream()).send()
    assert (len(stream.start.repeats), stream.start.reply, (await asked)[0]) == (3, [], 200)
