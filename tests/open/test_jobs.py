"""Open bugs of background responses, batches and files."""

from functools import partial

import pytest

from shoal.front.accounts.keys import Account
from shoal.front.requests import admission
from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.clients import ended, job, jsonl, line, once, sdk, submit
from tests.front.jobs.test_passing_states import make_one_engine_large
from tests.front.jobs.test_unreadable import damage_first
from tests.front.scripted import chat, until

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="a line keeps its place among those that run, between its attempts", raises=TimeoutError)
async def test_a_line_that_waits_for_an_absent_engine_lets_a_short_one_pass(rig):
    rig.unmap(await make_one_engine_large(rig))
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada", chats=1))) as ada:
        batch = await submit(ada, jsonl([line("long", max_tokens=200), line("short")]))
        await once(ada.batches.retrieve, batch.id, lambda found: found.request_counts.completed, 8)


@is_open(reason="this release can't finish that reply, and another would be the id's second")
async def test_a_job_that_an_earlier_release_began_is_answered(rig, monkeypatch):
    tools = [{"type": "function", "name": "f", "parameters": {"type": "object", "properties": {}}}]
    rig.script(automatic=False)
    async with sdk(rig.urls[0]) as old, sdk(rig.urls[1]) as new:
        await until(lambda: rig.fronts[0]._jobs.runner.roster._is_fit)
        with monkeypatch.context() as patch:
            patch.setattr(admission, "REVISION", 5)
            patch.setattr(admission, "lowest_revision", lambda *_: 5)
            id = (await old.responses.create(**job(tools=tools))).id
            await once(new.responses.retrieve, id, "in_progress")
        rig.script(automatic=True)
        await rig.fronts[0]._jobs.runner.stop("it is upgraded")
        assert not (await ended(new, id)).error


@is_open(reason="a damaged binding is taken for an outage of the store")
async def test_a_job_whose_binding_is_damaged_leaves_its_chat_free(rig):
    rig.script(automatic=False)
    key, heir = await rig.fronts[0]._accounts.create(Account("ada", chats=1)), rig.fronts[1]._jobs.runner
    await until(lambda: any(peer.is_fit for peer in heir.roster._peers.values()))
    async with sdk(rig.urls[0], key) as ada:
        await once(ada.responses.retrieve, (await ada.responses.create(**job())).id, "in_progress")
    damage_first(rig, "request/")
    rig.script(automatic=True)
    await rig.fronts[0]._jobs.runner.stop("it is lost")
    await until(lambda: any(heir.progress(name).refusal for name in heir.tasks))
    assert (await rig.ask(chat(), front=1, Authorization=f"Bearer {key}"))[0] == 200
