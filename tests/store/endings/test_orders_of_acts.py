"""No order of endings, backups, restores, forced starts and repairs undoes an ending, under any clock."""

import asyncio
import contextlib
import random
import shutil
import time
from unittest.mock import patch

import pytest

from shoal.cli.store import forcing
from shoal.cluster import bans
from shoal.cluster.endings import awaited, effects
from shoal.cluster.endings.entries import Deleted, Listed
from shoal.front.accounts.keys import Account, Limits
from shoal.front.errors import ApiError
from shoal.repair.damage import Damage, Remains
from shoal.repair.plan import plan
from shoal.store import identity, keys
from shoal.store.backup import back_up, restore
from tests.store.endings.test_awaited import withholds
from tests.store.endings.test_copies import SOON_S, no_flushes, works  # noqa: F401
from tests.store.fakes import MemoryStore
from tests.store.logs import endings_in
from tests.store.test_identity import Coordinator, every_call_is_checked  # noqa: F401
from tests.store.test_orders import TERMS
from tests.store.test_restores import accounts

NAMES, FILES = "abc", "jobs/head/file/ada/"


class World:
    def __init__(self, folder, rng):
        self.folder, self.rng, self.store = folder, rng, MemoryStore()
        self.keys, self.ended, self.closed, self.blanked = {}, [], set(), set()
        self.files, self.deleted, self.backups, self.snapshots = [], set(), [], []

    async def begin(self):
        await Coordinator(self.folder, "a", self.store, bootstrap=True).serve()
        self.running = [await Coordinator(self.folder, name, self.store).copy() for name in NAMES]
        self.keys = {name: await accounts(self.store).create(Account(name)) for name in "xyz"}
        await accounts(self.store).set_terms(TERMS)
        await self.back_up()

    async def rotate(self):
        name, closed_only = self.rng.choice("xyz"), self.rng.choice([None, None, True, False])
        self.ended.append(self.keys[name])
        self.keys[name] = await accounts(self.store).rotate(name, Limits(closed_only=closed_only))
        if closed_only is not None:
            (self.closed.add if closed_only else self.closed.discard)(name)

    async def revoke(self):
        await accounts(self.store).revoke(name := self.rng.choice("xyz"))
        self.ended.append(self.keys[name])

    async def give_volunteer(self):
        own, device = accounts(self.store), self.rng.choice("01") * 24
        with contextlib.suppress(ApiError):  # Its key may be suspended.
            if await own.terms():
                key = await own.give_volunteer(device, await own.nonce(device), 10**9, {})
                self.ended += filter(None, [self.keys.get(device)])
                self.keys[device] = key

    async def end_terms(self):
        await accounts(self.store).set_terms(None)
        self.ended += [key for name, key in self.keys.items() if len(name) > 1]
        await accounts(self.store).set_terms(TERMS)

    async def blank(self):
        self.blanked ^= {name := self.rng.choice("xyz")}
        await endings_in(self.store).enforce(Listed("blanked", name, name in self.blanked))

    async def upload(self):
        self.files.append(FILES + self.rng.randbytes(4).hex())
        await self.store.put_if_absent(self.files[-1], b"private")

    async def delete(self):
        if self.files:
            self.deleted.add(key := self.files.pop(self.rng.randrange(len(self.files))))
            await endings_in(self.store).add(Deleted(key, b"", "no parts"), SOON_S)
            await self.store.delete(key)

    async def back_up(self):
        self.backups.append(self.folder / f"backup-{len(self.backups)}")
        self.snapshots.append(dict(self.store.records))
        await back_up(self.store, self.backups[-1], "credit/", "credit/head")

    async def restore(self):
        seen = await identity.read(self.store)
        await restore(store := MemoryStore(), self.rng.choice(self.backups), seen)
        self.store = store

    async def force(self):
        seen, self.store.records = await identity.read(self.store), dict(self.rng.choice(self.snapshots))
        await identity.set_back(self.store, identity.new_id(), seen)

    async def repair(self):
        """Some records are damaged, and perhaps the last writes are lost too."""
        own = (await identity.read(self.store)).id
        same = [each for each in self.snapshots if identity.decode(each[identity.KEY].value).id == own]
        damage = Damage(lost_writes=int(bool(same) and self.rng.random() < 0.4))
        if damage.lost_writes:
            self.store.records = dict(self.rng.choice(same))
        for key in self.rng.sample(sorted(self.store.records), 3):
            damage.records[key] = Remains()
            del self.store.records[key]
        mending = await plan(self.store, damage, self.running[0].settings, self.rng.choice(self.backups))
        for key, record in list(mending.writes()):
            self.store.records.pop(key, None)
            self.store.records |= {key: record} if record else {}

    async def come_back(self):
        """One by one, and one of them with an empty folder."""
        shutil.rmtree(self.folder / self.rng.choice(NAMES) / "ended", ignore_errors=True)
        await awaited.reinstate_when_over(self.store)
        self.running = []
        for name in self.rng.sample(NAMES, len(NAMES)):
            self.running.append(await Coordinator(self.folder, name, self.store).copy())
        assert not await withholds(self.store)
        for each in self.running:
            await each.copy()
        await keys.reinstate(self.store, await keys.suspended_accounts(self.store))

    async def check(self):
        assert not any([await works(self.store, key) for key in self.ended])
        assert not self.store.records.keys() & self.deleted
        assert (await bans.read(self.store)).blanked == self.blanked
        listed = await accounts(self.store).describe_all()
        assert self.closed <= {each["name"] for each in listed if each["closed_only"]}


@pytest.mark.parametrize("seed", range(20))
async def test_what_was_ended_stays_so(tmp_path, seed):
    world = World(tmp_path, rng := random.Random(seed))
    await world.begin()
    acts = [world.rotate, world.revoke, world.give_volunteer, world.end_terms, world.blank]
    for _ in range(5):
        for act in rng.choices([*acts, world.upload, world.delete, world.back_up], k=12):
            await act()
            for each in rng.sample(world.running, 2):
                await each.copier.copy(0)
        with patch("time.time", return_value=time.time() + rng.choice([-1e6, 0, 1e6])):
            await rng.choice([world.restore, world.force, world.repair, world.repair])()
        await world.come_back()
        await world.check()


@pytest.mark.parametrize("has_witness", [False, True])
async def test_a_restore_under_a_slow_clock_keeps_its_bans_against_a_lost_store(
    tmp_path, monkeypatch, has_witness
):
    async def blank(store, name, holds):
        await endings_in(store).enforce(Listed("blanked", name, holds))

    await Coordinator(tmp_path, "a", first := MemoryStore(), bootstrap=True).serve()
    await back_up(first, tmp_path / "backup", "credit/", "credit/head")
    await restore(lost := MemoryStore(), tmp_path / "backup")
    for name in "xy":
        await blank(lost, name, False)
    knowing = await Coordinator(tmp_path, "a", lost).copy()
    with patch("time.time", return_value=time.time() - 86_400):
        await restore(store := MemoryStore(), tmp_path / "backup")
    await blank(store, "x", True)
    if has_witness:
        monkeypatch.setattr(forcing, "with_store", lambda _, work, guarded: asyncio.run(work(store)))
        await asyncio.to_thread(forcing._set_back, knowing.settings, "forced")
    else:
        knowing.witness.path.unlink()
    await Coordinator(tmp_path, "a", store).copy()
    await blank(store, "y", True)
    assert (await bans.read(store)).blanked == {"x", "y"}


async def restored_under_a_slow_clock(folder, lose):
    """A store that knows nothing of the one that `lose` was given, whose clock was a day further on."""
    await Coordinator(folder, "a", first := MemoryStore(), bootstrap=True).serve()
    await accounts(first).create(Account("ada"))
    await back_up(first, folder / "backup", "credit/", "credit/head")
    with patch("time.time", return_value=time.time() + 86_400):
        await restore(lost := MemoryStore(), folder / "backup")
    await lose(lost)
    await restore(store := MemoryStore(), folder / "backup")
    return store


async def test_nor_does_a_later_folder_with_more_of_that_store_lift_them(tmp_path):
    async def lose(lost):
        for folder, names in ("a", "w"), ("b", "zyx"):
            for name in names:
                await endings_in(lost).enforce(Listed("blanked", name, False))
            await Coordinator(tmp_path, folder, lost).copy()

    store = await restored_under_a_slow_clock(tmp_path, lose)
    await endings_in(store).enforce(Listed("blanked", "x", True))
    for folder in "ab":
        await effects.repeat(tmp_path / folder, store)
    assert (await bans.read(store)).blanked == {"x"}
    await endings_in(store).enforce(Listed("blanked", "x", False))
    assert not (await bans.read(store)).blanked
