"""Admin keys that 0.2.1 made, at a coordinator whose folder knows of no other."""

from pathlib import Path
from unittest.mock import patch

import pytest

from shoal.cluster import admin_keys
from shoal.cluster.admin_keys import PREFIX, notes_of
from shoal.config.secrets import keep
from tests.deploy.test_secret_copies import FIRST, as_of_0_2_1
from tests.store.fakes import MemoryStore


async def is_replaced(store, secrets):
    with patch("shoal.config.secrets._kept", {}), patch("shoal.config.secrets._followed", {}):
        keep(Path("secret"), secrets)
        return await admin_keys.is_replaced(store, secrets.admin_key)


async def serve(store, secrets):
    for name, value in notes_of(secrets):
        await store.put_if_absent(PREFIX + name, value.encode())


@pytest.mark.parametrize("rotation", ["with_new_admin_key", "rotated"])
@pytest.mark.parametrize("latest_is_first", [True, False])
async def test_a_key_from_between_two_rotations_stays_replaced(rotation, latest_is_first):
    between = as_of_0_2_1(getattr(FIRST, rotation)())
    latest = as_of_0_2_1(between.with_new_admin_key())
    first, second = (latest, between) if latest_is_first else (between, latest)
    await serve(store := MemoryStore(), first)
    assert not await is_replaced(store, first)
    await serve(store, second)
    assert all([await is_replaced(store, each) for each in (FIRST, between, latest)])
    assert not await is_replaced(store, latest.with_new_admin_key())


@pytest.mark.parametrize("order", [list, reversed])
async def test_a_key_of_a_replaced_secret_is_no_rival(order):
    store, earlier = MemoryStore(), as_of_0_2_1(FIRST.with_new_admin_key())
    for each in order(both := (earlier, as_of_0_2_1(earlier.rotated()))):
        await serve(store, each)
    assert [await is_replaced(store, each) for each in both] == [True, False]


@pytest.mark.parametrize("first_seen", [0, 1, None])
async def test_the_next_rotation_replaces_them_all(first_seen):
    store, earlier = MemoryStore(), [as_of_0_2_1(FIRST.with_new_admin_key()) for _ in range(2)]
    if first_seen is not None:
        assert not await is_replaced(store, earlier[first_seen])
    await serve(store, latest := earlier[1].with_new_admin_key())
    assert [await is_replaced(store, each) for each in (*earlier, latest)] == [True, True, False]
