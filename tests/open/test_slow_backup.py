import contextlib

import pytest

from shoal.ledger import records
from shoal.ledger.balances import Balances
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.store.backup import back_up, restore
from shoal.store.base import StoreAway
from tests.store.fakes import MemoryStore


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/a-slow-backup-never-ends.md")
async def test_a_ledger_that_takes_longer_to_copy_than_a_round_is_backed_up(tmp_path):
    store, restored = MemoryStore(), MemoryStore()
    writer = CreditWriter(store)
    await writer.commit()
    writer.credit("device", *writer.issue("device", 5), 5)
    await writer.commit()
    await Folder(store).fold(0, "2031-01-01")

    async def a_round_passes_in_each_copy(call, key, effect):
        result = effect()
        if call == "scan" and result and result[0][0] == records.HEAD:
            await Folder(store).fold(0, "2031-01-01")
        return result

    with contextlib.suppress(StoreAway):
        await back_up(store.client(a_round_passes_in_each_copy), tmp_path / "b", records.PREFIX, records.HEAD)
    assert (tmp_path / "b").exists()
    await restore(restored, tmp_path / "b")
    assert await Balances(restored).page() == {"device": 5}
