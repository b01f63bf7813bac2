"""A coordinator that has no other's clock to check its own by."""

import contextlib
import time
from types import SimpleNamespace

import openai
import pytest

from shoal.front.accounts.keys import Account
from shoal.front.jobs import clock as clocks
from shoal.front.jobs import files, runner
from shoal.front.jobs.backups import reconcile
from shoal.front.jobs.clock import is_synchronised
from shoal.front.jobs.records import key_of
from shoal.front.jobs.storage import HEADS
from shoal.store.backup import back_up, copy_into
from tests.front.jobs.clients import job, jsonl, line, sdk, submit
from tests.front.jobs.test_passing_states import NINE_DAYS_S, set_clocks
from tests.front.jobs.test_shares import FILE
from tests.front.scripted import until
from tests.store.fakes import MemoryStore

AN_HOUR = {"extra_headers": {"X-Deadline-Seconds": "3600"}}


async def lone_clock(rig, monkeypatch):
    clock = rig.fronts[1]._jobs.clock
    await clock.is_sure.wait()
    monkeypatch.setattr(clock, "hear", lambda *_: None)
    clock._others.clear()
    return clock


def set_synchronised(monkeypatch, state):
    monkeypatch.setattr(clocks, "is_synchronised", lambda: state)


async def open_since(rig, uptime_s):
    """As the second front has the open jobs, if it has known of them since then."""
    names = [each.name for each in await rig.fronts[1]._jobs.storage.queue_entries()]
    await until(lambda: rig.fronts[1]._jobs.runner.roster.queue_entries.keys() >= set(names))
    return dict.fromkeys(names, uptime_s)


async def reboot(rig, monkeypatch, ahead_s, uptime_s, is_synchronised=False, began_s=0):
    """The second front is then alone. Its process began at an uptime of `began_s`."""
    clock = await lone_clock(rig, monkeypatch)
    clock._boot, clock._seen_s = "another", await open_since(rig, began_s)
    readings = SimpleNamespace(time=lambda: time.time() + ahead_s, monotonic=lambda: uptime_s)
    monkeypatch.setattr(clocks, "time", readings)
    set_synchronised(monkeypatch, is_synchronised)


@pytest.mark.parametrize(("state", "expected"), [(0, True), (1, True), (4, True), (5, False), (-1, False)])
def test_the_kernel_is_only_asked_and_a_failed_call_is_no_yes(monkeypatch, state, expected):
    def adjtimex(timex):
        assert not any(timex.raw)
        return state

    assert is_synchronised() in (True, False)
    monkeypatch.setattr(clocks, "_adjtimex", adjtimex)
    assert is_synchronised() == expected


@pytest.mark.parametrize(
    ("boots", "uptime_s"),
    [(("one", "another"), 60), (("", ""), 60), (("", ""), 500_060)],
    ids=["a reboot", "a reboot without a name", "a restart in a boot without a name"],
)
async def test_a_lone_coordinators_clock_ends_no_job_after_a_reboot(
    rig, here, there, monkeypatch, boots, uptime_s
):
    def set_uptime(at_s):
        monkeypatch.setattr(clocks, "time", SimpleNamespace(time=lambda: time.time(), monotonic=lambda: at_s))

    rig.script(automatic=False)
    before, after = rig.fronts[0]._jobs.clock, await lone_clock(rig, monkeypatch)
    (before._boot, after._boot), after._own = boots, before._own
    set_uptime(500_000)
    id = (await here.responses.create(**job())).id
    after._seen_s = await open_since(rig, uptime_s)
    set_uptime(uptime_s)
    set_clocks(rig, monkeypatch, 1.5 * 86_400)
    assert not (await there.responses.retrieve(id)).error
    with monkeypatch.context() as patch:
        set_clocks(rig, patch, NINE_DAYS_S)
        assert not (await there.responses.retrieve(id)).error
    set_uptime(uptime_s + 86_400)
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
async def test_files_expire_and_give_way_by_the_uptime_and_not_by_a_jump(rig, monkeypatch, has_key):
    monkeypatch.setattr(files, "MAX_STORED_BYTES", 3 * files.LEAST_BYTES)
    await lone_clock(rig, monkeypatch)
    key = await rig.fronts[1]._accounts.create(Account("ada")) if has_key else "unused"
    async with sdk(rig.urls[1], key) as client:
        file = await client.files.create(**FILE)
        set_clocks(rig, monkeypatch, 7.5 * 86_400)
        with pytest.raises(openai.APIStatusError, match="all their room"):
            await client.files.create(**FILE)
        assert await client.files.retrieve(file.id) == file
        longer_up = SimpleNamespace(time=time.time, monotonic=lambda: time.monotonic() + files.KEPT_S)
        monkeypatch.setattr(clocks, "time", longer_up)
        await client.files.create(**FILE)
        with pytest.raises(openai.NotFoundError):
            await client.files.retrieve(file.id)


@pytest.mark.parametrize(("deadline_s", "off_s"), [(100, 100), (3600, 7200)], ids=["short", "long"])
async def test_a_job_keeps_its_deadline_through_a_time_without_power(
    rig, here, there, monkeypatch, deadline_s, off_s
):
    rig.script(automatic=False)
    await until(lambda: rig.fronts[0]._jobs.clock.is_believed)
    id = (await here.responses.create(**job(), extra_headers={"X-Deadline-Seconds": str(deadline_s)})).id
    await reboot(rig, monkeypatch, off_s, 10)
    assert not (await there.responses.retrieve(id)).error
    set_synchronised(monkeypatch, True)
    assert (await there.responses.retrieve(id)).status == "failed"


async def test_a_lone_clock_that_boots_a_little_ahead_ends_no_job(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    id = (await here.responses.create(**job(), extra_headers={"X-Deadline-Seconds": "100"})).id
    await reboot(rig, monkeypatch, ahead_s=100, uptime_s=10)
    assert not (await there.responses.retrieve(id)).error


async def test_a_machine_that_has_long_been_up_ends_no_restored_job(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    id = (await here.responses.create(**job(), **AN_HOUR)).id
    await reboot(rig, monkeypatch, 7200, NINE_DAYS_S + 10, began_s=NINE_DAYS_S)
    assert not (await there.responses.retrieve(id)).error


async def test_a_job_that_came_while_the_clock_was_behind_outlasts_its_correction(rig, there, monkeypatch):
    rig.script(automatic=False)
    clock = await lone_clock(rig, monkeypatch)
    await rig.fronts[0]._jobs.runner.stop("it is not there")
    id = (await there.responses.create(**job(), **AN_HOUR)).id
    set_clocks(rig, monkeypatch, 7200)
    set_synchronised(monkeypatch, True)
    assert not (await there.responses.retrieve(id)).error
    clock._boot = "another"
    assert not (await there.responses.retrieve(id)).error


async def test_the_time_that_a_machine_slept_ends_a_job_that_nobody_asks_for(rig, there, monkeypatch):
    monkeypatch.setattr(runner, "RECOUNT_S", 0.05)
    rig.script(automatic=False)
    await lone_clock(rig, monkeypatch)
    set_synchronised(monkeypatch, True)
    own = rig.fronts[1]._jobs.runner
    await until(lambda: own.roster._is_fit)
    await rig.fronts[0]._jobs.runner.stop("it is not there")
    id, _ = (await there.responses.create(**job(), **AN_HOUR)).id, await rig.next_stream()
    set_clocks(rig, monkeypatch, 7200)
    await until(lambda: not own.roster.queue_entries)
    assert "deadline" in (await there.responses.retrieve(id)).error.message


async def test_another_coordinators_uptime_ends_no_job_though_they_share_a_boot(
    rig, here, there, monkeypatch
):
    rig.script(automatic=False)
    id = (await here.responses.create(**job())).id
    await lone_clock(rig, monkeypatch)
    longer_up = SimpleNamespace(time=time.time, monotonic=lambda: time.monotonic() + NINE_DAYS_S)
    monkeypatch.setattr(clocks, "time", longer_up)
    assert not (await there.responses.retrieve(id)).error


async def test_no_number_of_sweeps_makes_a_clocks_jump_count_against_a_job(rig, here, there, monkeypatch):
    async def sweep_until(minutes, jump_s):
        for minute in minutes:
            await reboot(rig, monkeypatch, 60 * minute + jump_s, 60 * (minute - 20 * bool(jump_s)))
            await rig.fronts[1]._jobs.storage.sweep(time.time() + NINE_DAYS_S)
        return (await there.responses.retrieve(id)).error

    rig.script(automatic=False)
    id = (await here.responses.create(**job(), **AN_HOUR)).id
    await sweep_until(range(21), 0)
    assert not await sweep_until(range(20, 80), 7200)
    assert await sweep_until(range(80, 82), 7200)


async def test_a_restore_on_a_fresh_machine_runs_no_overdue_job(rig, here, there, monkeypatch, tmp_path):
    rig.script(automatic=False)
    await until(lambda: rig.fronts[0]._jobs.clock.is_believed)
    id = (await here.responses.create(**job(), **AN_HOUR)).id
    await back_up(rig.store.real, tmp_path / "backup", "credit/", "credit/head", reconcile=reconcile)
    await copy_into(restored := MemoryStore(), tmp_path / "backup")
    for key, record in restored.records.items():
        await rig.store.put_if_absent(key, record.value)
    await reboot(rig, monkeypatch, 7200, 10, is_synchronised=True)
    assert (await there.responses.retrieve(id)).status == "failed"


async def test_nobody_sees_a_batch_open_after_its_deadline_and_a_short_reboot(rig, here, there, monkeypatch):
    rig.script(automatic=False)
    monkeypatch.setattr(rig.fronts[1]._jobs.runner, "review", lambda name: None)
    await until(lambda: rig.fronts[0]._jobs.clock.is_believed)
    batch = await submit(here, jsonl([line("a")]), extra_headers={"X-Deadline-Seconds": "100"})
    await reboot(rig, monkeypatch, 110, 80, is_synchronised=True)
    assert (await there.batches.retrieve(batch.id)).status == "expired"


async def test_in_a_boot_without_a_name_an_old_process_ends_no_new_job(rig, there, monkeypatch):
    rig.script(automatic=False)
    clock = await lone_clock(rig, monkeypatch)
    clock._boot = ""
    await rig.fronts[0]._jobs.runner.stop("it is not there")
    id = (await there.responses.create(**job())).id
    set_clocks(rig, monkeypatch, NINE_DAYS_S)
    assert not (await there.responses.retrieve(id)).error


@pytest.mark.parametrize(("shift_s", "left_s"), [(0, 3540), (3_000_000, 3600)])
def test_a_restart_in_a_time_namespace_ends_no_job(tmp_path, monkeypatch, shift_s, left_s):
    def started(shift_s, uptime_s):
        (tmp_path / "offsets").write_text(f"monotonic {shift_s:10} {0:9}\nboottime {shift_s:10} {0:9}\n")
        readings = SimpleNamespace(time=lambda: 1000.0, monotonic=lambda: uptime_s + shift_s)
        monkeypatch.setattr(clocks, "time", readings)
        return clocks.Clock("c0/front-0")

    (tmp_path / "boot_id").write_text("one boot")
    monkeypatch.setattr(
        clocks, "Path", lambda path: tmp_path / path.rpartition("/")[2].removeprefix("timens_")
    )
    set_synchronised(monkeypatch, False)
    accepted = SimpleNamespace(name="a", created_s=1000, ends_s=4600, due=started(0, 100).uptime_in(3600))
    assert started(shift_s, 160).left_s(accepted) == left_s
