"""Slices on disk, named by their hash. A download resumes where it stopped, also after a restart."""

import asyncio
import contextlib
import hashlib
import logging
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path

import aiohttp

from shoal.errors import BadInput
from shoal.model.experts.expert import Slice
from shoal.wire.messages import Offer
from shoal.worker.downlink import Downlink

log = logging.getLogger(__name__)

CHUNK_BYTES = 256 << 10
STALL_TIMEOUT = aiohttp.ClientTimeout(sock_connect=10, sock_read=30)


def _hash_of(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


class DiskShelf:
    def __init__(
        self, folder: Path, budget_bytes: int, session: aiohttp.ClientSession, downlink: Downlink | None
    ) -> None:
        self.slices: dict[str, Slice] = {}
        self._folder, self._session, self._downlink = folder, session, downlink
        folder.mkdir(parents=True, exist_ok=True)
        # The newest files stay if the budget has shrunk.
        files = [*folder.glob("*.slice"), *folder.glob("*.part")]
        for path in sorted(files, key=lambda path: path.stat().st_mtime, reverse=True):
            size_bytes = path.stat().st_size
            if size_bytes > budget_bytes or (path.suffix == ".slice" and _hash_of(path) != path.stem):
                log.info("dropped %s: it is damaged or does not fit the budget", path.name)
                path.unlink()
                continue
            budget_bytes -= size_bytes
            if path.suffix == ".slice":
                with contextlib.suppress(BadInput):
                    self._shelve(path)

    def size_bytes(self, slice_hash: str) -> int:
        return self._path(slice_hash).stat().st_size

    def remove(self, slice_hash: str) -> None:
        del self.slices[slice_hash]
        self._path(slice_hash).unlink()

    async def fetch(self, offer: Offer, origin: str, on_progress: Callable[[int], None]) -> None:
        path = self._path(offer.hash)
        part = path.with_suffix(".part")
        for abandoned in self._folder.glob("*.part"):
            if abandoned != part:
                abandoned.unlink()
        part.touch()
        if part.stat().st_size < offer.size_bytes:
            try:
                await self._receive(f"{origin}/{offer.hash}", part, offer.size_bytes, on_progress)
            except aiohttp.ClientError as error:
                raise ConnectionError(str(error)) from error
        if await asyncio.to_thread(_hash_of, part) != offer.hash:
            part.unlink()
            raise BadInput(f"the slice from {origin} does not match its hash {offer.hash[:12]}")
        part.replace(path)
        self._shelve(path)

    def _shelve(self, path: Path) -> None:
        try:
            self.slices[path.stem] = Slice.load(path)
        except BadInput:
            path.unlink()  # It would count against no budget.
            raise

    async def _receive(
        self, url: str, part: Path, size_bytes: int, on_progress: Callable[[int], None]
    ) -> None:
        headers = {"Range": f"bytes={part.stat().st_size}-"}
        async with self._session.get(url, headers=headers, timeout=STALL_TIMEOUT) as response:
            response.raise_for_status()
            with part.open("ab" if response.status == HTTPStatus.PARTIAL_CONTENT else "wb") as file:
                async for chunk in response.content.iter_chunked(CHUNK_BYTES):
                    if file.tell() + len(chunk) > size_bytes:
                        raise BadInput(f"{url} is longer than the {size_bytes} bytes that were granted")
                    file.write(chunk)
                    on_progress(file.tell())
                    if self._downlink:
                        await self._downlink.admit(len(chunk))

    def _path(self, slice_hash: str) -> Path:
        return self._folder / f"{slice_hash}.slice"
