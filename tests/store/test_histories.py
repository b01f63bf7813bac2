"""The invariants of `shoal.store.identity`, over drawn histories of writes, backups, restores and old disks.

The coordinators are the real guards and witnesses. What they must do is worked out from the history alone.
"""

import asyncio
import itertools
import tempfile
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from shoal.store import guard, identity
from shoal.store.backup import back_up, restore
from shoal.store.base import StoreAway
from tests.store.fakes import MemoryStore
from tests.store.test_identity import Coordinator

NAMES, KINDS = st.sampled_from("abc"), st.sampled_from(["real", "trial"])
WHICH = st.integers(0, 3)  # Counts back from the latest store, or backup.
SERVE = st.tuples(st.just("serve"), NAMES, WHICH, st.integers(1, 5))
STEPS = st.one_of(
    SERVE,
    SERVE,
    st.tuples(st.just("back_up"), WHICH),
    st.tuples(st.just("restore"), NAMES, WHICH, KINDS, st.booleans()),
    st.tuples(st.just("force"), NAMES, WHICH),
    st.tuples(st.just("stray"), WHICH, st.booleans()),
    st.tuples(st.just("old_disk"), WHICH, st.integers(1, 3)),
)


@dataclass(eq=False)
class Disk:
    """One identity. A forced start begins another, and leaves this one as an old disk."""

    kind: str
    store: MemoryStore = field(default_factory=MemoryStore)
    earlier: list = field(default_factory=list)  # Its records before each time that it served.
    has_lost: bool = False
    succeeds: set = field(default_factory=set)  # The disks that it was made from, or in the place of.


class World:
    def __init__(self, folder):
        self.folder, self.disks, self.backups = folder, [Disk("real")], []
        self.seen = defaultdict(set)  # For each name, the disks that it has served.
        self.last, self.origins = {}, {}  # The disk of each name, and of each backup.
        self.confirmed = defaultdict(list)
        self.keys = (f"request/{number}" for number in itertools.count())

    def disk(self, which):
        return self.disks[-1 - which % len(self.disks)]

    def coordinator(self, name, disk):
        return Coordinator(self.folder, name, disk.store, process="front")

    async def serve(self, name, which, beats):
        disk, seen, last = self.disk(which), self.seen[name], self.last.get(name)
        is_barred = last and last.kind == "real" and disk.kind == "trial"
        is_foreign = last and last is not disk and last not in disk.succeeds
        was_doubted = await is_doubted(disk)
        later = [each for each in seen if self.disks.index(each) > self.disks.index(disk)]
        lacks_its_writes = any(key not in disk.store.records for key in self.confirmed[name, disk])
        is_stale = lacks_its_writes and not later
        before, coordinator = dict(disk.store.records), self.coordinator(name, disk)
        try:
            for _ in range(beats):
                await coordinator.serve()
                await coordinator.store.put_if_absent(key := next(self.keys), b"")
                self.confirmed[name, disk].append(key)
                seen.add(disk)
                self.last[name] = disk
        except StoreAway:
            assert was_doubted or is_barred or is_foreign or disk.has_lost, "a sound store was refused"
            was_replaced = any(each.kind == "real" and disk in each.succeeds for each in seen)
            if not is_barred and (is_stale or was_replaced or (is_foreign and last.kind == "real")):
                assert await is_doubted(disk), "the others may serve a store that lacks writes"
            elif not (was_doubted or disk.has_lost):
                assert not await is_doubted(disk), "a trial stopped the others, or was stopped"
        else:
            assert not (was_doubted or later or lacks_its_writes), "a store that lacks writes was served"
            assert not (is_barred or is_foreign), "a folder chose between two stores"
            disk.earlier.append(before)

    async def back_up(self, which):
        if not await is_doubted(disk := self.disk(which)):
            self.backups.append(self.folder / f"backup-{len(self.backups)}")
            self.origins[self.backups[-1]] = disk
            await back_up(disk.store, self.backups[-1], "credit/", "credit/head")

    async def restore(self, name, which, kind, in_its_folder):
        file = self.backups[-1 - which % len(self.backups)]
        known = with_forebears(self.origins[file], in_its_folder and self.last.get(name))
        self.disks.append(disk := Disk(kind, succeeds=known))
        seen = identity.Witness(self.folder / name).read() if in_its_folder else None
        await restore(disk.store, file, seen, trial=kind == "trial")
        await self.serve(name, 0, 1)

    async def force(self, name, which):
        old = self.disk(which)
        self.disks.append(disk := Disk(old.kind, MemoryStore(dict(old.store.records))))
        disk.succeeds = with_forebears(old, self.last.get(name))
        await identity.set_back(disk.store, identity.new_id(), identity.Witness(self.folder / name).read())
        await self.serve(name, 0, 1)

    async def stray(self, which, bootstrap):
        """A new coordinator makes an empty store at a mistyped address, and is then given the right one."""
        name, disk = next(self.keys).replace("/", "-"), self.disk(which)
        await Coordinator(self.folder, name, MemoryStore(), bootstrap, process="front").serve()
        before = dict(disk.store.records)
        with pytest.raises(StoreAway):
            await self.coordinator(name, disk).serve()
        assert disk.store.records == before, "a stray folder stopped the others"

    async def old_disk(self, which, back):
        if len((disk := self.disk(which)).earlier) > back:
            disk.store.records = disk.earlier[-back]
            disk.earlier, disk.has_lost = disk.earlier[:-back], True


def with_forebears(*disks):
    return {each for disk in disks if disk for each in (disk, *disk.succeeds)}


async def is_doubted(disk):
    found = await identity.read(disk.store)
    return bool(found and found.doubted)


async def live_through(folder, history):
    world = World(folder)
    for name in "aba":
        await world.serve(name, 0, 1)
    await world.back_up(0)
    for step, *arguments in history:
        await getattr(world, step)(*arguments)
    for which, name in itertools.product(reversed(range(len(world.disks))), "abc"):
        await world.serve(name, which, 1)


def restores(*kinds, meanwhile):
    """`a` serves one restore after another, and `b` the first store before it returns."""
    return [*(("restore", "a", 0, kind, True) for kind in kinds), ("serve", "b", len(kinds), meanwhile)]


@settings(max_examples=150)
@given(st.lists(STEPS, max_size=12))
@example([("stray", 0, False), ("stray", 0, True)])
@example(restores("trial", "trial", meanwhile=1))
@example(restores("trial", "trial", "trial", meanwhile=1))
@example(restores("real", "trial", meanwhile=5))
@example(restores("trial", "real", "trial", meanwhile=5))
@example([("serve", "b", 0, 5), ("restore", "a", 0, "trial", True)])
@example([("force", "a", 0), ("restore", "a", 0, "real", False)])
@example(
    [
        *(("restore", name, 0, "real", False) for name in "ca"),
        ("back_up", 0),
        ("restore", "c", 0, "trial", True),
    ]
)
def test_no_history_has_a_store_served_that_lacks_writes_or_a_sound_one_stopped(history):
    clock = SimpleNamespace(time=itertools.count(2 * 10**9, 60).__next__)
    with (
        tempfile.TemporaryDirectory() as folder,
        mock.patch.object(guard, "TRUSTED_S", 0),
        mock.patch.object(identity, "time", clock),
        mock.patch("os.fsync"),
    ):
        asyncio.run(live_through(Path(folder), history))
