"""The log in a store and in folders: damage, compaction, old files, and restores with a folder lost."""

import asyncio
import contextlib
import random
import shutil
import tarfile
import time
import tracemalloc
from pathlib import Path
from unittest.mock import patch

import msgspec
import pytest

from shoal.cluster import bans
from shoal.cluster.endings import pages
from shoal.cluster.endings.entries import SPARE_S, Deleted, Entry, KeyEnded, Listed, Marked
from shoal.cluster.endings.folder import DAY_S, Folder
from shoal.cluster.state import KEYS_ENDED_KEY
from shoal.front.accounts.keys import Account, Limits
from shoal.front.errors import ApiError
from shoal.ledger import attestations
from shoal.store import identity, keys, summed
from shoal.store.backup import back_up, restore
from shoal.store.base import upsert
from tests.clusters import eventually
from tests.store.fakes import MemoryStore
from tests.store.logs import endings_in
from tests.store.test_identity import Coordinator, every_call_is_checked  # noqa: F401
from tests.store.test_orders import TERMS, store_with_a_key, works_after_a_restore
from tests.store.test_restores import accounts, restored_copy

SOON_S = int(time.time()) + DAY_S
A_MONTHS_DELETES = 10 * 30 * 86_400


@pytest.fixture(autouse=True)
def no_flushes(monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)


async def works(store, key):
    with contextlib.suppress(ApiError):
        return bool(await accounts(store).authenticate(key))
    return False


async def stored_entries(store):
    found = list(pages.page_of(await store.get(pages.HEAD)).entries)
    return found + [
        each async for some in pages.since(store, 0) for page in some.values() for each in page.entries
    ]


@pytest.mark.parametrize("seed", range(12))
async def test_nothing_returns_while_one_folder_at_a_time_is_lost_or_old(tmp_path, seed):
    rng, store = random.Random(seed), MemoryStore()
    await Coordinator(tmp_path, "a", store, bootstrap=True).serve()
    running = [await Coordinator(tmp_path, name, store).copy() for name in "abc"]
    good = {name: await accounts(store).create(Account(name)) for name in "xyz"}
    ended, listed, files, deleted, backups = [], {}, [], [], []
    for round_ in range(4):
        shutil.copytree(tmp_path / (unlucky := rng.choice("abc")), old := tmp_path / f"old-{round_}")
        for step in range(40):
            endings, name = endings_in(store), rng.choice("xyz")
            match rng.choice(["file", "file", "delete", "ban", "key"]) if step % 15 else "backup":
                case "backup":
                    backups.append(tmp_path / f"backup-{len(backups)}")
                    await back_up(store, backups[-1], "credit/", "credit/head")
                case "file":
                    files.append(f"file/{round_}-{step}")
                    await store.put_if_absent(files[-1], b"private")
                case "delete" if files:
                    deleted.append(files.pop(rng.randrange(len(files))))
                    await endings.add(Deleted(deleted[-1], b"", "no parts"), SOON_S)
                    await store.delete(deleted[-1])
                case "ban":
                    listed[name] = not listed.get(name)
                    await endings.enforce(Listed("blanked", name, listed[name]))
                case "key":
                    ended.append(good[name])
                    good[name] = await accounts(store).rotate(name, Limits())
                    if rng.random() < 0.5:
                        await accounts(store).revoke(name)
                        ended.append(good[name])
            for each in rng.sample(running, 2):
                assert await each.copier.copy(await endings.last_stamp()) or pages.HEAD not in store.records
        shutil.rmtree(tmp_path / unlucky)
        if rng.random() < 0.5:
            old.rename(tmp_path / unlucky)
        await restore(restored := MemoryStore(), rng.choice(backups), await identity.read(store))
        store = restored
        await keys.reinstate(store, await keys.suspended_accounts(store))
        running = [await Coordinator(tmp_path, name, store).copy() for name in rng.sample("abc", 3)]
        for each in running:
            await each.copier.copy(0)
        assert not any([await works(store, key) for key in ended])
        assert not store.records.keys() & deleted
        assert (await bans.read(store)).blanked == {name for name, holds in listed.items() if holds}


def test_a_torn_or_damaged_line_costs_no_other_and_none_is_misread(tmp_path):
    folder, entries = Folder(tmp_path), [Entry(KeyEnded(name), stamp=5) for name in "abcd"]
    for entry in entries[:3]:
        folder.append([entry])
    [path] = folder.path.iterdir()
    sound = path.read_bytes()
    for size in range(len(sound)):
        path.write_bytes(sound[:size])
        folder.append(entries[3:])
        *whole, last = folder.read()
        assert whole == entries[: len(whole)] and last == entries[3]
        assert len(whole) >= size // (len(sound) // 3)
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        assert len(read := set(folder.read())) >= 2 and read <= set(entries[:3])


async def test_a_folder_and_a_store_mend_each_other(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    entries = {await endings_in(store).append(Deleted(str(n), b"", "no parts"), SOON_S) for n in range(100)}
    await Coordinator(tmp_path, "a", store).copy()
    [path] = Folder(tmp_path / "a").path.iterdir()
    path.write_bytes(path.read_bytes().replace(b'"key":"7', b'"key":"!'))
    await store.delete((await store.scan(pages.PREFIX))[1][0])
    assert set(Folder(tmp_path / "a").read()) < entries and set(await stored_entries(store)) < entries
    await Coordinator(tmp_path, "a", store).copy()
    assert set(Folder(tmp_path / "a").read()) == entries == set(await stored_entries(store))


async def test_a_running_steward_follows_the_log_through_a_forced_start(tmp_path, monkeypatch):
    async def is_copied(act):
        await eventually(lambda: act in {each.act for each in Folder(tmp_path / "a").read()})

    monkeypatch.setattr("shoal.steward.copier.LOOK_S", 0.01)
    store, _ = await store_with_a_key(tmp_path)
    first, before = await Coordinator(tmp_path, "a", store).serve(), dict(store.records)
    running = asyncio.create_task(first.copier.run())
    for index in range(40):
        await endings_in(store).enforce(act := Listed("blanked", str(index), True))
    await is_copied(act)
    store.records = before
    await identity.set_back(store, "forced", first.witness.read())
    await endings_in(store).enforce(lift := Listed("blanked", "0", False))
    await first.serve()
    await is_copied(lift)
    await eventually(lambda: b"\xa239" in store.records[pages.HEAD].value)
    running.cancel()
    await asyncio.wait([running])
    assert len({each.act for each in await stored_entries(store)}) == 40
    assert len((await bans.read(store)).blanked) == 39


async def test_only_what_is_needed_is_kept(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    first, endings = await Coordinator(tmp_path, "a", store).copy(), endings_in(store)
    kept = {await endings.append(Deleted("later", b"", "no parts"), SOON_S + 3 * DAY_S)}
    for index in range(300):
        await endings.append(Deleted(str(index), b"", "no parts"), SOON_S)
        last = await endings.enforce(Listed("blanked", "rude", bool(index % 2)))
    await first.copier.copy(0)
    await first.copier.compare(SOON_S + SPARE_S - 1)
    assert len(set(Folder(tmp_path / "a").read())) == 302
    await first.copier.compare(SOON_S + SPARE_S + DAY_S + 1)
    assert sorted(Folder(tmp_path / "a").read(), key=repr) == sorted(kept | {last}, key=repr)
    head = pages.page_of(await store.get(pages.HEAD)).entries
    assert set(await stored_entries(store)) == kept.union(head) and len(head) <= 16


async def test_a_repeated_cancel_adds_no_entry(tmp_path):
    endings = endings_in(store := MemoryStore(), tmp_path)
    for _ in range(3):
        await endings.add(Marked("key", b"", "cancelled"), SOON_S)
    assert len(await stored_entries(store)) == 1


async def test_what_a_trial_ended_reaches_no_live_store_even_from_a_folder(tmp_path):
    store, key = await store_with_a_key(tmp_path)
    trial = await restored_copy(store, tmp_path / "trial", trial=True)
    await accounts(trial, tmp_path / "a").revoke("device-d")
    restored = await restored_copy(store, tmp_path)
    assert await works_after_a_restore(key, tmp_path, restored)
    await Coordinator(tmp_path, "a", restored).copy()
    assert not await stored_entries(restored)


@pytest.mark.parametrize("backup_has_account", [False, True])
async def test_a_volunteer_whose_key_was_revoked_gets_no_other_after_a_restore(tmp_path, backup_has_account):
    async def ask(store):
        its = accounts(store, tmp_path / "a")
        return await its.give_volunteer("e", await its.nonce("e"), 1, {})

    store, _ = await store_with_a_key(tmp_path)
    if backup_has_account:
        await ask(store)
    restored = await restored_copy(store, tmp_path)
    await ask(store)
    await accounts(store, tmp_path / "a").revoke("device-e")
    await Coordinator(tmp_path, "a", restored).serve()
    with pytest.raises(ApiError, match="revoked"):
        await ask(restored)


@pytest.mark.parametrize("backup_is_later", [False, True])
async def test_a_key_that_its_volunteer_replaced_stays_ended(tmp_path, backup_is_later):
    store, key = await store_with_a_key(tmp_path)
    restored, its = await restored_copy(store, tmp_path), accounts(store, tmp_path / "a")
    later = await its.give_volunteer("d", await its.nonce("d"), 1, {})
    if backup_is_later:
        key, restored = later, await restored_copy(store, tmp_path / "later")
    assert await works_after_a_restore(key, tmp_path, restored) == backup_is_later
    assert await accounts(restored).give_volunteer("d", await accounts(restored).nonce("d"), 1, {})


async def test_an_account_that_is_made_anew_after_a_restore_outlasts_a_late_folder(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    restored = await restored_copy(store, tmp_path)
    await accounts(store).create(Account("ada"))
    await accounts(store, tmp_path / "a").revoke("ada")
    assert await works_after_a_restore(await accounts(restored).create(Account("ada")), tmp_path, restored)


async def test_what_was_revoked_or_lifted_before_there_was_a_log_stays_so(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    await store.put_if_absent("account/eve", b'{"account": {"name": "eve"}, "key_hash": "stolen"}')
    restored = await restored_copy(store, tmp_path)
    await upsert(store, "account/eve", lambda _: keys.revoked("eve"))
    await upsert(store, bans.KEY, lambda _: b'{"blanked": ["rude"]}')
    (tmp_path / "a" / "bans").write_bytes(b'{"blanked": ["lifted"]}')
    await Coordinator(tmp_path, "a", store).copy()
    await Coordinator(tmp_path, "a", restored).serve()
    assert await keys.revoked_accounts(restored) == ["eve"]
    assert (await bans.read(restored)).blanked == {"rude"}


@pytest.mark.parametrize("is_adopted", [False, True])
@pytest.mark.parametrize("ended", ["terms-ended", "keys-ended", "order"])
async def test_each_kind_of_old_file_still_counts(tmp_path, ended, is_adopted):
    store, _ = await store_with_a_key(tmp_path)
    await attestations.bind(store, "moved", "thief")
    await upsert(store, KEYS_ENDED_KEY, lambda _: b"100")
    for name in "deleted", "cancelled":
        await store.put_if_absent(name, msgspec.msgpack.encode({"nonce": "nonce"}))
    restored, home = await restored_copy(store, tmp_path), tmp_path / "a"
    order = {"bans": {"networks": ["192.0.2.1/32"]}, "keys_ended_s": 101 if ended == "order" else 0}
    (home / f"order-{'0' * 16}").write_bytes(summed.with_sum(msgspec.json.encode(order)))
    (home / "bans").write_bytes(b'{"devices": ["moved/thief"], "rebound": {"moved/owner": 1700000000}}')
    (home / "keys-ended").write_bytes(b"101" if ended == "keys-ended" else b"100")
    if ended == "terms-ended":
        (home / ended).touch()
    (home / "endings").mkdir()
    for until_s, fields in [
        (SOON_S, {"type": "Deleted", "key": "deleted", "holding": b"nonce", "dependants": "no parts"}),
        (SOON_S, {"type": "Marked", "key": "cancelled", "holding": b"nonce", "mark": "cancelled"}),
        (10**12 - 1, {"type": "Taken", "key": "taken", "value": b"first"}),
    ]:
        path = home / "endings" / f"{until_s:012d}-{fields['key']}"
        path.write_bytes(summed.with_sum(msgspec.msgpack.encode(fields)))
    if is_adopted:
        assert sum(Folder(home).adopt_old_files()) == 6 + (ended == "terms-ended")
    await Coordinator(tmp_path, "a", restored).serve()
    assert await accounts(store).terms() == TERMS and await accounts(restored).terms() is None
    listed = await bans.read(restored)
    assert (listed.networks, listed.devices) == ({"192.0.2.1/32"}, {"moved/thief"})
    assert await attestations.key_of(restored, "moved") == "owner"
    assert "deleted" not in restored.records and restored.records["taken"].value == b"first"
    assert msgspec.msgpack.decode(restored.records["cancelled"].value)["marks"] == ["cancelled"]


def test_a_folder_of_0_3_1_moves_into_the_log_whole(tmp_path):
    with tarfile.open(Path(__file__).parents[2] / "upgrade" / "bd8e9b3f-1.tar.xz") as packed:
        packed.extractall(
            tmp_path,
            [each for each in packed if "/endings" in each.name or each.name.endswith("/bans")],
            filter="data",
        )
    folder = Folder(home := tmp_path / "c0" / "data")
    listed, before = bans.read_bans((home / "bans").read_bytes()), set(folder.read())
    assert sum(folder.adopt_old_files()) == 4
    assert all(folder.path in path.parents for path in home.rglob("*") if path.is_file())
    assert set(folder.read()) == before
    assert (
        {(each.act.on, each.act.entry) for each in before if isinstance(each.act, Listed)}
        == set(listed.entries())
        != set()
    )
    assert sum(isinstance(each.act, Deleted | Marked) for each in before) == 3


@pytest.mark.parametrize("acts", ["rotate", "ask", "ask rotate", "revoke", "rotate revoke", "revoke rotate"])
async def test_only_a_revocation_ends_an_accounts_jobs_after_a_restore(tmp_path, acts):
    store, key = await store_with_a_key(tmp_path)
    restored, its = await restored_copy(store, tmp_path), accounts(store, tmp_path / "a")
    for act in acts.split():
        match act:
            case "rotate":
                await its.rotate("device-d", Limits())
            case "revoke":
                await its.revoke("device-d")
            case "ask":
                await its.give_volunteer("d", await its.nonce("d"), 1, {})
    await Coordinator(tmp_path, "a", restored).copy()
    await keys.reinstate(restored, await keys.suspended_accounts(restored))
    assert not await works(restored, key)
    assert [each["revoked"] for each in await accounts(restored).describe_all()] == [True]
    with pytest.raises(ApiError) if "revoke" in acts else contextlib.nullcontext():
        await accounts(restored).named("device-d", 0)


async def test_a_restore_outranks_the_store_that_it_ousts_whatever_the_clocks_said(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    await back_up(store, backup := tmp_path / "backup", "credit/", "credit/head")
    with patch("time.time", return_value=time.time() + DAY_S):
        await restore(first := MemoryStore(), backup)
    await endings_in(first).enforce(Listed("blanked", "rude", False))
    await accounts(first).rotate("device-d", Limits())
    await Coordinator(tmp_path, "a", first).copy()
    await restore(second := MemoryStore(), backup, ousted=await identity.read(first))
    await endings_in(second).enforce(Listed("blanked", "rude", True))
    key = await accounts(second).rotate("device-d", Limits())
    await Coordinator(tmp_path, "a", second).copy()
    assert (await bans.read(second)).blanked == {"rude"} and await works(second, key)


async def test_an_old_ban_that_another_folder_brings_during_a_comparison_is_not_taken_for_lifted(tmp_path):
    async def get(key):
        if key == pages.HEAD:
            restored.get = real
            await Coordinator(tmp_path, "a", restored).copy()
        return await real(key)

    store, _ = await store_with_a_key(tmp_path)
    restored = await restored_copy(store, tmp_path)
    (tmp_path / "a" / "bans").write_bytes(b'{"blanked": ["rude"]}')
    empty, real = await Coordinator(tmp_path, "b", restored).serve(), restored.get
    restored.get = get
    assert await empty.copier.compare(time.time())
    assert [each.act for each in await stored_entries(restored)] == [Listed("blanked", "rude", True)]


async def test_comparing_a_busy_months_log_would_take_under_a_gigabyte(tmp_path):
    store, peaks_bytes, step = MemoryStore(), [], 5000
    steward = await Coordinator(tmp_path, "a", store, bootstrap=True).serve()
    for start in 0, step:
        entries = [Entry(Deleted(str(start + n), b"", "no parts"), until_s=SOON_S) for n in range(step)]
        for at in range(0, step, pages.APPENDED_AT_ONCE):
            await pages.append(store, entries[at : at + pages.APPENDED_AT_ONCE])
        await steward.copier.compare(time.time())  # Now the folder has them too.
        tracemalloc.start()
        try:
            await steward.copier.compare(time.time())
            peaks_bytes.append(tracemalloc.get_traced_memory()[1])
        finally:
            tracemalloc.stop()
    assert (peaks_bytes[1] - peaks_bytes[0]) / step * A_MONTHS_DELETES < 1e9
