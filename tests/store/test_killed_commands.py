"""`shoal store rebind` and `reinstate --all`, killed before each of their calls to the store."""

import itertools

import pytest

from shoal.cli.store import accounts as commands
from shoal.cluster import bans, rebinding
from shoal.ledger import attestations
from shoal.store import identity, keys
from shoal.wire.credentials import attestation_name
from tests.store.fakes import MemoryStore
from tests.store.logs import endings_in
from tests.store.test_identity import ACCOUNT, Killed, killed_after, used_store


async def stores_left_by_kills(store, command):
    for count in itertools.count():
        copy = MemoryStore(dict(store.records))
        try:
            await command(copy.client(killed_after(count)))
        except Killed:
            yield copy
        else:
            assert count > 2
            return


@pytest.mark.parametrize("runs_again", [1, 2])
async def test_a_rebind_that_is_killed_at_any_step_still_bans_the_old_key_when_run_again(
    tmp_path, runs_again
):
    store, device, thief, owner = MemoryStore(), "device", "aa" * 32, "bb" * 32
    await attestations.bind(store, device, thief)
    async for left in stores_left_by_kills(
        store, lambda each: rebinding.rebind(endings_in(each, tmp_path), each, device, owner)
    ):
        for _ in range(runs_again):
            await rebinding.rebind(endings_in(left, tmp_path), left, device, owner)
        assert await attestations.key_of(left, device) == owner
        assert bans.read_bans(left.records[bans.KEY].value).devices == {attestation_name(device, thief)}


async def test_reinstating_all_that_is_killed_at_any_step_ends_when_run_again_and_spares_a_withheld_key(
    tmp_path,
):
    async def reinstate_all(store):
        await keys.reinstate(store, await commands._lately_suspended(store))

    store, _ = await used_store(tmp_path)
    await identity.set_back(store, "first")
    for name in "bob", "eve":
        await store.put_if_absent(keys.PREFIX + name, ACCOUNT)
    await identity.set_back(store, "second")
    async for left in stores_left_by_kills(store, reinstate_all):
        await reinstate_all(left)
        assert await keys.suspended_accounts(left) == ["ada"]
