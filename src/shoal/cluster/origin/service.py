"""The origin: slices for the public, every file for peers, and the door for publishing."""

import contextlib
from collections.abc import Callable

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Middleware

from shoal.addresses import bind_host
from shoal.cluster.origin.depot import Depot
from shoal.cluster.origin.keeper import Keeper
from shoal.cluster.origin.slice_routes import CORS, FILE, send_file
from shoal.cluster.origin.uploads import Uploads, require_key
from shoal.cluster.role import Role
from shoal.cluster.state import Follow

PEER_TIMEOUT = aiohttp.ClientTimeout(sock_connect=2, sock_read=5)
SHUTDOWN_S = 0.5  # Transfers resume elsewhere.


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
        public.add_subapp("/publish", Uploads(role, depot, keeper).app)
        private = _file_server(role, lambda _: True, require_key(lambda: peer_key, "the cluster's secret"))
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
