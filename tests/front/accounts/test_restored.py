"""A restore forgets the latest ids, while fronts may still hold readings of them. A retry pays only once."""

import pytest

from shoal.front.accounts import readings, use_records
from shoal.front.accounts.usage import Usage
from shoal.front.charges import Meter, Tariff
from shoal.front.ids import records
from shoal.store import backup
from shoal.store.base import scan_all
from tests.front.accounts.test_keys import bearer
from tests.front.ids.test_one_bill import used_tokens
from tests.front.jobs.test_charges_and_clocks import BODY, hang_up, run_for
from tests.store.fakes import MemoryStore, away, direct

WHOLE, BROKEN_OFF = 56, 52  # The scripted engine finds half of the prompt cached.


async def forget(rig):
    """What a backup from before the request lacks. The retry then comes in another minute."""
    for prefix in records.PREFIX, use_records.PAGES, use_records.TOTALS, "checkpoint":
        for key in [key async for key, _ in scan_all(rig.store.real, prefix)]:
            await rig.store.real.delete(key)
    await run_for(rig, 600)


async def from_its_file(rig, held, folder):
    (folder / f"front-0{readings.SUFFIX}").write_bytes(readings.block(held))
    usage = Usage(rig.store, "c0/front-0", folder)
    usage.inherit(0, 1, lambda account: None)
    await usage.write()
    assert not usage.meters


async def from_a_keeper_or_an_answer(rig, held, folder):
    await use_records.make_sure_of(rig.store, held)


async def broken_off_reading(rig, key, id):
    """Its front ends before the store has it."""
    usage = rig.fronts[0]._usage
    async with usage._writing:
        id = await hang_up(rig, id, key)
        held = [meter.reading for meter in usage.meters]
        usage._meters.clear()
    return id, held


@pytest.mark.parametrize("arrive", [from_its_file, from_a_keeper_or_an_answer])
@pytest.mark.parametrize("is_retry_first", [False, True])
async def test_a_reading_of_a_forgotten_id_adds_nothing_to_its_retry(rig, tmp_path, arrive, is_retry_first):
    key = await bearer(rig, "create", "ada")
    id, held = await broken_off_reading(rig, key, "mine")
    await forget(rig)
    if not is_retry_first:
        await arrive(rig, held, tmp_path)
    async with await rig.post(BODY, id, **key) as response:
        assert response.status == 200
    await arrive(rig, held, tmp_path)
    assert await used_tokens(rig) == WHOLE


@pytest.mark.parametrize("arrive", [from_its_file, from_a_keeper_or_an_answer])
@pytest.mark.parametrize("id", ["mine", None], ids=["kept", "signed"])
async def test_a_reading_of_an_id_that_still_holds_is_charged(rig, tmp_path, arrive, id):
    key = await bearer(rig, "create", "ada")
    _, held = await broken_off_reading(rig, key, id)
    await (run_for(rig, 600) if id else forget(rig))
    await arrive(rig, held, tmp_path)
    assert await used_tokens(rig) == BROKEN_OFF


@pytest.mark.parametrize("was_stored", [False, True])
async def test_a_front_that_outlives_a_forced_start_charges_no_forgotten_id(tmp_path, was_stored):
    usage = Usage(store := MemoryStore(), "c0/front-0", tmp_path)
    usage.follow(meter := Meter.new("ada"), 1, "key", has_record=True)
    meter.on_opened(0, Tariff(100))
    meter.on_started(0, 0, 0.0)
    store.network = direct if was_stored else away
    await usage.write()
    store.network = direct
    store.records.clear()
    meter.on_ended(is_whole=False)
    assert (await usage.read_all())["ada"]["tokens"] == 0
    assert not usage.meters


async def test_a_backup_has_no_charge_for_an_id_that_it_lacks(tmp_path):
    """A request is bound and charged before each read of the backup's, as on a busy cluster."""

    async def busy(call, key, effect):
        if len(bound) < 40:
            bound.append(f"{records.PREFIX}{99 - len(bound)}")
            await live.put_if_absent(bound[-1], b"bound")
            await live.put_if_absent(use_records.TOTALS + bound[-1], b"charged")
        return effect()

    live, bound, path = MemoryStore(), [], tmp_path / "backup"
    await backup.back_up(live.client(busy), path, "ledger/", "", first=use_records.TOTALS)
    kept = {key for key, _ in backup.records_in(path, "", "~")}
    charged = {key.removeprefix(use_records.TOTALS) for key in kept if key.startswith(use_records.TOTALS)}
    assert charged and charged <= kept
