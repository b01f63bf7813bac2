import pytest

from shoal.store import formats, identity
from tests.store.fakes import MemoryStore


@pytest.mark.parametrize("found", [None, formats.FIRST, 2, formats.FORMAT])
async def test_a_forced_start_neither_skips_an_upgrade_nor_undoes_one(found):
    await (store := MemoryStore()).put_if_absent("request/1", b"")
    if found:
        await store.put_if_absent(identity.KEY, identity.encode(identity.StoreIdentity("live", format=found)))
    await identity.set_back(store, "forced")
    assert (await identity.read(store)).format == (found or formats.FIRST)
