"""A restore gets later bans and ends of keys from the folders, which have only what their stewards saw."""

import pytest

from shoal.store import guard
from tests.store.test_orders import (
    ban,
    is_banned,
    restore_with,
    store_with_a_key,
)
from tests.store.test_restores import restored_copy


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


async def test_a_ban_from_while_the_steward_was_down_is_not_in_an_earlier_backup(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    restored = await restored_copy(store, tmp_path)
    await ban(store)
    await restore_with(tmp_path, "a", restored)
    assert await is_banned(store) and not await is_banned(restored)
