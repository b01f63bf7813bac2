"""How a model's files are sent, by the origin and by the front."""

from pathlib import Path

from aiohttp import web

from shoal.cluster.origin.depot import CHUNK_BYTES

FILE = "{file:[0-9a-f]{64}}"
CORS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "Range",
    "Access-Control-Expose-Headers": "Content-Range",
}


def send_file(path: Path, allowed: bool) -> web.FileResponse:
    if not allowed or not path.exists():
        raise web.HTTPNotFound(headers=CORS)
    headers = CORS | {"Cache-Control": "public, max-age=31536000, immutable"}
    return web.FileResponse(path, CHUNK_BYTES, headers=headers)
