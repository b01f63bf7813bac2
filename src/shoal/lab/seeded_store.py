"""A slice store with no disk: it generates a seeded model's slices while it sends them."""

import asyncio
import contextlib
from http import HTTPStatus

from aiohttp import web

from shoal.errors import BadInput
from shoal.model.format import Manifest
from shoal.model.toy_slices import ToySlice, is_seeded
from shoal.origin.slice_routes import FILE


def seeded_store(manifest: Manifest) -> web.Application:
    if not is_seeded(manifest):
        raise BadInput(f"the slices of {manifest.name} don't follow from one seed")
    slices = manifest.slices_by_hash()

    async def send(request: web.Request) -> web.StreamResponse:
        if (info := slices.get(request.match_info["file"])) is None:
            raise web.HTTPNotFound
        wanted, response = _wanted(request, info.size_bytes), web.StreamResponse()
        if "Range" in request.headers:
            response.set_status(HTTPStatus.PARTIAL_CONTENT)
            response.headers["Content-Range"] = f"bytes {wanted[0]}-{wanted[-1]}/{info.size_bytes}"
        response.content_length = left = len(wanted)
        chunks = ToySlice.of(manifest, info).chunks(wanted.start)
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            while left and request.method == "GET":
                chunk = (await asyncio.to_thread(next, chunks))[:left]
                await response.write(chunk)
                left -= len(chunk)
        return response

    app = web.Application()
    app.router.add_get(f"/{FILE}", send)
    return app


def _wanted(request: web.Request, size_bytes: int) -> range:
    with contextlib.suppress(ValueError):
        if wanted := range(size_bytes)[request.http_range]:
            return wanted
    raise web.HTTPRequestRangeNotSatisfiable
