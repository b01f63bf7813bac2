"""How a model's files are sent, by the origin and by the front."""

import asyncio
import os
import time
from pathlib import Path
from typing import IO, Any

import aiohttp
from aiohttp import web
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter

from shoal.cluster.bans import Bans
from shoal.ingress.arrival import room_bytes
from shoal.ingress.strangers import Stranger, Visit
from shoal.model.slice_store import SliceStore
from shoal.origin.library_writer import CHUNK_BYTES
from shoal.origin.throughput import Throughput

CHUNKS_OF_AN_ADDRESS_BYTES, LEAST_CHUNK_BYTES = 4 << 20, 16 << 10
ROOMY_CHUNK_BYTES = 512 << 10  # Larger ones would make a long line of downloads look stalled.
PROXY_CHUNK_BYTES = 256 << 10  # The connection to the store buffers twice as much.
FILE = "{file:[0-9a-f]{64}}"
CORS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "Range",
    "Access-Control-Expose-Headers": "Content-Range",
}
FILE_HEADERS = CORS | {"Cache-Control": "public, max-age=31536000, immutable"}
THROUGHPUT = web.AppKey("throughput", Throughput)  # A front has none.


class _Download(web.FileResponse):
    """It is sent after its handler has returned. An address that has the port to itself may use all of it."""

    def __init__(self, path: Path, chunk_bytes: int, visit: Visit, stranger: Stranger) -> None:
        super().__init__(path, chunk_bytes, headers=FILE_HEADERS)
        self._visit, self._stranger = visit, stranger
        self._is_head_sent = False

    async def prepare(self, request: web.BaseRequest) -> AbstractStreamWriter | None:
        self._socket, stranger = request.get_extra_info("socket"), self._stranger
        assert isinstance(request, web.Request)
        self._throughput = request.app.get(THROUGHPUT) if request.secure else None
        return await stranger.paced(
            super().prepare(request), lambda: not self._is_head_sent and stranger.has_company()
        )

    async def _sendfile_fallback(
        self, writer: AbstractStreamWriter, fobj: IO[Any], offset: int, count: int
    ) -> AbstractStreamWriter:
        """Small chunks are dear. One that the kernel has room for may be large, as nothing here holds it."""
        assert isinstance(writer, StreamWriter)
        self._is_head_sent, end = True, offset + count
        while offset < end:
            async with self._stranger.making_chunk(self._visit):
                size_bytes = max(self._chunk_size, min(room_bytes(self._socket), ROOMY_CHUNK_BYTES))
                offset += await self._send_chunk(writer, fobj, offset, min(size_bytes, end - offset))
            await writer.drain()
        return writer

    async def _send_chunk(self, writer: StreamWriter, file: IO[Any], offset: int, size_bytes: int) -> int:
        chunk = await asyncio.to_thread(os.pread, file.fileno(), size_bytes, offset)
        if not chunk:
            raise ConnectionResetError("the file has become shorter")
        await self._stranger.paced(self._write(writer, chunk), self._stranger.has_company)
        return len(chunk)

    async def _write(self, writer: StreamWriter, chunk: bytes) -> None:
        began_s = time.thread_time()
        await writer.write(chunk, drain=False)
        if self._throughput:
            self._throughput.count(len(chunk), time.thread_time() - began_s)


def send_file(path: Path, allowed: bool) -> web.FileResponse:
    _check_found(path, allowed)
    return web.FileResponse(path, CHUNK_BYTES, headers=FILE_HEADERS)


def send_to_stranger(request: web.Request, path: Path, allowed: bool, bans: Bans) -> web.FileResponse:
    chunk_bytes, visit = _admit(request, bans), Visit.of(request)
    if not visit.stranger:
        return send_file(path, allowed)
    _check_found(path, allowed)
    return _Download(path, chunk_bytes, visit, visit.stranger)


def _check_found(path: Path, allowed: bool) -> None:
    if not allowed or not path.exists():
        raise web.HTTPNotFound(headers=CORS)


async def proxy_to_stranger(request: web.Request, store: SliceStore, bans: Bans) -> web.StreamResponse:
    """The bytes are not checked here, so no cache may keep them. The device checks them."""
    chunk_bytes = min(_admit(request, bans), PROXY_CHUNK_BYTES)
    reply = web.StreamResponse(headers=CORS | {"Cache-Control": "no-store"})
    try:
        async with store.open(request.match_info["file"], request.headers.get("Range"), chunk_bytes) as got:
            reply.set_status(got.status)
            reply.content_length = got.content_length
            if content_range := got.headers.get("Content-Range"):
                reply.headers["Content-Range"] = content_range
            await reply.prepare(request)
            async for chunk in got.content.iter_chunked(chunk_bytes):
                await reply.write(chunk)
    except (aiohttp.ClientError, TimeoutError):
        if not reply.prepared:
            raise web.HTTPBadGateway(headers=CORS) from None
        if request.transport:
            request.transport.close()  # The device keeps what has come, and resumes.
    return reply


def _admit(request: web.Request, bans: Bans) -> int:
    """A download that is not read holds a chunk, so an address with many connections gets small ones."""
    visit = Visit.of(request)
    if bans.has_address(visit.address):
        raise web.HTTPForbidden(headers=CORS)
    stranger = visit.stranger
    chunk_bytes = CHUNKS_OF_AN_ADDRESS_BYTES // len(stranger.visits) if stranger else CHUNK_BYTES
    chunk_bytes = min(max(chunk_bytes, LEAST_CHUNK_BYTES), CHUNK_BYTES)
    assert request.transport
    request.transport.set_write_buffer_limits(chunk_bytes)
    return chunk_bytes
