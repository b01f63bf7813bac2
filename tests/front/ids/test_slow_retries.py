"""A request that is slow to prepare costs its retry neither a stored answer nor its version."""

import asyncio

from shoal.front.requests.grammars import Grammars
from tests.front.scripted import Rig, chat, until


def slow_down(monkeypatch) -> asyncio.Event:
    """No request is prepared until this is set."""
    may_go = asyncio.Event()
    monkeypatch.setattr(Grammars, "check", lambda *arguments: may_go.wait())
    return may_go


async def test_a_stored_answer_does_not_wait_for_the_prompt(rig: Rig, monkeypatch):
    first = await rig.ask(chat(), "id")
    slow_down(monkeypatch)
    assert await rig.ask(chat(), "id", front=1, X_Deadline_Seconds="30") == first


async def test_a_retry_keeps_its_version_while_it_is_prepared(rig: Rig, monkeypatch):
    old, new = rig.models
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        await rig.next_stream()
    rig.script(automatic=True)
    rig.serve(new, old)
    may_go = slow_down(monkeypatch)
    asked = asyncio.create_task(rig.ask(chat(), "id", front=1))
    await until(lambda: rig.roles[1].busy_versions() == [old.version])
    may_go.set()
    assert (await asked)[1]["system_fingerprint"] == old.version
    await until(lambda: rig.roles[1].busy_versions() == [])
