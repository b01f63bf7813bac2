"""Open bugs of background responses, batches and files."""

import contextlib
from functools import partial

import openai
import pytest

from shoal.front.accounts.keys import Account
from shoal.front.jobs import files
from shoal.front.jobs.records import key_of
from shoal.front.jobs.storage import HEADS
from shoal.front.requests import admission
from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.clients import ended, job, jsonl, line, once, sdk, submit
from tests.front.jobs.test_passing_states import NINE_DAYS_S, make_one_engine_large, set_clocks
from tests.front.jobs.test_shares import FILE
from tests.front.jobs.test_unreadable import damage_first
from tests.front.scripted import chat, until

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


async def lone_clock(rig, monkeypatch):
    clock = rig.fronts[1]._jobs.clock
    await clock.is_sure.wait()
    monkeypatch.setattr(clock, "hear", lambda *_: None)
    clock._others.clear()
    return clock


@is_open(reason="after a reboot, a clock that is ahead looks like time without power")
async def test_a_lone_coordinators_clock_ends_no_job_after_a_reboot(rig, monkeypatch):
    rig.script(automatic=False)
    async with sdk(rig.urls[0]) as before, sdk(rig.urls[1]) as after:
        id = (await before.responses.create(**job())).id
        (await lone_clock(rig, monkeypatch))._boot = "another"
        set_clocks(rig, monkeypatch, NINE_DAYS_S)
        assert not (await after.responses.retrieve(id)).error


@is_open(reason="files that seem expired give way to their account's next upload")
async def test_a_lone_coordinators_clock_deletes_no_file_of_a_full_account(rig, monkeypatch):
    monkeypatch.setattr(files, "MAX_STORED_BYTES", 3 * files.LEAST_BYTES)
    await lone_clock(rig, monkeypatch)
    async with sdk(rig.urls[1], await rig.fronts[1]._accounts.create(Account("ada"))) as ada:
        file = await ada.files.create(**FILE)
        set_clocks(rig, monkeypatch, NINE_DAYS_S - 1.5 * 86_400)
        with contextlib.suppress(openai.APIStatusError):
            await ada.files.create(**FILE)
    assert await rig.store.real.get(HEADS + key_of("file", "ada", file.id))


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
