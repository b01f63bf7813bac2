"""Slices on disk, named by their hash. A download resumes where it stopped, also after a restart.

A slice is read into memory and hashed there. Its file may then be damaged, deleted or locked without harm.
"""

import asyncio
import contextlib
import errno
import hashlib
import logging
import mmap
import os
import re
import shutil
from collections.abc import Callable, Container, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp

from shoal.errors import BadInput
from shoal.model.experts.expert import Slice
from shoal.model.format import hash_file
from shoal.wire.messages import MAX_SLICES, Offer
from shoal.worker.downlink import Downlink
from shoal.worker.host import DiskFull
from shoal.worker.transfer import Pace, first_byte, transfer

log = logging.getLogger(__name__)

# What is left free of a disk: this much, or this share of a small one.
DISK_RESERVE_BYTES, DISK_RESERVE_SHARE = 10**9, 0.1
MIN_MAPPED_BYTES = 64 << 20  # Each mapping holds a file open.
OWN_FILE = re.compile(r"[0-9a-f]{64}\.(slice|part)")


def disk_room_bytes(folder: Path) -> int:
    try:
        usage = shutil.disk_usage(folder)
    except FileNotFoundError:
        usage = shutil.disk_usage(folder.parent)
    return usage.free - min(DISK_RESERVE_BYTES, int(DISK_RESERVE_SHARE * usage.total))


def stored_files(folder: Path, pattern: str = "*") -> dict[Path, os.stat_result]:
    """Only the worker's own. The folder may hold its owner's files too, and may be deleted meanwhile."""
    files = {}
    with contextlib.suppress(FileNotFoundError):
        for path in folder.glob(pattern):
            if OWN_FILE.fullmatch(path.name):
                with contextlib.suppress(FileNotFoundError):
                    files[path] = path.stat()
    return files


class DiskCache:
    def __init__(
        self,
        folder: Path,
        budget_bytes: int,
        session: aiohttp.ClientSession,
        downlink: Downlink | None,
        *,
        for_gpu: bool = False,
        is_unwanted: Callable[[], bool] = bool,
        only: Container[str] | None = None,
    ) -> None:
        """Trims the folder, and reads its slices or `only` some, unless it `is_unwanted` meanwhile.

        `for_gpu` maps large slices, since a GPU may have more memory than its host.
        """
        self.slices: dict[str, Slice] = {}
        self._folder, self._session, self._downlink, self._for_gpu = folder, session, downlink, for_gpu
        self._budget_bytes, self._pace = budget_bytes, Pace()
        self._sizes: dict[str, int] = {}
        self._contents: dict[str, mmap.mmap] = {}  # What each slice is a view of, unless its file is mapped.
        self._loader = ThreadPoolExecutor(1)  # A load that was cancelled ends before the next begins.
        self._undeleted: set[Path] = set()
        self._fileless: set[str] = set()  # They have made way for a download, and are still in memory.
        folder.mkdir(parents=True, exist_ok=True)
        # The newest files stay if the budget has shrunk.
        for path, stat in sorted(stored_files(folder).items(), key=lambda file: -file[1].st_mtime):
            if is_unwanted():
                break
            size_bytes = stat.st_size
            if size_bytes > budget_bytes or len(self.slices) == MAX_SLICES:
                self._delete(path)
            elif path.suffix == ".part" or (only is not None and path.stem not in only):
                budget_bytes -= size_bytes
            elif self._restore(path):
                self._sizes[path.stem] = size_bytes
                budget_bytes -= size_bytes

    def size_bytes(self, slice_hash: str) -> int:
        return self._sizes[slice_hash]

    def remove(self, slice_hash: str) -> None:
        del self.slices[slice_hash], self._sizes[slice_hash]
        self._contents.pop(slice_hash, None)
        self._fileless.discard(slice_hash)
        self._delete(self._path(slice_hash))

    def release(self) -> None:
        """Gives the memory back, whoever still refers to this slice cache. The files stay."""
        self.slices.clear()
        self._contents.clear()
        self._fileless.clear()

    async def recheck(self) -> None:
        """Slices are hashed where they lie, so calls go on and none is in memory twice."""
        remapped = {}  # A GPU's copy can't be hashed, so it is made anew.
        for slice_hash in list(self.slices):
            path = self._path(slice_hash)
            try:
                if slice_hash not in self._fileless:
                    _expect_hash(path, await asyncio.to_thread(hash_file, path))
                if slice_hash in self._contents:
                    _expect_hash(path, await asyncio.to_thread(_hash, self._contents[slice_hash]))
                else:
                    remapped[slice_hash] = Slice.load(path)
            except (OSError, BadInput) as error:
                log.warning("Dropped a stored slice: %s", error)
                self.remove(slice_hash)
        self.slices |= remapped

    async def ask_for(self, offer: Offer, origin: str) -> None:
        await first_byte(self._session, f"{origin}/{offer.hash}", offer.size_bytes)

    async def fetch(self, offer: Offer, origin: str, on_progress: Callable[[int], None]) -> None:
        with self._naming_a_full_disk():
            part = await self._fetch_part(offer, origin, on_progress)
            part.replace(path := self._path(offer.hash))
            self._undeleted.discard(part)
            self._sizes[offer.hash] = offer.size_bytes
            await self._shelve(path)

    def worth_deleting(self, spares: list[str], offer: Offer) -> list[str]:
        kept, files = self.slices.keys() - spares, stored_files(self._folder)
        sizes = [(path.stem, stat.st_size) for path, stat in files.items() if path.stem not in kept]
        if (offer.hash, offer.size_bytes) not in sizes:
            self._expect_room(offer.size_bytes - sum(size_bytes for _, size_bytes in sizes))
        return [each for each in spares if each not in self._fileless]

    async def fetch_beside(
        self, leaving: Iterable[str], offer: Offer, origin: str, on_progress: Callable[[int], None]
    ) -> None:
        if not (leaving := set(leaving)) <= self._contents.keys():
            return  # A mapped slice is its file.
        self._fileless |= leaving
        for slice_hash in leaving:
            self._delete(self._path(slice_hash))
        with self._naming_a_full_disk():
            part = await self._fetch_part(offer, origin, on_progress)
        if (digest := await asyncio.to_thread(hash_file, part)) != offer.hash:
            self._delete(part)
        _expect_hash(part, digest)

    async def keep(self, wanted: Iterable[str]) -> None:
        for slice_hash in self._fileless.intersection(wanted):
            path, size_bytes = self._path(slice_hash), self._sizes[slice_hash]
            part = path.with_suffix(".part")
            try:
                self._make_room(part, size_bytes)
                self._expect_room(size_bytes)
                await asyncio.to_thread(part.write_bytes, self._contents[slice_hash])
                part.replace(path)
            except (OSError, DiskFull) as error:
                log.info("A slice stays in memory alone: %s", error)
                self._delete(part)
            else:
                self._fileless.remove(slice_hash)
                self._undeleted.discard(path)

    @contextlib.contextmanager
    def _naming_a_full_disk(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):  # The free space may not show a quota.
                raise DiskFull(f"the disk of {self._folder} is full: {error.strerror}") from error
            raise

    async def _fetch_part(self, offer: Offer, origin: str, on_progress: Callable[[int], None]) -> Path:
        path = self._path(offer.hash)
        part = path.with_suffix(".part")
        self._folder.mkdir(parents=True, exist_ok=True)
        if path.exists():  # Its loading was cancelled, or it could not be deleted.
            path.replace(part)
        for unwanted in self._undeleted - {part}:
            self._delete(unwanted)
        self._make_room(part, offer.size_bytes)
        part.touch()
        loaded_bytes = part.stat().st_size
        on_progress(min(loaded_bytes, offer.size_bytes))
        if loaded_bytes < offer.size_bytes:
            await self._receive(f"{origin}/{offer.hash}", part, offer.size_bytes, on_progress)
        return part

    def _make_room(self, part: Path, size_bytes: int) -> None:
        """Other unfinished downloads stay while there is room for them, the newest longest."""
        parts = stored_files(self._folder, "*.part")
        loaded_bytes = parts.pop(part).st_size if part in parts else 0
        room_bytes = min(
            self._budget_bytes - sum(map(self._sizes.__getitem__, self.slices.keys() - self._fileless)),
            disk_room_bytes(self._folder) + loaded_bytes + sum(stat.st_size for stat in parts.values()),
        )
        for path, stat in sorted(parts.items(), key=lambda file: -file[1].st_mtime):
            if 0 < stat.st_size <= room_bytes - size_bytes:
                room_bytes -= stat.st_size
            else:
                self._delete(path)

    async def _shelve(self, path: Path) -> None:
        self._undeleted.add(path)  # If this is cancelled, it would count against no budget.
        self._put(path, *await asyncio.wrap_future(self._loader.submit(self._load, path)))
        self._undeleted.discard(path)

    def _restore(self, path: Path) -> bool:
        try:
            self._put(path, *self._load(path))
        except (OSError, BadInput) as error:
            log.warning("Dropped a stored slice: %s", error)
            return False
        return True

    def _put(self, path: Path, held: Slice, contents: mmap.mmap | None) -> None:
        self.slices[path.stem] = held
        if contents:
            self._contents[path.stem] = contents

    def _load(self, path: Path) -> tuple[Slice, mmap.mmap | None]:
        try:
            if self._for_gpu and path.stat().st_size >= MIN_MAPPED_BYTES:
                _expect_hash(path, hash_file(path))
                return Slice.load(path), None
            data = _read(path)
            _expect_hash(path, _hash(data))
            return Slice.from_bytes(data), data
        except (OSError, BadInput):
            self._delete(path)  # It would count against no budget.
            raise

    def _delete(self, path: Path) -> None:
        """Windows refuses while a file is mapped or open elsewhere, so the next download tries again."""
        self._undeleted.add(path)
        with contextlib.suppress(OSError):
            path.unlink(missing_ok=True)
            self._undeleted.discard(path)

    async def _receive(
        self, url: str, part: Path, size_bytes: int, on_progress: Callable[[int], None]
    ) -> None:
        start = part.stat().st_size
        self._expect_room(size_bytes - start)
        with part.open("r+b") as file:

            def write(offset: int, chunk: bytes) -> None:
                if not offset:
                    file.truncate(0)
                self._expect_room(len(chunk))
                file.seek(offset)
                file.write(chunk)
                on_progress(file.tell())

            await transfer(self._session, self._downlink, url, range(start, size_bytes), write, self._pace)

    def _expect_room(self, size_bytes: int) -> None:
        if disk_room_bytes(self._folder) < size_bytes:
            raise DiskFull(f"the disk of {self._folder} is nearly full")

    def _path(self, slice_hash: str) -> Path:
        return self._folder / f"{slice_hash}.slice"


def _read(path: Path) -> mmap.mmap:
    """Into pages of its own, which the system gets back. `malloc` keeps much of what is freed."""
    with path.open("rb") as file:
        data = mmap.mmap(-1, max(path.stat().st_size, 1), access=mmap.ACCESS_COPY)
        file.readinto(data)
    return data


def _hash(contents: mmap.mmap) -> str:
    return hashlib.sha256(contents).hexdigest()


def _expect_hash(path: Path, digest: str) -> None:
    if digest != path.stem:
        raise BadInput(f"slice {path.stem[:12]} does not match its hash")
