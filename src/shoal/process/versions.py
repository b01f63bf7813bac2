"""Which of the map's versions one process can run. What meets a damaged file is tried again."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from shoal.cluster.library import Library
from shoal.model.format import Damaged
from shoal.process.trunk_link import TrunkEnded
from shoal.wire.cluster_map import ClusterMap

log = logging.getLogger(__name__)

RETRY_S = 1.0


class Versions:
    def __init__(self, library: Library, on_change: Callable[[], None]) -> None:
        self.map: ClusterMap | None = None
        self._library, self._on_change = library, on_change
        self._followers: list[Callable[[ClusterMap], None]] = []
        self._loads: list[Callable[[str], Awaitable[object]]] = []
        self._loaded: set[tuple[int, str]] = set()  # Each load's index, with a version.
        self._unfollowed: set[str] = set()  # A follower could not read a manifest or keys of these.
        self._complaints: set[str] = set()
        self._due = asyncio.Event()

    @property
    def runnable(self) -> list[str]:
        """None until the process has said what it needs."""
        if self.map is None or not (self._followers or self._loads):
            return []
        lacking = self._unfollowed | {version for _, version in self._pending()}
        return [version for version in self.map.versions if version not in lacking]

    def add_follower(self, follower: Callable[[ClusterMap], None]) -> None:
        self._followers.append(follower)
        self._deliver()

    def add_load(self, load: Callable[[str], Awaitable[object]]) -> None:
        self._loads.append(load)
        self._due.set()

    def follow(self, cluster_map: ClusterMap) -> None:
        self.map = cluster_map
        self._due.set()
        self._deliver()

    async def run(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RETRY_S):
                    await self._due.wait()
            self._due.clear()
            for index, version in self._pending():
                await self._load(index, version)
            if self._unfollowed:
                self._deliver()

    def _pending(self) -> list[tuple[int, str]]:
        """The serving version first."""
        if self.map is None:
            return []
        versions = sorted(self.map.versions, key=[self.map.serving].count, reverse=True)
        wanted = [(index, version) for version in versions for index in range(len(self._loads))]
        return [each for each in wanted if each not in self._loaded]

    async def _load(self, index: int, version: str) -> None:
        try:
            await self._loads[index](version)
        except Damaged as damage:
            self._report(damage)
        except TrunkEnded as error:  # This version may be the cause, so the others go on.
            log.error("%s before it had loaded version %s; trying again", error, version)
        except MemoryError as error:
            self._complain(f"version {version} does not fit the memory: {error}; trying again")
        else:
            self._loaded.add((index, version))
            self._deliver()  # It may have retired meanwhile.

    def _deliver(self) -> None:
        if self.map is None:
            return
        versions = self.map.versions
        self._loaded = {(index, version) for index, version in self._loaded if version in versions}
        self._unfollowed = set()
        with self._library.noting_missed_keys() as missed:
            for follower in self._followers:
                try:
                    follower(self.map)
                except Damaged as damage:
                    self._report(damage)
                    self._unfollowed = set(versions)
        if missed:
            self._unfollowed.update(version for version in versions if self._needs_any(version, missed))
        self._on_change()

    def _needs_any(self, version: str, file_hashes: set[str]) -> bool:
        manifest = self._library.manifest(version)
        return manifest is None or not file_hashes.isdisjoint(manifest.files())

    def _report(self, damage: Damaged) -> None:
        self._library.doubt(damage.path)
        self._complain(f"{damage}; waiting for its repair")

    def _complain(self, complaint: str) -> None:
        if complaint not in self._complaints:
            self._complaints.add(complaint)
            log.error("%s", complaint)
