"""Which stores a coordinator builds on, and what it carries over into a new one."""

import contextlib
import itertools
import os
import time
from dataclasses import replace

import msgspec
import pytest

from shoal.cluster import bans
from shoal.cluster.endings.entries import Listed
from shoal.cluster.stores import secret_tag
from shoal.config.settings import parse_settings
from shoal.steward import identity_sync
from shoal.steward.copier import Copier
from shoal.store import election, forcing, guard, identity, keys
from shoal.store.backup import NotEmpty, back_up, restore
from shoal.store.base import StoreAway, upsert
from shoal.store.guard import Expectation, Guarded
from shoal.store.replicas.moving_in import move_in
from shoal.store.sqlite import SqliteStore
from shoal.store.watermark import Watermark
from shoal.system.durable import write_private
from tests.store.fakes import MemoryStore
from tests.store.logs import endings_in

ACCOUNT = b'{"key_hash": "good"}'


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


class Coordinator:
    def __init__(
        self, folder, name, store, bootstrap=False, epoch=0, secret="a", process=None, host="shared"
    ):
        values = {
            "name": name,
            "dir": name,
            "secret_file": f"secret-{secret}",
            "store_uri": f"mongodb://{host}/?tls=false",
        }
        self.settings = settings = parse_settings(values, folder)
        settings.dir.mkdir(exist_ok=True)
        write_private(settings.secret_file, secret * 32)
        self.witness = identity.Witness(settings.dir)
        self.witness.allow_founding(bootstrap)
        expected = Expectation(
            name,
            self.witness,
            shared=True,
            is_new=lambda: not self.witness.path.exists(),
            secret=lambda: secret_tag(settings),
            watermark=process and Watermark(store, settings.dir, name, process),
        )
        self.store = Guarded(store, expected, may_name=True)
        self._identity_sync = identity_sync.IdentitySync(self.store, settings, epoch)
        self.copier = Copier(self.store, settings.dir, lambda: self._identity_sync.greeted)

    async def serve(self):
        while not await self._identity_sync.vouches():
            pass
        await self._identity_sync.beat()
        return self

    async def copy(self):
        """All that a steward does with the log of endings once it has started."""
        await self.serve()
        await self.copier.copy(0)
        assert await self.copier.compare(time.time())
        await self.copier.copy(0)
        return self


async def upgraded(store):
    await identity.raise_format(store, "")
    return store


async def used_store(folder):
    store = MemoryStore()
    first = await Coordinator(folder, "a", store, bootstrap=True).serve()
    await first.store.put_if_absent("account/ada", ACCOUNT)
    return store, first


async def test_a_store_that_goes_back_under_a_coordinator_is_refused_by_all_until_it_is_forced(tmp_path):
    store, first = await used_store(tmp_path)
    snapshot = dict(store.records)
    await first.serve()
    store.records.update(snapshot)
    newcomer = Coordinator(tmp_path, "b", store)
    for _ in range(5):  # Its beats don't make up for the first one's.
        await newcomer.serve()
    for each in first, Coordinator(tmp_path, "a", store, bootstrap=True), newcomer:
        with pytest.raises(StoreAway, match="gone back in time"):
            await each.store.get("account/ada")
    await identity.set_back(store, "forced")
    for each in first, newcomer:
        assert await keys.suspended_accounts((await each.serve()).store) == ["ada"]


async def test_a_store_is_away_while_this_coordinators_member_owes_it_word_of_a_forced_start(tmp_path):
    store, first = await used_store(tmp_path)
    expected = Expectation("a", first.witness, shared=True, is_new=lambda: False, is_forced=lambda: True)
    with pytest.raises(StoreAway, match="forced start"):
        await Guarded(store, expected, may_name=True).get("account/ada")


async def test_a_witness_that_lags_or_is_damaged_accuses_no_store(tmp_path):
    store, first = await used_store(tmp_path)
    earlier = first.witness.path.read_bytes()
    await first.serve()
    for left in earlier, b"", earlier.replace(b'"a":1', b'"a":9'):
        first.witness.path.write_bytes(left)
        await Coordinator(tmp_path, "a", store).serve()


async def test_an_empty_store_or_another_is_refused_unless_this_coordinator_bootstraps(tmp_path):
    await used_store(tmp_path)
    other = MemoryStore()
    with pytest.raises(StoreAway, match="store is empty"):
        await Coordinator(tmp_path, "a", other).serve()
    assert not other.records
    await Coordinator(tmp_path, "b", other, bootstrap=True).serve()
    with pytest.raises(StoreAway, match="not the one"):
        await Coordinator(tmp_path, "a", other).serve()
    await Coordinator(tmp_path, "a", MemoryStore(), bootstrap=True).serve()


async def test_a_running_coordinator_leaves_no_record_in_a_store_that_returns_empty(tmp_path):
    store, first = await used_store(tmp_path)
    store.records.clear()
    with pytest.raises(StoreAway, match="store is empty"):
        await first.store.put_if_absent("request/1", b"")
    assert not store.records


async def test_a_store_from_before_identities_is_taken_once_and_its_copy_never_again(tmp_path):
    store = MemoryStore()
    await store.put_if_absent("account/ada", ACCOUNT)
    copy = MemoryStore(dict(store.records))
    with pytest.raises(StoreAway, match="shoal store upgrade"):
        await Coordinator(tmp_path, "a", store).serve()
    await Coordinator(tmp_path, "a", await upgraded(store)).serve()
    assert await keys.suspended_accounts(store) == []
    with pytest.raises(StoreAway, match="not the one"):
        await Coordinator(tmp_path, "a", copy).serve()


async def test_a_restored_store_succeeds_the_old_one_and_gets_its_later_bans_and_a_higher_epoch(tmp_path):
    store, _ = await used_store(tmp_path)
    await upsert(store, bans.KEY, lambda _: b'{"networks": ["192.0.2.1/32"]}')
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    restored = MemoryStore()
    await restore(restored, tmp_path / "backup")
    endings = endings_in(store, tmp_path / "a")
    await endings.save(await endings.enforce(Listed("networks", "192.0.2.2/32", True)))
    await Coordinator(tmp_path, "a", restored, epoch=7).serve()
    assert bans.read_bans(restored.records[bans.KEY].value).networks == {"192.0.2.1/32", "192.0.2.2/32"}
    assert msgspec.json.decode(restored.records[election.KEY].value)["epoch"] > 7
    with pytest.raises(StoreAway, match="gone back in time"):
        await Coordinator(tmp_path, "a", store).serve()


@pytest.mark.parametrize(
    ("drilled_as", "joins_as", "host"),
    [("b", "b", "spare"), *(("drill", name, host) for name in "ab" for host in ("spare", "shared"))],
)
async def test_a_folder_from_a_restore_drill_stops_no_other_coordinator(tmp_path, drilled_as, joins_as, host):
    live, first = await used_store(tmp_path)
    await back_up(live, tmp_path / "backup", "credit/", "credit/head")
    await restore(copy := MemoryStore(), tmp_path / "backup", trial=True)
    (spare := tmp_path / "spare").mkdir()
    await Coordinator(spare, drilled_as, copy, host=host).serve()
    (spare / drilled_as).rename(spare / joins_as)
    with pytest.raises(StoreAway) as refusal:
        await Coordinator(spare, joins_as, live).serve()
    await first.serve()
    assert "empty it" in str(refusal.value)


async def test_a_clone_that_ran_on_stops_no_other_coordinator(tmp_path):
    live, first = await used_store(tmp_path)
    (clone := tmp_path / "clone").mkdir()
    await Coordinator(clone, "a", MemoryStore(dict(live.records))).serve()
    (clone / "a").rename(clone / "b")
    with pytest.raises(StoreAway):
        await Coordinator(clone, "b", live).serve()
    await first.serve()


async def test_a_store_from_before_a_restore_is_refused_also_by_a_coordinator_that_missed_it(tmp_path):
    old, _ = await used_store(tmp_path)
    absent = await Coordinator(tmp_path, "b", old).serve()
    await back_up(old, tmp_path / "backup", "credit/", "credit/head")
    await restore(restored := MemoryStore(), tmp_path / "backup")
    await Coordinator(tmp_path, "a", restored).serve()
    for each in Coordinator(tmp_path, "a", old), absent:
        with pytest.raises(StoreAway, match="gone back in time"):
            await each.serve()


async def test_another_secret_is_refused_also_after_a_restore(tmp_path):
    store, _ = await used_store(tmp_path)
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    await restore(restored := MemoryStore(), tmp_path / "backup")
    for each in store, restored:
        with pytest.raises(StoreAway, match="another cluster's secret"):
            await Coordinator(tmp_path, "b", each, secret="b").serve()


@pytest.mark.parametrize("bootstrap", [False, True])
async def test_a_backup_from_before_identities_takes_no_secret_from_a_store_that_began_empty(
    tmp_path, bootstrap
):
    old = MemoryStore()
    await old.put_if_absent("account/ada", ACCOUNT)
    await back_up(old, tmp_path / "backup", "credit/", "credit/head")
    trial = await Coordinator(tmp_path, "a", MemoryStore(), bootstrap, secret="b").serve()
    await restore(restored := MemoryStore(), tmp_path / "backup", trial.witness.read())
    await Coordinator(tmp_path, "a", restored).serve()

    later = await Coordinator(tmp_path, "c", await upgraded(old)).serve()
    await restore(restored := MemoryStore(), tmp_path / "backup", later.witness.read())
    with pytest.raises(StoreAway, match="another cluster's secret"):
        await Coordinator(tmp_path, "c", restored, secret="b").serve()


class Killed(Exception):
    pass


def killed_after(count):
    calls = itertools.count()

    async def network(call, key, effect):
        if next(calls) >= count:
            raise Killed
        return effect()

    return network


async def test_a_rollback_that_is_killed_at_any_step_has_changed_nothing_or_is_finished_before_a_read(
    tmp_path,
):
    store, _ = await used_store(tmp_path)
    await store.put_if_absent("account/eve", ACCOUNT)
    for count in itertools.count():
        copy = MemoryStore(dict(store.records))
        try:
            await identity.set_back(copy.client(killed_after(count)), "forced")
            break
        except Killed:
            if copy.records != store.records:
                assert await keys.suspended_accounts(Coordinator(tmp_path, "a", copy).store) == ["ada", "eve"]
    await keys.reinstate(copy, ["ada"])
    await identity.set_back(copy, "forced")  # As a member does that was down meanwhile.
    assert await keys.suspended_accounts(copy) == ["eve"]


async def test_a_restore_that_is_killed_at_any_step_is_not_served_and_can_be_run_again(tmp_path):
    store, _ = await used_store(tmp_path)
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    for count in itertools.count():
        restored = MemoryStore()
        try:
            await restore(restored.client(killed_after(count)), tmp_path / "backup")
            break
        except Killed:
            with pytest.raises(StoreAway, match=r"empty|part of a backup"):
                await Coordinator(tmp_path, "a", restored).store.get("account/ada")
        await restore(restored, tmp_path / "backup")
        assert await keys.suspended_accounts(Coordinator(tmp_path, "a", restored).store) == ["ada"]


async def test_a_backup_that_is_interrupted_at_any_step_leaves_nothing(tmp_path):
    store, _ = await used_store(tmp_path)
    for count in itertools.count():
        try:
            await back_up(
                store.client(killed_after(count)), tmp_path / "out" / "backup", "credit/", "credit/head"
            )
            break
        except Killed:
            assert not list((tmp_path / "out").iterdir())


async def test_a_move_in_that_is_killed_at_any_step_can_be_run_again_and_loses_nothing(tmp_path, monkeypatch):
    values = {f"request/{index:02}": b"%d" % index for index in range(40)}
    monkeypatch.setattr("shoal.store.backup.RESTORED_AT_ONCE", 32)

    def or_killed(step):
        def take(*arguments, **options):
            if next(steps) >= count:
                raise Killed
            return step(*arguments, **options)

        return take

    async def network(call, key, effect):
        return or_killed(effect)()

    source = SqliteStore(tmp_path / "whole.sqlite")
    for key, value in values.items():
        await source.put_if_absent(key, value)
    await source.close()
    for count in itertools.count():
        store, steps, file = MemoryStore(), itertools.count(), tmp_path / f"{count}.sqlite"
        file.write_bytes((tmp_path / "whole.sqlite").read_bytes())
        with monkeypatch.context() as patch, contextlib.suppress(Killed):
            for name in "unlink", "rename":
                patch.setattr(os, name, or_killed(getattr(os, name)))
            await move_in(store.client(network), file)
        if was_killed := file.exists():
            await move_in(store, file)
        assert {key: record.value for key, record in store.records.items()} == values
        assert not file.exists()
        if not was_killed:
            break
    assert count > len(values)


@pytest.mark.parametrize("lost_calls", [1, 2, 5, 10, 1000])
async def test_a_restore_whose_store_goes_back_at_any_step_ends_whole_or_is_not_served(
    tmp_path, monkeypatch, lost_calls
):
    async def network(call, key, effect):
        before.append(dict(restored.records))
        if len(before) == count:
            restored.records.clear()
            restored.records.update(before[max(count - 1 - lost_calls, 0)])
        return effect()

    monkeypatch.setattr("shoal.store.backup.RESTORED_AT_ONCE", 1)
    store, _ = await used_store(tmp_path)
    for name in "abc":
        await store.put_if_absent(f"request/{name}", b"answer")
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    for count in itertools.count(1):
        restored, before = MemoryStore(), []
        try:
            await restore(restored.client(network), tmp_path / "backup")
        except (StoreAway, NotEmpty):
            assert not restored.records or identity.RESTORING in restored.records
            await restore(restored, tmp_path / "backup")
        assert restored.records.keys() == store.records.keys()
        if len(before) < count:
            break


async def test_a_restore_that_is_run_again_after_a_forced_start_is_the_last_to_suspend_the_keys(tmp_path):
    store, first = await used_store(tmp_path)
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    for count in itertools.count():
        restored = MemoryStore()
        with contextlib.suppress(Killed):
            await restore(restored.client(killed_after(count)), tmp_path / "backup")
            break
        await identity.set_back(restored, "forced")
        restored.forced_start = lambda: "forced"
        await restore(restored, tmp_path / "backup")
        expected = Expectation("a", first.witness, True, lambda: False, lambda: first.witness.read().secret)
        served = Guarded(restored, replace(expected, forced_start=restored.forced_start), may_name=False)
        assert await keys.suspended_accounts(served, await identity.latest_rollback(served)) == ["ada"]


@pytest.mark.parametrize("a_client_is_first", [False, True])
async def test_a_forced_start_stands_for_its_earlier_tries_and_for_no_later_start(
    tmp_path, a_client_is_first
):
    async def suspends(name, tries=()):
        await identity.set_back(store, name, tries=tries)
        await keys.reinstate(store, suspended := await keys.suspended_accounts(store))
        return bool(suspended)

    store, _ = await used_store(tmp_path)
    forcing.note_stops(folder := tmp_path / "member", ["unheard"])
    for name in "first", "second", "third":
        forcing.note(folder, name)
    if a_client_is_first:
        assert await suspends("third")
    assert await suspends(forcing.owed(folder), forcing.tries(folder)) != a_client_is_first
    assert not any([await suspends(name) for name in ("unheard", "first", "second", "third")])
    forcing.note(folder, "later")  # The last note has outlived its start.
    assert await suspends(forcing.owed(folder), forcing.tries(folder))
