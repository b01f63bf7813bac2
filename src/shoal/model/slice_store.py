"""Reads slices from any HTTP server that has them at `<url>/<hash>`. The server is not trusted."""

import asyncio
import contextlib
import hashlib
import itertools
import mmap
from collections.abc import AsyncIterator, Iterable, Iterator
from http import HTTPStatus

import aiohttp

from shoal.errors import BadInput
from shoal.model.format import SliceInfo

PATIENCE_S = 30.0
TIMEOUT = aiohttp.ClientTimeout(connect=6, sock_read=PATIENCE_S)
LEAST_BYTES_PER_S = 250_000  # A slice that comes more slowly is given up.
BUFFER_BYTES = 1 << 20
PARALLEL_CHECKS = 16


class SliceStoreAway(BadInput):
    """Another try may do better."""


class SliceStore:
    def __init__(self, url: str) -> None:
        self.url = url.rstrip("/")

    @contextlib.asynccontextmanager
    async def open(
        self, slice_hash: str, byte_range: str | None, buffer_bytes: int = BUFFER_BYTES
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Each request has its own session, so it carries none of a cluster's keys."""
        headers = {"Accept-Encoding": "identity"} | ({"Range": byte_range} if byte_range else {})
        async with (
            aiohttp.ClientSession(timeout=TIMEOUT, read_bufsize=buffer_bytes) as session,
            session.get(f"{self.url}/{slice_hash}", headers=headers, raise_for_status=True) as response,
        ):
            yield response

    async def check_present(self, infos: Iterable[SliceInfo]) -> None:
        async def check(info: SliceInfo) -> None:
            with self._explaining(info):
                async with self.open(info.hash, "bytes=0-0"):
                    pass

        waiting = iter(infos)
        while batch := list(itertools.islice(waiting, PARALLEL_CHECKS)):
            await asyncio.gather(*map(check, batch))

    async def read(self, info: SliceInfo) -> mmap.mmap:
        """The whole slice, verified. A transfer that breaks resumes, as long as each gets further."""
        data, farthest = mmap.mmap(-1, info.size_bytes), 0
        deadline = asyncio.get_running_loop().time() + PATIENCE_S + info.size_bytes / LEAST_BYTES_PER_S
        with self._explaining(info):
            while True:
                try:
                    async with asyncio.timeout_at(deadline):
                        await self._read_rest(info, data)
                    break
                except (aiohttp.ClientError, TimeoutError):
                    if not farthest < data.tell() < info.size_bytes:
                        raise
                    farthest = data.tell()
        if (await asyncio.to_thread(hashlib.sha256, data)).hexdigest() != info.hash:
            raise self._wrong(info)
        return data

    async def _read_rest(self, info: SliceInfo, data: mmap.mmap) -> None:
        async with self.open(info.hash, f"bytes={data.tell()}-") as response:
            if response.status != HTTPStatus.PARTIAL_CONTENT:
                data.seek(0)
            async for chunk, _ in response.content.iter_chunks():
                if data.tell() + len(chunk) > info.size_bytes:
                    raise self._wrong(info)
                data.write(chunk)

    def _wrong(self, info: SliceInfo) -> BadInput:
        return BadInput(f"{self.url}/{info.hash} does not have that hash: delete it, and upload it again")

    @contextlib.contextmanager
    def _explaining(self, info: SliceInfo) -> Iterator[None]:
        try:
            yield
        except aiohttp.ClientResponseError as error:
            said = f"{self.url}/{info.hash} ({info.name}) answered {error.status}"
            if error.status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND):
                raise BadInput(f"{said}: run `shoal model upload`, and let anyone read the store") from None
            raise SliceStoreAway(said) from None
        except (aiohttp.ClientError, TimeoutError) as error:
            cause = str(error) or "it answers too slowly, or not at all"
            raise SliceStoreAway(f"the slice store {self.url} is away: {cause}") from None
