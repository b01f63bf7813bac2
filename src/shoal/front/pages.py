"""The web pages, from the package's own files."""

from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

WEB = Path(__file__).with_name("web")

# Scripts come from this front alone. Connections go anywhere, since other coordinators, origins
# and dispatchers each have a host and a port of their own.
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src * ws: wss:; "
        "base-uri 'none'; frame-ancestors 'none'"
    ),
    "Cache-Control": "no-cache",
}


def _file(path: Path) -> Handler:
    async def serve(request: web.Request) -> web.FileResponse:
        return web.FileResponse(path, headers=_HEADERS)

    return serve


def routes() -> list[web.RouteDef]:
    """Each file has a route of its own, so no part of a request ever becomes a path."""
    files = {f"/web/{path.relative_to(WEB).as_posix()}": path for path in WEB.rglob("*.*")}
    files |= {"/": WEB / "index.html", "/join": WEB / "join.html"}
    return [web.get(url, _file(path)) for url, path in files.items()]
