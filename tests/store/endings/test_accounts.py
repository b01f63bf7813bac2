"""What an ending does to an account, when the command fails or the store goes back."""

import asyncio
import itertools
from unittest.mock import AsyncMock

import pytest

from shoal.cluster import bans
from shoal.cluster.endings import effects
from shoal.cluster.endings.folder import Folder
from shoal.cluster.endings.writer import Endings
from shoal.front.accounts.keys import Account, Accounts, Limits
from shoal.front.errors import ApiError
from shoal.store import identity, keys
from shoal.store.base import StoreAway
from tests.store.endings.test_copies import no_flushes, works  # noqa: F401
from tests.store.fakes import MemoryStore
from tests.store.test_identity import Coordinator, every_call_is_checked  # noqa: F401
from tests.store.test_orders import TERMS
from tests.store.test_restores import accounts, restored_copy


@pytest.fixture
async def store(tmp_path):
    await Coordinator(tmp_path, "a", store := MemoryStore(), bootstrap=True).serve()
    return store


async def test_if_no_folder_can_save_it_a_rotation_leaves_the_key_and_a_revocation_ends_it(tmp_path, store):
    key = await accounts(store).create(Account("ada"))
    endings = Endings(store, tmp_path, AsyncMock(side_effect=StoreAway), lambda call: call())
    failing = Accounts(store, True, bytes(32), bans.Bans, endings)
    with pytest.raises(StoreAway):
        await failing.rotate("ada", Limits())
    assert await works(store, key)
    with pytest.raises(StoreAway):
        await failing.revoke("ada")
    assert not await works(store, key)


async def test_a_rotation_whose_write_gets_no_answer_still_gives_the_key(store):
    async def lose_one_answer(call, key, effect):
        answer = effect()
        if call == "cas" and key == "account/ada" and not lost:
            lost.append(answer)
            raise StoreAway
        return answer

    lost = []
    await accounts(store).create(Account("ada"))
    key = await accounts(store.client(lose_one_answer)).rotate("ada", Limits())
    assert lost and await works(store, key)


@pytest.mark.parametrize("choice", [None, False])
async def test_only_the_operators_later_choice_opens_an_account_that_a_late_folder_closes(
    tmp_path, store, choice
):
    await accounts(store).create(Account("ada"))
    restored = await restored_copy(store, tmp_path)
    await accounts(store, tmp_path / "b").rotate("ada", Limits(closed_only=True))
    await accounts(restored).revoke("ada")
    await accounts(restored).rotate("ada", Limits(closed_only=choice))
    key = await accounts(restored).rotate("ada", Limits(chats=3))
    await effects.repeat(tmp_path / "b", restored)
    assert (await accounts(restored).authenticate(key)).closed_only == (choice is None)


@pytest.mark.parametrize("repeat", [effects.repeat, effects.repeat_keys])
async def test_a_volunteers_record_from_before_the_end_of_the_terms_has_no_key(tmp_path, store, repeat):
    async def give(device):
        return await accounts(store).give_volunteer(device, await accounts(store).nonce(device), 10**9, {})

    store = await restored_copy(store, tmp_path)
    await accounts(store).set_terms(TERMS)
    ended, before = await give("a" * 24), dict(store.records)
    await accounts(store).set_terms(None)
    await accounts(store).set_terms(TERMS)
    later = await give("b" * 24)
    store.records |= {key: record for key, record in before.items() if key.startswith(keys.PREFIX)}
    await repeat(tmp_path / "a", store)
    assert not await works(store, ended) and await works(store, later)


async def test_many_accounts_are_suspended_and_reinstated_in_few_rounds_of_the_store(store):
    async def in_rounds(call, key, effect):
        nonlocal waiting, rounds
        if call == "scan":  # The fake reads one record at a time.
            return effect()
        rounds, waiting = rounds + (not waiting), waiting + 1
        await asyncio.sleep(0)
        waiting -= 1
        return effect()

    waiting = rounds = 0
    made = [await accounts(store).create(Account(f"user-{number}")) for number in range(500)]
    await identity.set_back(store.client(in_rounds), "forced")
    assert len(await keys.suspended_accounts(store)) == len(made)
    await keys.reinstate_all(store.client(in_rounds), "forced")
    assert rounds < 100 and all([await works(store, key) for key in made])


@pytest.mark.parametrize("acts", ["rk", "krk", "rrk", "rkk", "rkrk", "kr", "rkr", "rkrr"])
async def test_in_any_order_the_log_ends_the_jobs_of_revoked_keys_and_no_others(tmp_path, store, acts):
    """After a repair, whose record is from before them all. The acts are revocations and new keys."""
    own, stamps, revoked = accounts(store, tmp_path / "b"), [], 0
    stamps.append((await own.authenticate(await own.create(Account("ada")))).since)
    before = store.records["account/ada"]
    for act in acts:
        if act == "r":
            await own.revoke("ada")
            revoked = len(stamps)
        else:
            stamps.append((await own.authenticate(await own.rotate("ada", Limits()))).since)
    for entries in itertools.permutations(set(Folder(tmp_path / "b").read())):
        store.records["account/ada"] = before
        for entry in entries:
            await effects._repeat_one(store, entry)
        found = [accounts(store).named("ada", stamp) for stamp in stamps]
        failed = [isinstance(each, ApiError) for each in await asyncio.gather(*found, return_exceptions=True)]
        assert failed == [number < revoked for number in range(len(stamps))]


async def test_a_revocation_after_a_repair_ends_the_jobs_of_every_earlier_key(tmp_path, store):
    own = accounts(store, tmp_path / "b")
    await own.create(Account("ada"))
    repaired = store.records["account/ada"]  # It knows of no later key.
    await own.revoke("ada")
    stamp = (await own.authenticate(await own.rotate("ada", Limits()))).since
    store.records["account/ada"] = repaired
    await own.revoke("ada")
    for entries in itertools.permutations(set(Folder(tmp_path / "b").read())):
        store.records["account/ada"] = repaired
        for entry in entries:
            await effects._repeat_one(store, entry)
        with pytest.raises(ApiError):
            await accounts(store).named("ada", stamp)
