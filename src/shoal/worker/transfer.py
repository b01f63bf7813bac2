"""One HTTP download of a slice, for either slice cache."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator
from http import HTTPStatus

import aiohttp

from shoal.errors import BadInput
from shoal.model.slice_store import stated_extent
from shoal.system.proxies import proxy_for
from shoal.worker.downlink import Downlink
from shoal.worker.host import Broken, Crawling, Silent

CHUNK_BYTES = 256 << 10
PAGE_BYTES = 256 << 10  # An answer that states no length is taken for an error page if it ends sooner.
# `connect` covers a proxy's answer too. It leaves time for another source before the market sees a stall.
STALL_TIMEOUT = aiohttp.ClientTimeout(connect=6, sock_read=30)
CRAWL_BYTES_PER_S = 50_000  # A slice would take over four hours.
FIRST_PERIOD_S = 30.0


class Pace:
    """Says when a source crawls, over however many connections. Another may do better, or the line is slow.

    So each try at a slice gets twice as long as the last, and even a server that begins anew gets to the end.
    """

    def __init__(self) -> None:
        self._url, self._period_s, self._began_s, self._size_bytes = "", FIRST_PERIOD_S, 0.0, 0

    def follow(self, url: str, *, resumes: bool) -> None:
        if url.rpartition("/")[2] != self._url.rpartition("/")[2]:
            self._period_s = FIRST_PERIOD_S
        if url != self._url or not resumes:
            self._url, self._began_s, self._size_bytes = url, time.monotonic(), 0

    @contextlib.contextmanager
    def held_back(self) -> Iterator[None]:
        """By this device, so the time does not count."""
        since_s = time.monotonic()
        yield
        self._began_s += time.monotonic() - since_s

    def crawls(self, size_bytes: int) -> bool:
        self._size_bytes += size_bytes
        if (waited_s := time.monotonic() - self._began_s) < self._period_s:
            return False
        is_slow = self._size_bytes < CRAWL_BYTES_PER_S * waited_s
        self._period_s *= 1 + is_slow
        self._began_s, self._size_bytes = self._began_s + waited_s, 0
        return is_slow


async def first_byte(session: aiohttp.ClientSession, url: str, size_bytes: int) -> None:
    """Raises unless the file begins to come. An error page may have any status."""
    headers = {"Range": "bytes=0-0", "Accept-Encoding": "identity"}
    try:
        async with session.get(url, headers=headers, timeout=STALL_TIMEOUT, proxy=proxy_for(url)) as response:
            response.raise_for_status()
            _, stated_bytes = stated_extent(response)
            if stated_bytes not in (None, size_bytes):
                raise ConnectionError(f"{url} has {stated_bytes:,} bytes, not {size_bytes:,}")
            await response.content.readexactly(1 if stated_bytes else min(size_bytes, PAGE_BYTES))
    except asyncio.IncompleteReadError as error:
        if response.status != HTTPStatus.PARTIAL_CONTENT or len(error.partial) != 1:
            raise ConnectionError(f"{url} is shorter than granted") from None
    except aiohttp.ClientError as error:
        raise _failure(error)(str(error)) from error


def _failure(error: aiohttp.ClientError) -> type[OSError]:
    return Silent if isinstance(error, TimeoutError) else ConnectionError


async def transfer(
    session: aiohttp.ClientSession,
    downlink: Downlink | None,
    url: str,
    wanted: range,
    write: Callable[[int, bytes], None],
    pace: Pace | None = None,
) -> None:
    """Gives `write` each chunk with its offset, in order. A server that ignores ranges begins at 0."""
    (pace := pace or Pace()).follow(url, resumes=wanted.start > 0)
    while (offset := await _transfer_part(session, downlink, url, wanted, write, pace)) is not None:
        wanted = range(offset, wanted.stop)


async def _transfer_part(
    session: aiohttp.ClientSession,
    downlink: Downlink | None,
    url: str,
    wanted: range,
    write: Callable[[int, bytes], None],
    pace: Pace,
) -> int | None:
    """Returns where to go on, if the server sent only a part of the range."""
    headers = {"Range": f"bytes={wanted.start}-", "Accept-Encoding": "identity"}  # It counts encoded bytes.
    offset = wanted.start
    try:
        async with session.get(url, headers=headers, timeout=STALL_TIMEOUT, proxy=proxy_for(url)) as response:
            response.raise_for_status()
            if response.status != HTTPStatus.PARTIAL_CONTENT:
                offset = 0
            async for chunk in response.content.iter_chunked(CHUNK_BYTES):
                if offset + len(chunk) > wanted.stop:
                    raise BadInput(f"{url} is longer than the {wanted.stop} bytes that were granted")
                write(offset, chunk)
                offset += len(chunk)
                if pace.crawls(len(chunk)) and offset < wanted.stop:
                    raise Crawling(f"{url} crawls")
                if downlink:
                    with pace.held_back():
                        await downlink.admit(len(chunk))
    except aiohttp.ClientError as error:
        raise (Broken if offset > wanted.start else _failure(error))(str(error)) from error
    is_part = response.status == HTTPStatus.PARTIAL_CONTENT and wanted.start < offset < wanted.stop
    return offset if is_part else None
