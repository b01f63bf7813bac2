"""The web pages, from the package's own files."""

from functools import cache
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from shoal.front.http import json_response
from shoal.model.experts import expert
from shoal.model.experts.compact import KNOWN_BINDING, compact
from shoal.model.experts.known_calls import known_calls
from shoal.version import __version__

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
# It shows what a model wrote, and holds a key.
_CHAT_HEADERS = _HEADERS | {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src http: https:; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "Referrer-Policy": "no-referrer",
}


def _file(path: Path) -> Handler:
    async def serve(request: web.Request) -> web.FileResponse:
        return web.FileResponse(path, headers=_CHAT_HEADERS if path.name == "chat.html" else _HEADERS)

    return serve


@cache
def _known_call() -> dict[str, object]:
    """The known-answer test, which a browser must pass before it volunteers."""
    expert.self_test()
    first, *others = (_with_answers(held, work) for (held,), work in known_calls())
    return {**first, "others": others}


def _with_answers(held: expert.Slice, work: bytes) -> dict[str, bytes]:
    arrays = held.gate_up, held.gate_up_scales, held.down, held.down_scales, held.sigmoid
    file = expert.encode_slice(held.layer, held.first_expert, *arrays, rounded=held.rounded)
    sums, proofs = expert.compute((held,), work)
    made = {"sums": sums, "proofs": proofs, "compact": compact((held,), work, proofs, KNOWN_BINDING)}
    return {"slice": file, "work": work, "binding": KNOWN_BINDING, **made}


async def _serve_known_call(request: web.Request) -> web.Response:
    return json_response(_known_call())


async def _serve_release(request: web.Request) -> web.Response:
    return json_response({"release": __version__}, headers=_HEADERS)


def _moved(name: str) -> Handler:
    async def serve(request: web.Request) -> web.Response:
        return web.Response(status=308, headers={"Location": f"../{name}"})  # A proxy may have added a path.

    return serve


def routes() -> list[web.RouteDef]:
    """Each file has a route of its own, so no part of a request ever becomes a path."""
    files = {f"/web/{path.relative_to(WEB).as_posix()}": path for path in WEB.rglob("*.*")}
    files |= {"/": WEB / "index.html", "/join": WEB / "join.html", "/chat": WEB / "chat.html"}
    files["/chat-offline.js"] = WEB / "chat/offline.js"  # A service worker acts only within its own folder.
    known_call = web.get("/web/known-call.json", _serve_known_call)
    release = web.get("/web/release.json", _serve_release)
    slashed = [web.get(f"/{name}/", _moved(name)) for name in ("chat", "join")]
    return [known_call, release, *slashed, *(web.get(url, _file(path)) for url, path in files.items())]
