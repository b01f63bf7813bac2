"""How a model's files are sent, by the origin and by the front."""

from pathlib import Path

import aiohttp
from aiohttp import web
from aiohttp.abc import AbstractStreamWriter

from shoal.cluster.bans import Bans
from shoal.cluster.origin.depot import CHUNK_BYTES
from shoal.cluster.public.strangers import Stranger, Visit
from shoal.model.slice_store import SliceStore

CHUNKS_OF_AN_ADDRESS_BYTES, LEAST_CHUNK_BYTES = 4 << 20, 16 << 10
PROXY_CHUNK_BYTES = 256 << 10  # The connection to the store buffers twice as much.
FILE = "{file:[0-9a-f]{64}}"
CORS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "Range",
    "Access-Control-Expose-Headers": "Content-Range",
}


class _Download(web.FileResponse):
    """It is sent after its handler has returned. An address that has the port to itself may use all of it."""

    stranger: Stranger | None = None

    async def prepare(self, request: web.BaseRequest) -> AbstractStreamWriter | None:
        sending = super().prepare(request)
        return await (self.stranger.paced(sending, self.stranger.has_company) if self.stranger else sending)


def send_file(
    path: Path, allowed: bool, chunk_bytes: int = CHUNK_BYTES, stranger: Stranger | None = None
) -> web.FileResponse:
    if not allowed or not path.exists():
        raise web.HTTPNotFound(headers=CORS)
    headers = CORS | {"Cache-Control": "public, max-age=31536000, immutable"}
    download = _Download(path, chunk_bytes, headers=headers)
    download.stranger = stranger
    return download


def send_to_stranger(request: web.Request, path: Path, allowed: bool, bans: Bans) -> web.FileResponse:
    chunk_bytes = _admit(request, bans)
    return send_file(path, allowed, chunk_bytes, Visit.of(request).stranger)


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
