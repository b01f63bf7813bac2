import asyncio

import pytest

from shoal.front import records
from shoal.front.errors import ApiError
from shoal.front.http import _drop_locals
from shoal.store.base import StoreAway


async def test_a_request_that_gives_up_on_a_shared_read_does_not_break_those_that_still_wait(monkeypatch):
    shared, is_away = StoreAway("switched off"), True

    async def read():
        if is_away:
            raise shared
        return "found"

    monkeypatch.setattr(records, "STORE_PATIENCE_S", 600)
    waiting = asyncio.create_task(records.patiently(read))
    await asyncio.sleep(0)
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 0.01)
    with pytest.raises(ApiError) as refusal:
        await records.patiently(read)
    _drop_locals(refusal.value)
    is_away = False
    assert await waiting == "found"
