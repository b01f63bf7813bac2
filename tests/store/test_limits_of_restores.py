"""A restore gets later bans and ends of keys from the folders, which have only what their stewards saw."""

import pytest

from shoal.store import guard
from tests.store.test_mark import Coordinator
from tests.store.test_orders import (
    TERMS,
    ban,
    is_banned,
    restore_with,
    set_terms_as_an_older_front,
    store_with_a_key,
    works_after_a_restore,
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


async def test_nor_is_an_end_of_keys_that_an_older_front_hid_from_every_steward(tmp_path):
    store, key = await store_with_a_key(tmp_path)
    restored = await restored_copy(store, tmp_path)
    for terms in None, TERMS:
        await set_terms_as_an_older_front(store, terms)
    await Coordinator(tmp_path, "a", store).serve()
    assert await works_after_a_restore(key, tmp_path, restored)
