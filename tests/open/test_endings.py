"""Open bugs of the log of endings."""

from functools import partial

import pytest

from shoal.cluster.endings.entries import Deleted
from shoal.front.accounts.keys import Account
from shoal.store import identity, keys
from tests.store.endings.test_copies import SOON_S, no_flushes, works  # noqa: F401
from tests.store.fakes import MemoryStore
from tests.store.logs import endings_in
from tests.store.test_identity import Coordinator, every_call_is_checked  # noqa: F401
from tests.store.test_restores import accounts

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="a forced store waits for no folder but that of the coordinator that serves it")
@pytest.mark.parametrize("what", ["key", "file"])
async def test_what_was_ended_stays_so_while_the_folders_that_know_are_away(tmp_path, what):
    store = MemoryStore()
    await Coordinator(tmp_path, "a", store, bootstrap=True).serve()
    *knowing, away = [await Coordinator(tmp_path, name, store).copy() for name in "abc"]
    key = await accounts(store).create(Account("ada"))
    await store.put_if_absent("file/1", b"private")
    before = dict(store.records)
    await accounts(store).revoke("ada")
    await endings_in(store).add(Deleted("file/1", b"", "no parts"), SOON_S)
    await store.delete("file/1")
    for each in knowing:
        await each.copier.copy(await endings_in(store).last_stamp())
    store.records = before
    await identity.set_back(store, "forced", away.witness.read())
    await Coordinator(tmp_path, "c", store).copy()
    await keys.reinstate(store, await keys.suspended_accounts(store))
    assert not await (works(store, key) if what == "key" else store.get("file/1"))
