"""Slices on disk, named by their hash. A download resumes where it stopped, also after a restart.

A slice is read into memory and hashed there. Its file may then be damaged, deleted or locked without harm.
"""

import asyncio
import contextlib
import hashlib
import logging
import shutil
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path

import aiohttp

from shoal.errors import BadInput
from shoal.model.experts.expert import Slice
from shoal.model.format import hash_file
from shoal.wire.messages import Offer
from shoal.worker.downlink import Downlink
from shoal.worker.host import CannotConnect
from shoal.worker.network import proxy_for

log = logging.getLogger(__name__)

CHUNK_BYTES = 256 << 10
STALL_TIMEOUT = aiohttp.ClientTimeout(sock_connect=10, sock_read=30)
UNREACHABLE = aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError, aiohttp.ClientHttpProxyError
# What is left free of a disk: this much, or this share of a small one.
DISK_RESERVE_BYTES, DISK_RESERVE_SHARE = 10**9, 0.1
MIN_MAPPED_BYTES = 64 << 20  # Each mapping holds a file open.


def disk_room_bytes(folder: Path) -> int:
    usage = shutil.disk_usage(folder)
    return usage.free - min(DISK_RESERVE_BYTES, int(DISK_RESERVE_SHARE * usage.total))


def stored_files(folder: Path) -> list[Path]:
    return [*folder.glob("*.slice"), *folder.glob("*.part")]


class DiskShelf:
    def __init__(
        self,
        folder: Path,
        budget_bytes: int,
        session: aiohttp.ClientSession,
        downlink: Downlink | None,
        *,
        for_gpu: bool = False,
    ) -> None:
        """`for_gpu` maps large slices, since a card may have more memory than its host."""
        self.slices: dict[str, Slice] = {}
        self._folder, self._session, self._downlink, self._for_gpu = folder, session, downlink, for_gpu
        self._sizes: dict[str, int] = {}
        self._undeleted: set[Path] = set()
        folder.mkdir(parents=True, exist_ok=True)
        # The newest files stay if the budget has shrunk.
        for path in sorted(stored_files(folder), key=lambda path: path.stat().st_mtime, reverse=True):
            size_bytes = path.stat().st_size
            if size_bytes > budget_bytes:
                self._delete(path)
            elif path.suffix == ".part":
                budget_bytes -= size_bytes
            elif held := self._load_if_whole(path):
                self.slices[path.stem], self._sizes[path.stem] = held, size_bytes
                budget_bytes -= size_bytes

    def size_bytes(self, slice_hash: str) -> int:
        return self._sizes[slice_hash]

    def remove(self, slice_hash: str) -> None:
        del self.slices[slice_hash], self._sizes[slice_hash]
        self._delete(self._path(slice_hash))

    async def recheck(self) -> None:
        for slice_hash in list(self.slices):
            del self.slices[slice_hash]  # First, or it would be in memory twice.
            try:
                await self._shelve(self._path(slice_hash))
            except (OSError, BadInput) as error:
                log.warning("Dropped a stored slice: %s", error)

    async def fetch(self, offer: Offer, origin: str, on_progress: Callable[[int], None]) -> None:
        path = self._path(offer.hash)
        part = path.with_suffix(".part")
        self._folder.mkdir(parents=True, exist_ok=True)
        if path.exists():  # Its loading was cancelled, or it could not be deleted.
            path.replace(part)
        for unwanted in {*self._undeleted, *self._folder.glob("*.part")} - {part}:
            self._delete(unwanted)
        part.touch()
        loaded_bytes = part.stat().st_size
        on_progress(min(loaded_bytes, offer.size_bytes))
        if loaded_bytes < offer.size_bytes:
            try:
                await self._receive(f"{origin}/{offer.hash}", part, offer.size_bytes, on_progress)
            except UNREACHABLE as error:
                raise CannotConnect(str(error)) from error
            except aiohttp.ClientError as error:
                raise ConnectionError(str(error)) from error
        part.replace(path)
        self._undeleted.discard(part)
        self._sizes[offer.hash] = offer.size_bytes
        await self._shelve(path)

    async def _shelve(self, path: Path) -> None:
        self._undeleted.add(path)  # If this is cancelled, it would count against no budget.
        self.slices[path.stem] = await asyncio.to_thread(self._load, path)
        self._undeleted.discard(path)

    def _load_if_whole(self, path: Path) -> Slice | None:
        try:
            return self._load(path)
        except (OSError, BadInput) as error:
            log.warning("Dropped a stored slice: %s", error)
            return None

    def _load(self, path: Path) -> Slice:
        try:
            if self._for_gpu and path.stat().st_size >= MIN_MAPPED_BYTES:
                _expect_hash(path, hash_file(path))
                return Slice.load(path)
            data = path.read_bytes()
            _expect_hash(path, hashlib.sha256(data).hexdigest())
            return Slice.from_bytes(data)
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
        request = self._session.get(
            url, headers={"Range": f"bytes={start}-"}, timeout=STALL_TIMEOUT, proxy=proxy_for(url)
        )
        async with request as response:
            response.raise_for_status()
            with part.open("ab" if response.status == HTTPStatus.PARTIAL_CONTENT else "wb") as file:
                async for chunk in response.content.iter_chunked(CHUNK_BYTES):
                    if file.tell() + len(chunk) > size_bytes:
                        raise BadInput(f"{url} is longer than the {size_bytes} bytes that were granted")
                    self._expect_room(len(chunk))
                    file.write(chunk)
                    on_progress(file.tell())
                    if self._downlink:
                        await self._downlink.admit(len(chunk))

    def _expect_room(self, size_bytes: int) -> None:
        if disk_room_bytes(self._folder) < size_bytes:
            raise BadInput(f"the disk of {self._folder} is nearly full")

    def _path(self, slice_hash: str) -> Path:
        return self._folder / f"{slice_hash}.slice"


def _expect_hash(path: Path, digest: str) -> None:
    if digest != path.stem:
        raise BadInput(f"slice {path.stem[:12]} does not match its hash")
