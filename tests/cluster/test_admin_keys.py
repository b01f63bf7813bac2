"""Admin keys that 0.2.1 made, of which nothing tells which is the latest."""

import os
from pathlib import Path
from unittest.mock import Mock, patch

import pytest

from shoal.cluster import admin_keys
from shoal.cluster.admin_keys import PREFIX, notes_of
from shoal.config.secrets import keep, refuse_outdated
from shoal.errors import BadInput
from shoal.store.identity import StoreIdentity, Witness
from shoal.upgrade.migrations import migrate
from tests.deploy.test_secret_copies import FIRST, as_of_0_2_1
from tests.store.fakes import MemoryStore


async def is_replaced(store, secrets):
    with patch("shoal.config.secrets._kept", {}), patch("shoal.config.secrets._followed", {}):
        keep(Path("secret"), secrets)
        return await admin_keys.is_replaced(store, secrets.admin_key)


async def serve(store, secrets):
    for name in notes_of(secrets):
        await store.put_if_absent(PREFIX + name, b"")


@pytest.mark.parametrize("rotation", ["with_new_admin_key", "rotated"])
@pytest.mark.parametrize("served", [[], [0], [1], [0, 1], [1, 0]])
async def test_none_works_until_the_next_rotation(rotation, served):
    stolen = as_of_0_2_1(getattr(FIRST, rotation)())
    both, store = [stolen, as_of_0_2_1(stolen.with_new_admin_key())], MemoryStore()
    for index in served:
        await serve(store, both[index])
    assert all([await is_replaced(store, each) for each in both])
    await serve(store, latest := both[1].with_new_admin_key())
    assert [await is_replaced(store, each) for each in (FIRST, *both, latest)] == [True, True, True, False]


async def test_an_upgrade_ends_the_founding_key_before_any_coordinator_starts():
    await migrate(as_of_0_2_1(FIRST.with_new_admin_key()), store := MemoryStore(), 1)
    assert await is_replaced(store, FIRST)


async def start(folder, secrets):
    refuse_outdated(Mock(dir=folder), secrets)
    await Witness(folder).save(StoreIdentity(os.urandom(8).hex()))  # It has served.


@pytest.mark.parametrize("is_rotated_first", [False, True])
async def test_a_folder_that_knew_one_takes_the_secret_that_has_had_another(tmp_path, is_rotated_first):
    """It missed a rotation by 0.2.1, or went back to that release and rotated there."""
    known, other = (as_of_0_2_1(FIRST.with_new_admin_key()) for _ in range(2))
    latest = other.with_new_admin_key()
    for secrets in known, *[other] * (not is_rotated_first), latest, latest:
        await start(tmp_path, secrets)
    for outdated in FIRST, known, other, known.with_new_admin_key():
        with pytest.raises(BadInput, match="missed a rotation"):
            await start(tmp_path, outdated)


async def test_no_detour_by_one_brings_back_a_key_that_the_folder_saw_replaced(tmp_path):
    await start(tmp_path, FIRST.with_new_admin_key())
    await start(tmp_path, as_of_0_2_1(FIRST.with_new_admin_key()))
    with pytest.raises(BadInput, match="missed a rotation"):
        await start(tmp_path, FIRST)
