"""Files that nobody can see any more take no room from those who need it."""

import pytest

from shoal.front.accounts.keys import Account
from shoal.front.jobs import batch_runs, files
from tests.front.jobs.clients import jsonl, line, once, sdk, submit
from tests.front.jobs.test_passing_states import set_clocks
from tests.front.jobs.test_shares import FILE
from tests.front.scripted import until


@pytest.mark.parametrize("owner", ["ada", "bob"])
async def test_they_give_way_to_a_running_batch(rig, monkeypatch, owner):
    monkeypatch.setattr(batch_runs, "PART_BYTES", 1)  # So it counts its room after each result.
    rig.script(automatic=False)
    await until(lambda: all(front._jobs.clock.is_believed for front in rig.fronts))
    keys = {name: await rig.fronts[0]._accounts.create(Account(name, chats=1)) for name in ("ada", "bob")}
    async with sdk(rig.urls[0], keys["ada"]) as ada, sdk(rig.urls[0], keys[owner]) as its_owner:
        for _ in range(4):
            await its_owner.files.create(**FILE, expires_after={"anchor": "created_at", "seconds": 3600})
        batch, first = await submit(ada, jsonl([line("a"), line("b")])), await rig.next_stream()
        set_clocks(rig, monkeypatch, 7200)
        await until(lambda: rig.fronts[0]._jobs.clock.earliest() > batch.created_at + 7000)
        monkeypatch.setattr(files, "MAX_STORED_BYTES", 5 * files.LEAST_BYTES)
        monkeypatch.setattr(files, "USE_KEPT_S", 0)
        first.send()
        await once(ada.batches.retrieve, batch.id, lambda found: found.request_counts.completed)
        await until(lambda: len(rig.fronts[0]._jobs._files._room._stored) == 2)
        (await rig.next_stream()).send()
        assert (await once(ada.batches.retrieve, batch.id, "completed")).request_counts.completed == 2
