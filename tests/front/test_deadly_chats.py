"""A chat that kills its engines is not carried to all the others."""

import asyncio

from tests.front.scripted import Rig, chat


async def test_a_chat_that_has_killed_two_engines_gets_an_error(rig: Rig):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat()))
    for _ in range(2):
        stream = await rig.next_stream()
        await asyncio.sleep(0.05)
        stream.engine.die()
    status, body = await asked
    assert (status, body["error"]["code"]) == (422, "engines_lost") and rig.started.empty()


async def test_so_does_one_that_kills_them_before_they_answer(rig: Rig):
    rig.script(dies_of_chats=True)
    status, body = await rig.ask(chat())
    assert (status, body["error"]["code"]) == (422, "engines_lost")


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
