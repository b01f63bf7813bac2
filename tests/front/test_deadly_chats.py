"""A chat that kills its engines is stopped, and one that only meets their loss is not."""

import asyncio

import pytest

from shoal.front import losses
from shoal.front.losses import Losses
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
    for turn in range(losses.SUSPECT_SETBACKS + 1):
        assert not deadly.is_proven
        deadly.on_progress(500)
        deadly.add()
        slow.on_progress(500 + turn)
        slow.add()
    assert deadly.is_proven and not slow.is_proven


async def test_new_tokens_are_new_ground_though_held_ones_had_reached_further(rig: Rig):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat(max_tokens=20)))
    for turn in range(losses.SUSPECT_SETBACKS + 2):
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
