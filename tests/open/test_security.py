"""Open bugs: what one account or address can still do to the others, and what a revoked key still gets."""

import asyncio
from functools import partial

import pytest

from shoal.front.accounts import keys
from shoal.front.accounts.keys import Account
from shoal.front.jobs import files, runner
from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.clients import job, jsonl, line, sdk

is_open = partial(pytest.mark.xfail, strict=True, raises=(AssertionError, pytest.fail.Exception))


@is_open(reason="a job in an engine's line is not looked at again")
async def test_a_revoked_keys_job_leaves_an_engines_line(rig, monkeypatch):
    accounts = rig.fronts[0]._accounts
    for front in rig.fronts:
        monkeypatch.setattr(front._accounts, "_by_key", keys.Cache(0))
    rig.script(automatic=False, busy_for_s=1.0)
    async with sdk(rig.urls[0], await accounts.create(Account("eve"))) as eve:
        await eve.responses.create(**job())
    queued = await rig.next_stream()
    await accounts.revoke("eve")
    await asyncio.sleep(3)
    assert queued.stopped


@is_open(reason="each front counts an account's files by itself")
async def test_an_accounts_room_holds_across_fronts(rig, monkeypatch):
    monkeypatch.setattr(files, "MAX_STORED_BYTES", 10 * files.LEAST_BYTES)
    async with sdk(rig.urls[0]) as here, sdk(rig.urls[1]) as there:
        file = "a", jsonl([line("a")])
        uploads = [each.files.create(file=file, purpose="batch") for each in [here, there] * 5]
        outcomes = await asyncio.gather(*uploads, return_exceptions=True)
    assert sum(not isinstance(each, Exception) for each in outcomes) <= 5


@is_open(reason="a batch counts only once the store has it")
async def test_batches_that_come_at_once_keep_to_their_accounts_share(rig, monkeypatch):
    monkeypatch.setitem(runner.MAX_JOBS, "batch", 4)
    rig.script(automatic=False)
    async with sdk(rig.urls[0]) as eve:
        file = await eve.files.create(file=("a", jsonl([line("a")])), purpose="batch")
        order = {"input_file_id": file.id, "endpoint": "/v1/chat/completions", "completion_window": "24h"}
        batches = [eve.batches.create(**order) for _ in range(20)]
        outcomes = await asyncio.gather(*batches, return_exceptions=True)
    assert sum(not isinstance(each, Exception) for each in outcomes) <= 2
