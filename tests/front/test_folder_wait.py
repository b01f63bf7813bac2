"""What only a folder that is away knows to be ended costs nothing but time."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from shoal.cluster.endings import awaited, effects
from shoal.cluster.state import STATE_KEY
from shoal.front.jobs import batch_runs
from shoal.ledger import attestations, balances
from shoal.ledger.writer import CreditWriter
from shoal.steward.planner import FIRST_STATE
from shoal.store import guard, identity
from shoal.store.base import upsert
from shoal.worker.attestation import move_id
from shoal.worker.identity import Identity, load_identity
from tests.front.accounts.test_attestations import old_identity
from tests.front.accounts.test_volunteer_keys import ask, keys
from tests.front.jobs.clients import ended, job, jsonl, line, once, sdk, submit
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import earn, until


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


async def go_back(rig, records=()):
    """To a store that no folder has met."""
    await upsert(rig.store, STATE_KEY, lambda _: msgspec.msgpack.encode(replace(FIRST_STATE, members=["a"])))
    await upsert(rig.store, identity.KEY, lambda _: identity.encode(identity.successor("restored")))
    for key, record in records:
        await upsert(rig.store, key, lambda _, record=record: record.value)


async def meet_folders(rig):
    for role in rig.roles:
        await effects.repeat(role.settings.dir, rig.store.real)
    await awaited.give_up(rig.store)


def note_tries(rig):
    """The jobs that a front has run as far as it could."""
    tried = set()

    def noting(work):
        async def run(entry, progress):
            try:
                return await work(entry, progress)
            finally:
                if not asyncio.current_task().cancelling():
                    tried.add(entry.name)

        return run

    for runner in (front._jobs.runner for front in rig.fronts):
        runner.works |= {kind: noting(work) for kind, work in runner.works.items()}
    return tried


async def test_a_cancelled_job_neither_runs_nor_is_charged_and_the_others_go_on_later(rig, charges):  # noqa: F811
    rig.script(refuses=True)
    async with sdk(rig.urls[0]) as here:
        responses = [(await here.responses.create(**job(text))).id for text in ("cancelled", "good")]
        batches = [(await submit(here, jsonl([line("a", text)]))).id for text in ("cancelled", "good")]
        backup = await rig.store.real.scan("jobs/")
        await here.responses.cancel(responses[0])
        await here.batches.cancel(batches[0])
        await once(here.batches.retrieve, batches[0], "cancelled")
        tried = note_tries(rig)
        await go_back(rig, backup)
        for runner in (front._jobs.runner for front in rig.fronts):
            runner.roster.doubt()
            for name in list(runner.tasks):
                runner.restart(name)
        rig.script(refuses=False)
        await until(lambda: len(tried) == 4)
        assert rig.started.empty() and not sum(charges)

        await meet_folders(rig)
        await once(here.responses.retrieve, responses[0], "cancelled")
        await once(here.batches.retrieve, batches[0], "cancelled")
        assert (await ended(here, responses[1])).usage
        await once(here.batches.retrieve, batches[1], "completed")
        assert rig.started.qsize() == 2


async def test_a_batch_that_runs_as_the_store_goes_back_begins_no_other_line(rig, monkeypatch):
    monkeypatch.setattr(batch_runs, "MAX_RUNNING_LINES", 1)
    monkeypatch.setattr(batch_runs, "SAVE_S", 3600.0)
    rig.script(automatic=False)
    tried = note_tries(rig)
    async with sdk(rig.urls[0]) as here:
        batch = await submit(here, jsonl([line("a"), line("b")]))
        stream = await rig.next_stream()
        await go_back(rig)
        rig.script(automatic=True)
        stream.send()
        await until(lambda: tried)
        assert rig.started.empty()
        await meet_folders(rig)
        assert (await once(here.batches.retrieve, batch.id, "completed")).request_counts.completed == 2


async def test_no_thief_takes_an_id_that_has_moved(rig):
    await earn(rig, (owner := old_identity()).id, 1)
    await move_id(rig.session, rig.urls[0], owner)
    await rig.store.delete(attestations.PREFIX + owner.id)
    await go_back(rig)
    with pytest.raises(ConnectionError, match="gone back in time"):
        await move_id(rig.session, rig.urls[0], Identity("2" * 64, owner.secret))
    await meet_folders(rig)
    assert await attestations.key_of(rig.store, owner.id) == owner.credentials().public_key


@pytest.mark.parametrize("settings", [{"api_keys": True}])
async def test_no_device_gets_a_key_since_it_may_be_banned(rig, tmp_path):
    await earn(rig, load_identity(tmp_path).id, 1)
    await keys(rig, "volunteers", "--credit", 1)
    await go_back(rig)
    assert "gone back in time" in (await ask(rig, tmp_path)).output
    await meet_folders(rig)
    assert (await ask(rig, tmp_path)).exit_code == 0


async def test_no_name_is_public_since_it_may_be_blanked(rig, monkeypatch):
    async def shown():
        return str([await rig.get(path) for path in ("/v1/volunteers", f"/v1/credits/{device}")])

    monkeypatch.setattr(balances, "RANKING_FRESH_S", 0)
    writer, device = CreditWriter(rig.store), "a" * 24
    await writer.commit()
    writer.describe(device, "rude", "ruder")
    writer.credit(device, *writer.issue(device, 5), 5)
    await writer.commit()
    await go_back(rig)
    assert device in await shown() and "rude" not in await shown()
    await meet_folders(rig)
    assert "ruder" in await shown()
