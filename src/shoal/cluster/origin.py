"""The origin: slices for the public, every file for peers, and the door for publishing."""

import asyncio
import contextlib
import hmac
from collections.abc import Callable

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from shoal.addresses import bind_host
from shoal.cluster.depot import CHUNK_BYTES, Depot, Interrupted
from shoal.cluster.keeper import Keeper
from shoal.cluster.role import Role, run_role
from shoal.cluster.secrets import admin_key
from shoal.cluster.slice_routes import CORS, FILE, send_file
from shoal.cluster.state import WANTED_KEY, Follow, overwrite
from shoal.errors import BadInput
from shoal.model.format import MAX_MANIFEST_BYTES, Damaged, Manifest
from shoal.model.text.tokenizer import Text
from shoal.model.trunk.weights import Weights
from shoal.store.base import StoreAway

VERSION = "{version:[0-9a-f]{64}}"
PEER_TIMEOUT = aiohttp.ClientTimeout(sock_connect=2, sock_read=5)
SHUTDOWN_S = 0.5  # Transfers resume elsewhere.


class Publishing:
    """Three PUTs: `<version>` offers a manifest, `<version>/<file>` a file, `<version>/wanted` commits."""

    def __init__(self, role: Role, depot: Depot, keeper: Keeper) -> None:
        self._depot, self._keeper, self._store = depot, keeper, role.open_store()
        guard = (
            _require(lambda: admin_key(role.settings), "the admin key")
            if role.settings.needs_keys
            else _refuse_pages
        )
        self.app = web.Application(middlewares=[guard, _explain])
        self.app.router.add_put(f"/{VERSION}", self._offer)
        self.app.router.add_put(f"/{VERSION}/{FILE}", self._receive)
        self.app.router.add_put(f"/{VERSION}/wanted", self._commit)

    async def _offer(self, request: web.Request) -> web.Response:
        """Answers with the files that are missing, and how many bytes of each have arrived."""
        version, depot = request.match_info["version"], self._depot
        self._keeper.offer(version)
        if not await depot.verify(version):
            await depot.receive(version, 0, MAX_MANIFEST_BYTES, request.content.iter_chunked(CHUNK_BYTES))
        sizes = self._manifest(request).files()
        missing = [name for name in sizes if not await depot.verify(name)]
        depot.check_room(sizes)
        return web.json_response({name: depot.received_bytes(name) for name in missing})

    async def _receive(self, request: web.Request) -> web.Response:
        name, offset = request.match_info["file"], request.query.get("offset", "0")
        size_bytes = self._manifest(request).files().get(name)
        if size_bytes is None or not offset.isdecimal() or len(offset) > 20:
            raise BadInput("the file is not in this version, or the offset is not a number of bytes")
        await self._depot.receive(name, int(offset), size_bytes, request.content.iter_chunked(CHUNK_BYTES))
        return web.Response()

    async def _commit(self, request: web.Request) -> web.Response:
        version = request.match_info["version"]
        for name in self._manifest(request).files():
            if not await self._depot.verify(name):
                raise Interrupted(f"the file {name} has not arrived")
        # A model that engines or fronts cannot load must never get as far as them.
        for load in (Weights.load, Text):
            try:
                await asyncio.to_thread(load, self._depot.library.model(version))
            except Damaged as damage:
                self._depot.library.doubt(damage.path)
                raise Interrupted(str(damage)) from None
        await self._keeper.install(version)
        if not await overwrite(self._store, WANTED_KEY, version.encode()):
            raise Interrupted("another version was published at the same moment")
        return web.Response()

    def _manifest(self, request: web.Request) -> Manifest:
        try:
            return self._depot.library.model(request.match_info["version"]).manifest
        except Damaged:
            raise Interrupted("send the manifest first") from None


def _require(key: Callable[[], str], name: str) -> Middleware:
    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        given = request.headers.get("Authorization", "")
        if not given.isascii() or not hmac.compare_digest(given, f"Bearer {key()}"):
            raise web.HTTPUnauthorized(text=f"this needs {name}")
        return await handler(request)

    return check


@web.middleware
async def _refuse_pages(request: web.Request, handler: Handler) -> web.StreamResponse:
    """On loopback no key is needed, but a web page open on the same machine must not publish."""
    if "Origin" in request.headers:
        raise web.HTTPForbidden(text="web pages may not publish")
    return await handler(request)


@web.middleware
async def _explain(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except BadInput as error:
        raise web.HTTPBadRequest(text=str(error)) from None
    except (Interrupted, StoreAway, TimeoutError, ConnectionError, aiohttp.ClientPayloadError) as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from None
    except OSError as error:
        raise web.HTTPInsufficientStorage(text=f"cannot write the model: {error}") from None


def _file_server(role: Role, may_send: Callable[[str], bool], *guards: Middleware) -> web.Application:
    async def send(request: web.Request) -> web.StreamResponse:
        name = request.match_info["file"]
        return send_file(role.library.files / name, may_send(name))

    async def allow(request: web.Request) -> web.Response:
        return web.Response(headers=CORS)

    app = web.Application(middlewares=guards)
    app.add_routes([web.get(f"/{FILE}", send), web.options(f"/{FILE}", allow)])
    return app


async def main(role: Role) -> None:
    peer_key = role.secret("files").hex()
    async with contextlib.AsyncExitStack() as stack:
        session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=role.security.client_tls or True),
            headers={"Authorization": f"Bearer {peer_key}"},
            timeout=PEER_TIMEOUT,
        )
        depot = Depot(role.library)
        keeper = Keeper(role, depot, await stack.enter_async_context(session))
        public = _file_server(role, keeper.is_slice)
        public.add_subapp("/publish", Publishing(role, depot, keeper).app)
        private = _file_server(role, lambda _: True, _require(lambda: peer_key, "the cluster's secret"))
        private.add_routes(keeper.retired_keys.routes())
        for app, port, tls in (
            (public, role.public_port, role.public_tls),
            (private, role.peer_port, role.security.server_tls),
        ):
            runner = web.AppRunner(app, access_log=None, shutdown_timeout=SHUTDOWN_S)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            await web.TCPSite(
                runner, bind_host(role.settings.listen), port, ssl_context=tls, backlog=1024
            ).start()
        stack.callback(role.dial_steward(Follow("state"), keeper.hear).close)
        await keeper.run()


if __name__ == "__main__":
    run_role("origin", main)
