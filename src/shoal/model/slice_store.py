"""Reads slices from any HTTP server that has them at `<url>/<hash>`. The server is not trusted."""

import asyncio
import contextlib
import hashlib
import itertools
import mmap
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping
from functools import partial
from http import HTTPStatus

import aiohttp
from yarl import URL

from shoal.errors import BadInput
from shoal.model.format import SliceInfo
from shoal.system.proxies import proxy_for

TIMEOUT_S = 30.0
TIMEOUT = aiohttp.ClientTimeout(connect=6, sock_read=TIMEOUT_S)
LEAST_BYTES_PER_S = 250_000  # A slice that comes more slowly is given up.
BUFFER_BYTES = 1 << 20
PARALLEL_CHECKS = 16
PAUSES_S = 0.25, 0.5, 1.0, 2.0, 4.0, 8.0


class SliceStoreAway(BadInput):
    """Another try may do better."""


class WrongFile(BadInput):
    """The store has other bytes under that hash."""


def stated_extent(response: aiohttp.ClientResponse) -> tuple[int | None, int | None]:
    """Where the response begins, and the size of the whole file, as far as its headers say."""
    if response.status != HTTPStatus.PARTIAL_CONTENT:
        return 0, None if "Content-Encoding" in response.headers else response.content_length
    said = re.fullmatch(r"bytes (\d{1,20})-\d+/(\d{1,20})", response.headers.get("Content-Range", ""))
    return (int(said[1]), int(said[2])) if said else (None, None)


class SliceStore:
    def __init__(
        self, url: str, login: Mapping[str, str] | None = None, sign: Callable[[str], str] | None = None
    ) -> None:
        """A store that is not public needs the headers of a `login`, or an address signed for each hash."""
        self.url, self._login, self._sign = url.rstrip("/"), dict(login or {}), sign

    @contextlib.asynccontextmanager
    async def open(
        self, slice_hash: str, byte_range: str | None, buffer_bytes: int = BUFFER_BYTES
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Each request has its own session, so it carries none of a cluster's keys.

        A redirect is followed to the letter, since its address may be signed.
        """
        headers = {"Accept-Encoding": "identity"} | ({"Range": byte_range} if byte_range else {})
        url = URL(self._sign(slice_hash), encoded=True) if self._sign else URL(f"{self.url}/{slice_hash}")
        try:
            proxy = proxy_for(str(url))
        except OSError as error:
            raise aiohttp.ClientConnectionError(error) from None
        async with (
            aiohttp.ClientSession(
                timeout=TIMEOUT, read_bufsize=buffer_bytes, requote_redirect_url=False
            ) as session,
            session.get(url, headers=headers | self._login, proxy=proxy, raise_for_status=True) as response,
        ):
            yield response

    async def check_present(self, infos: Iterable[SliceInfo]) -> None:
        async def check(info: SliceInfo) -> None:
            async with self.open(info.hash, "bytes=0-0") as response:
                self._first_byte(info, response)

        waiting = iter(infos)
        while batch := list(itertools.islice(waiting, PARALLEL_CHECKS)):
            await asyncio.gather(*(self._insist(info, partial(check, info), TIMEOUT_S) for info in batch))

    async def read(self, info: SliceInfo) -> mmap.mmap:
        """The whole slice, verified. It may come in any number of parts."""
        data, limit_s = mmap.mmap(-1, info.size_bytes), TIMEOUT_S + info.size_bytes / LEAST_BYTES_PER_S
        await self._insist(info, partial(self._read_rest, info, data), limit_s, data.tell)
        if (await asyncio.to_thread(hashlib.sha256, data)).hexdigest() != info.hash:
            raise self._wrong(info)
        return data

    async def _insist(
        self,
        info: SliceInfo,
        attempt: Callable[[], Awaitable[None]],
        limit_s: float,
        reached_bytes: Callable[[], int] = int,
    ) -> None:
        """Tries again at once after an attempt that got further, and else after growing pauses."""
        clock = asyncio.get_running_loop().time
        deadline, farthest_bytes, pauses_s = clock() + limit_s, 0, list(PAUSES_S)
        while True:
            try:
                with self._explaining(info):
                    async with asyncio.timeout_at(deadline):
                        return await attempt()
            except SliceStoreAway:
                if reached_bytes() > farthest_bytes:
                    farthest_bytes, pauses_s = reached_bytes(), [0.0, *PAUSES_S]
                if not pauses_s or clock() >= deadline:
                    raise
            await asyncio.sleep(pauses_s.pop(0))

    async def _read_rest(self, info: SliceInfo, data: mmap.mmap) -> None:
        data.seek(min(data.tell(), info.size_bytes - 1))  # A response may break after its last byte.
        async with self.open(info.hash, f"bytes={data.tell()}-") as response:
            if (first := self._first_byte(info, response)) is not None:
                if first > data.tell():
                    raise aiohttp.ClientPayloadError("it sent another range than was asked for")
                data.seek(first)
            async for chunk, _ in response.content.iter_chunks():
                if data.tell() + len(chunk) > info.size_bytes:
                    raise self._wrong(info)
                data.write(chunk)
        if data.tell() < info.size_bytes:
            raise aiohttp.ClientPayloadError(
                f"{info.hash} ends after {data.tell():,} of {info.size_bytes:,} bytes"
            )

    def _first_byte(self, info: SliceInfo, response: aiohttp.ClientResponse) -> int | None:
        """Where the response begins, if it says. It must not be of a file of another size."""
        first, size_bytes = stated_extent(response)
        if size_bytes not in (None, info.size_bytes):
            raise WrongFile(
                f"{self.url}/{info.hash} does not have that hash: it is sent with {size_bytes:,} bytes, "
                f"not {info.size_bytes:,}. Check the server, or run `shoal model upload`"
            )
        return first

    def _wrong(self, info: SliceInfo) -> WrongFile:
        return WrongFile(
            f"{self.url}/{info.hash} does not have that hash: move it aside, and upload a good copy"
        )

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
            cause = re.sub(r"\?\S*", "", str(error))  # An address's query may be a signature.
            cause = cause or "it answers too slowly, or not at all"
            raise SliceStoreAway(f"the slice store {self.url} is away: {cause}") from None
