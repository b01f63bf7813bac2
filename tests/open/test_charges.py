"""Open bugs: what an account is charged, and shown."""

import asyncio
from functools import partial

import pytest

from shoal.front.accounts.keys import Account
from shoal.front.jobs import batch_runs
from shoal.wire.chat_messages import Started
from tests.front import scripted
from tests.front.accounts.test_keys import bearer
from tests.front.conftest import *  # noqa: F403
from tests.front.ids.test_one_bill import used_tokens
from tests.front.ids.test_two_engines import run, two_attempts
from tests.front.jobs.clients import jsonl, line, once, sdk, submit
from tests.front.jobs.conftest import *  # noqa: F403
from tests.front.jobs.test_charges_and_clocks import set_a_lone_clock_back
from tests.front.scripted import until

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="journal/bugs/clocks-changed-charges.md")
async def test_a_batch_is_charged_after_a_lone_coordinators_clock_went_back_by_days(rig, monkeypatch):
    key = await rig.fronts[0]._accounts.create(Account("ada"))
    await set_a_lone_clock_back(rig, monkeypatch)
    async with sdk(rig.urls[0], key) as ada:
        await once(ada.batches.retrieve, (await submit(ada, jsonl([line("one")]))).id, "completed")
    assert await used_tokens(rig) > 1000


@is_open(reason="journal/bugs/a-retry-found-its-own-work-cached.md")
async def test_a_quick_retry_at_another_engine_shows_the_cached_tokens_that_were_free(rig):
    ada = await bearer(rig, "create", "ada")
    (first, stream), (retry, retrys_stream) = await two_attempts(rig, ada)
    async with rig.fronts[0]._usage._writing:
        await run(rig, 0, stream, 0, 1)
        first.cancel()
        await until(lambda: not rig.fronts[0]._replies.open)
        await run(rig, 1, retrys_stream, 99, 6)
        usage = (await retry)[1]["usage"]
    assert await used_tokens(rig) == usage["total_tokens"] - usage["prompt_tokens_details"]["cached_tokens"]


@is_open(reason="a line is paid for only with its result, and an engine keeps its prompt")
async def test_a_batchs_line_that_is_run_again_after_a_lost_front_pays_for_its_prompt(rig, monkeypatch):
    monkeypatch.setattr(batch_runs, "SAVE_S", 3600.0)  # The front is lost between two saves.
    content = jsonl([line("ended", seed=1), line("waiting", seed=2)])
    lost, successor = (front._jobs.runner for front in rig.fronts)
    monkeypatch.setattr(lost.roster, "is_mine", lambda entry: True)
    monkeypatch.setattr(successor.roster, "is_mine", lambda entry: lost._has_stopped)
    run_line, first_has_ended = batch_runs._Run._run_line, asyncio.Event()

    async def hold_the_second_line(run, index, entry):
        await until(lambda: index == 0 or lost._has_stopped)
        await run_line(run, index, entry)
        first_has_ended.set()

    def with_more_of_one_prompt_cached(stream, half):
        return Started(stream, next(more, 0) + half)

    key, more = await rig.fronts[0]._accounts.create(Account("ada")), iter([1])
    async with sdk(rig.urls[0], key) as here, sdk(rig.urls[1], key) as there:
        await once(here.batches.retrieve, (await submit(here, content)).id, "completed")
        price = await used_tokens(rig)
        monkeypatch.setattr(batch_runs._Run, "_run_line", hold_the_second_line)
        batch = await submit(here, content)
        await until(first_has_ended.is_set)
        monkeypatch.setattr(scripted, "Started", with_more_of_one_prompt_cached)
        await lost.stop("it was killed")
        await once(there.batches.retrieve, batch.id, "completed")
    assert await used_tokens(rig) == 2 * price
