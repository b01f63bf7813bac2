"""A coordinator that has no other's clock to check its own by."""

import contextlib
import time
from types import SimpleNamespace

import openai
import pytest

from shoal.front.accounts.keys import Account
from shoal.front.jobs import clock as clocks
from shoal.front.jobs import files
from shoal.front.jobs.backups import reconcile
from shoal.front.jobs.records import key_of
from shoal.front.jobs.storage import GAPS, HEADS
from shoal.store.backup import back_up, copy_into
from tests.front.jobs.clients import job, jsonl, line, sdk, submit, sweep_after
from tests.front.jobs.test_passing_states import NINE_DAYS_S, set_clocks
from tests.front.jobs.test_shares import FILE
from tests.store.fakes import MemoryStore

AN_HOUR = {"extra_headers": {"X-Deadline-Seconds": "3600"}}


async def lone_clock(rig, monkeypatch):
    clock = rig.fronts[1]._jobs.clock
    await clock.is_sure.wait()
    monkeypatch.setattr(clock, "hear", lambda *_: None)
    clock._others.clear()
    return clock


@pytest.mark.parametrize(
    ("boots", "uptime_s", "due_s"),
    [(("one", "another"), 60, 86_400), (("", ""), 60, 86_400), (("", ""), 500_060, 586_400)],
    ids=["a reboot", "a reboot without a name", "a restart in a boot without a name"],
)
async def test_a_lone_coordinators_clock_ends_no_job_after_a_reboot(
    rig, here, there, monkeypatch, boots, uptime_s, due_s
):
    def set_uptime(at_s):
        monkeypatch.setattr(clocks, "time", SimpleNamespace(time=lambda: time.time(), monotonic=lambda: at_s))

    rig.script(automatic=False)
    before, after = rig.fronts[0]._jobs.clock, await lone_clock(rig, monkeypatch)
    (before._boot, after._boot), after._own = boots, before._own
    set_uptime(500_000)
    id = (await here.responses.create(**job())).id
    set_uptime(uptime_s)
    set_clocks(rig, monkeypatch, 1.5 * 86_400)
    assert not (await there.responses.retrieve(id)).error
    with monkeypatch.context() as patch:
        set_clocks(rig, patch, NINE_DAYS_S)
        assert not (await there.responses.retrieve(id)).error
    set_uptime(due_s)
    assert "deadline" in (await there.responses.retrieve(id)).error.message


async def test_a_lone_coordinators_clock_deletes_no_file_of_a_full_account(rig, monkeypatch):
    monkeypatch.setattr(files, "MAX_STORED_BYTES", 3 * files.LEAST_BYTES)
    await lone_clock(rig, monkeypatch)
    async with sdk(rig.urls[1], await rig.fronts[1]._accounts.create(Account("ada"))) as ada:
        file = await ada.files.create(**FILE)
        set_clocks(rig, monkeypatch, NINE_DAYS_S - 1.5 * 86_400)
        with contextlib.suppress(openai.APIStatusError):
            await ada.files.create(**FILE)
    assert await rig.store.real.get(HEADS + key_of("file", "ada", file.id))


@pytest.mark.parametrize("has_key", [True, False])
async def test_expired_files_give_way_once_the_sweeps_agree(rig, monkeypatch, has_key):
    monkeypatch.setattr(files, "MAX_STORED_BYTES", 3 * files.LEAST_BYTES)
    await lone_clock(rig, monkeypatch)
    key = await rig.fronts[1]._accounts.create(Account("ada")) if has_key else "unused"
    async with sdk(rig.urls[1], key) as client:
        file = await client.files.create(**FILE)
        set_clocks(rig, monkeypatch, 7.5 * 86_400)
        with pytest.raises(openai.APIStatusError, match="all their room") as refusal:
            await client.files.create(**FILE)
        assert (file.id in str(refusal.value)) == has_key
        await sweep_after(rig, 0)
        await client.files.create(**FILE)


async def test_a_job_keeps_its_deadline_through_a_short_reboot(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    id = (await here.responses.create(**job(), extra_headers={"X-Deadline-Seconds": "100"})).id
    (await lone_clock(rig, monkeypatch))._boot = "another"
    monkeypatch.setattr(clocks, "time", SimpleNamespace(time=lambda: time.time() + 100, monotonic=lambda: 10))
    assert (await there.responses.retrieve(id)).status == "failed"


async def test_another_coordinators_uptime_ends_no_job_though_they_share_a_boot(
    rig, here, there, monkeypatch
):
    rig.script(automatic=False)
    id = (await here.responses.create(**job())).id
    await lone_clock(rig, monkeypatch)
    longer_up = SimpleNamespace(time=time.time, monotonic=lambda: time.monotonic() + NINE_DAYS_S)
    monkeypatch.setattr(clocks, "time", longer_up)
    assert not (await there.responses.retrieve(id)).error


async def reboot(rig, monkeypatch, ahead_s, uptime_s):
    (await lone_clock(rig, monkeypatch))._boot = "another"
    readings = SimpleNamespace(time=lambda: time.time() + ahead_s, monotonic=lambda: uptime_s)
    monkeypatch.setattr(clocks, "time", readings)


async def test_no_number_of_sweeps_makes_a_clocks_jump_count_against_a_job(rig, here, there, monkeypatch):
    async def sweep_until(minutes, jump_s):
        for minute in minutes:
            await reboot(rig, monkeypatch, 60 * minute + jump_s, 60 * (minute - minutes[0]))
            await rig.fronts[1]._jobs.storage.sweep(time.time() + NINE_DAYS_S)
        return (await there.responses.retrieve(id)).error

    rig.script(automatic=False)
    id = (await here.responses.create(**job(), **AN_HOUR)).id
    await sweep_until(range(21), 0)
    assert not await sweep_until(range(20, 55), 7200)
    assert await sweep_until(range(55, 63), 7200)


async def test_a_restore_on_a_fresh_machine_runs_no_overdue_job(rig, here, there, monkeypatch, tmp_path):
    rig.script(automatic=False)
    id = (await here.responses.create(**job(), **AN_HOUR)).id
    await back_up(rig.store.real, tmp_path / "backup", "credit/", "credit/head", reconcile=reconcile)
    await copy_into(restored := MemoryStore(), tmp_path / "backup")
    await rig.store.delete(GAPS)
    for key, record in restored.records.items():
        await rig.store.put_if_absent(key, record.value)
    await reboot(rig, monkeypatch, 7200, 10)
    assert (await there.responses.retrieve(id)).status == "failed"


async def test_nobody_sees_a_batch_open_after_its_deadline_and_a_short_reboot(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    monkeypatch.setattr(rig.fronts[1]._jobs.runner, "review", lambda name: None)
    batch = await submit(here, jsonl([line("a")]), extra_headers={"X-Deadline-Seconds": "100"})
    await reboot(rig, monkeypatch, 110, 80)
    assert (await there.batches.retrieve(batch.id)).status == "expired"
