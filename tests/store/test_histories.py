"""The invariants of `shoal.store.mark`, over drawn histories of writes, backups, restores and old disks.

The coordinators are the real guards and witnesses. What they must do is worked out from the history alone.
"""

import asyncio
import itertools
import tempfile
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from hypothesis import example, given, settings
from hypothesis import strategies as st

from shoal.store import guard, mark, pace
from shoal.store.backup import back_up, restore
from shoal.store.base import StoreAway
from tests.store.fakes import MemoryStore
from tests.store.test_mark import Coordinator

NAMES, PLACES = st.sampled_from("abc"), st.sampled_from(["home", "spare", "another"])
WHICH = st.integers(0, 3)  # Counts back from the latest store, or backup.
SERVE = st.tuples(st.just("serve"), NAMES, WHICH, st.integers(1, 5))
STEPS = st.one_of(
    SERVE,
    SERVE,
    st.tuples(st.just("back_up"), WHICH),
    st.tuples(st.just("restore"), NAMES, WHICH, PLACES, st.booleans()),
    st.tuples(st.just("force"), NAMES, WHICH),
    st.tuples(st.just("old_disk"), WHICH, st.integers(1, 3)),
)


@dataclass(eq=False)
class Disk:
    """One identity. A forced start begins another, and leaves this one as an old disk."""

    place: str
    store: MemoryStore = field(default_factory=MemoryStore)
    beats: Counter = field(default_factory=Counter)
    times: tuple = ()  # Of its beats, each with its name.
    earlier: list = field(
        default_factory=list
    )  # Its records, beats and times before each time that it served.
    has_lost: bool = False


class World:
    def __init__(self, folder):
        self.folder, self.disks, self.backups = folder, [Disk("home")], []
        self.seen = defaultdict(dict)  # For each name, the disks that it served in turn, with their beats.
        self.confirmed = defaultdict(list)
        self.clock, self.since = itertools.count(), {}  # When each name first served each disk.
        self.keys = (f"request/{number}" for number in itertools.count())

    def disk(self, which):
        return self.disks[-1 - which % len(self.disks)]

    def coordinator(self, name, disk):
        return Coordinator(self.folder, name, disk.store, process="front", host=disk.place)

    async def serve(self, name, which, beats):
        disk, seen = self.disk(which), self.seen[name]
        was_doubted = await is_doubted(disk)
        later = [each for each in seen if self.disks.index(each) > self.disks.index(disk)]
        lacks_its_writes = any(key not in disk.store.records for key in self.confirmed[name, disk])
        is_stale = lacks_its_writes and not later
        before, coordinator = (
            (dict(disk.store.records), disk.beats.copy(), disk.times),
            self.coordinator(name, disk),
        )
        try:
            for _ in range(beats):
                await coordinator.serve()
                await coordinator.store.put_if_absent(key := next(self.keys), b"")
                self.confirmed[name, disk].append(key)
                disk.beats[name] += 1
                disk.times += ((now := next(self.clock), name),)
                self.since.setdefault((name, disk), now)
                seen[disk] = disk.beats.copy()
        except StoreAway:
            assert was_doubted or later or disk.has_lost, "a sound store was refused"
            if is_stale or (later and disk in seen and not self.is_a_trial(name, disk, later)):
                assert await is_doubted(disk), "the others may serve a store that lacks writes"
            elif later and not (was_doubted or disk.has_lost) and self.is_a_trial(name, disk, later):
                assert not await is_doubted(disk), "a trial stopped the others"
        else:
            assert not (was_doubted or later or lacks_its_writes), "a store that lacks writes was served"
            disk.earlier.append(before)

    def is_a_trial(self, name, disk, later):
        """The table in docs/store.md."""
        seen = self.seen[name]
        if any(each.place == disk.place for each in later):
            return False
        if all(seen[each].keys().isdisjoint(disk.beats) for each in later):
            return True
        since = min(self.since[name, each] for each in later)
        beats = Counter(other for at, other in disk.times if at > since)
        meanwhile = max((beats & (disk.beats - seen[disk])).values(), default=0) if disk in seen else 0
        return 2 * meanwhile >= sum(seen[each][name] for each in later)

    async def back_up(self, which):
        if not await is_doubted(disk := self.disk(which)):
            self.backups.append(self.folder / f"backup-{len(self.backups)}")
            await back_up(disk.store, self.backups[-1], "credit/", "credit/head")

    async def restore(self, name, which, place, in_its_folder):
        self.disks.append(disk := Disk(place))
        seen = mark.Witness(self.folder / name).read() if in_its_folder else None
        await restore(disk.store, self.backups[-1 - which % len(self.backups)], seen)
        await self.serve(name, 0, 1)

    async def force(self, name, which):
        old = self.disk(which)
        self.disks.append(disk := Disk(old.place, MemoryStore(dict(old.store.records))))
        await mark.set_back(disk.store, mark.new_id(), mark.Witness(self.folder / name).read())
        await self.serve(name, 0, 1)

    async def old_disk(self, which, back):
        if len((disk := self.disk(which)).earlier) > back:
            disk.store.records, disk.beats, disk.times = disk.earlier[-back]
            disk.earlier, disk.has_lost = disk.earlier[:-back], True


async def is_doubted(disk):
    found = await mark.read(disk.store)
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


def restores_at(*places, meanwhile):
    """`a` serves one restore after another, and `b` the first store before it returns."""
    return [*(("restore", "a", 0, place, True) for place in places), ("serve", "b", len(places), meanwhile)]


@settings(max_examples=150)
@given(st.lists(STEPS, max_size=12))
@example(restores_at("spare", "another", meanwhile=1))
@example(restores_at("spare", "another", "spare", meanwhile=1))
@example(restores_at("home", "spare", meanwhile=5))
@example(restores_at("spare", "home", "another", meanwhile=5))
@example([("serve", "b", 0, 5), ("restore", "a", 0, "spare", True)])
@example([("force", "a", 0), ("restore", "a", 0, "home", False)])
@example(
    [
        *(("restore", name, 0, "home", False) for name in "ca"),
        ("back_up", 0),
        ("restore", "c", 0, "spare", True),
    ]
)
def test_no_history_has_a_store_served_that_lacks_writes_or_a_sound_one_stopped(history):
    clock = SimpleNamespace(time=itertools.count(2 * 10**9, 60).__next__)
    with (
        tempfile.TemporaryDirectory() as folder,
        mock.patch.object(guard, "TRUSTED_S", 0),
        mock.patch.object(mark, "time", clock),
        mock.patch.object(pace, "PAUSES_KEPT", 1000),  # By this clock each beat ends one.
        mock.patch("os.fsync"),
    ):
        asyncio.run(live_through(Path(folder), history))
