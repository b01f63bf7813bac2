"""A coordinator that has just started must not call an idle fleet full."""

from tests.front.scripted import Rig, chat


async def test_room_that_comes_while_the_store_names_the_version_is_used(rig: Rig):
    serving = rig.roles[0].serving

    async def hear_engines_meanwhile():
        rig.script(room=1)
        await rig.until_metric("room", 3)
        return await serving()

    rig.script(room=0)
    await rig.until_metric("room", 0)
    rig.roles[0].serving = hear_engines_meanwhile
    assert (await rig.ask(chat()))[0] == 200


async def test_engines_that_have_no_model_yet_are_not_called_full(rig: Rig):
    rig.script(room=0, load={"context": {}})
    await rig.until_metric("room", 0)
    status, reply = await rig.ask(chat())
    assert (status, reply["error"]["code"]) == (503, "unavailable")
