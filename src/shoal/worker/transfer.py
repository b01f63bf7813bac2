"""One HTTP download of a slice, for either slice cache."""

import asyncio
from collections.abc import Callable
from http import HTTPStatus

import aiohttp

from shoal.errors import BadInput
from shoal.model.slice_store import stated_extent
from shoal.worker.downlink import Downlink
from shoal.worker.host import Broken, Silent
from shoal.worker.network import proxy_for

CHUNK_BYTES = 256 << 10
PAGE_BYTES = 256 << 10  # An answer that states no length is taken for an error page if it ends sooner.
# `connect` covers a proxy's answer too. It leaves time for another source before the market sees a stall.
STALL_TIMEOUT = aiohttp.ClientTimeout(connect=6, sock_read=30)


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
) -> None:
    """Gives `write` each chunk with its offset, in order. A server that ignores ranges begins at 0."""
    while (offset := await _transfer_part(session, downlink, url, wanted, write)) is not None:
        wanted = range(offset, wanted.stop)


async def _transfer_part(
    session: aiohttp.ClientSession,
    downlink: Downlink | None,
    url: str,
    wanted: range,
    write: Callable[[int, bytes], None],
) -> int | None:
    """Returns where to go on, if the server chose to send only a part of the range."""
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
                if downlink:
                    await downlink.admit(len(chunk))
    except aiohttp.ClientError as error:
        raise (Broken if offset > wanted.start else _failure(error))(str(error)) from error
    is_part = response.status == HTTPStatus.PARTIAL_CONTENT and wanted.start < offset < wanted.stop
    return offset if is_part else None
