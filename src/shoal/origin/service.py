"""The origin: slices for the public, every file for peers, and the routes for publishing."""

import asyncio
import contextlib
import time
from collections.abc import Callable

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Middleware

from shoal.cluster.state import ORIGIN_LIMIT_METRIC, Follow
from shoal.cluster.stores import spare_bytes
from shoal.ingress.forwarding import Forwarding
from shoal.ingress.port import IDLE_CONNECTION_S, PublicPort
from shoal.ingress.sites import Sites
from shoal.origin import expiry
from shoal.origin.library_writer import LibraryWriter
from shoal.origin.replicator import Replicator
from shoal.origin.slice_routes import CORS, FILE, THROUGHPUT, send_file, send_to_stranger
from shoal.origin.throughput import Throughput
from shoal.origin.uploads import Uploads, require_key
from shoal.process.metrics import metrics_page
from shoal.process.role import Role
from shoal.store.formats import label
from shoal.system.addresses import bind_host
from shoal.wire import local_key

PEER_TIMEOUT = aiohttp.ClientTimeout(sock_connect=2, sock_read=5)
SHUTDOWN_S = 0.5  # Transfers resume elsewhere.


def _file_server(role: Role, may_send: Callable[[str], bool] | None, guard: Middleware) -> web.Application:
    """With `may_send` it is for the public."""
    sites = Sites(role.settings, lambda: role.map)

    def refuse_other_sites(request: web.Request) -> None:
        if refusal := sites.refusal(request.headers.get("Host", ""), request.headers.get("Origin")):
            raise web.HTTPForbidden(text=refusal)

    async def metrics(request: web.Request) -> web.Response:
        refuse_other_sites(request)
        return await metrics_page(role, role.status())

    async def send(request: web.Request) -> web.StreamResponse:
        name = request.match_info["file"]
        path = role.library.files / name
        if may_send is None:
            return send_file(path, allowed=True)
        refuse_other_sites(request)
        retired = None if (is_slice := may_send(name)) else role.library.retired_file(name)
        response = send_to_stranger(request, retired or path, is_slice or bool(retired), role.bans)
        if not sites.allows_all:
            response.headers["Vary"] = "Origin"  # Or a browser's cache would answer a page that is refused.
        return response

    async def allow(request: web.Request) -> web.Response:
        return web.Response(headers=CORS)

    app = web.Application(middlewares=[guard])
    app.add_routes([web.get(f"/{FILE}", send), web.options(f"/{FILE}", allow)])
    if may_send and not role.settings.count("front"):
        app.router.add_get("/metrics", metrics)
    return app


async def _set_up(app: web.Application, stack: contextlib.AsyncExitStack) -> web.AppRunner:
    runner = web.AppRunner(
        app,
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=IDLE_CONNECTION_S,
        shutdown_timeout=SHUTDOWN_S,
    )
    await runner.setup()
    stack.push_async_callback(runner.cleanup)
    return runner


def _reported_throughput(role: Role) -> Throughput:
    sent = Throughput()
    role.report_metrics(lambda: {ORIGIN_LIMIT_METRIC: sent.limit_gbit(time.monotonic(), time.thread_time())})
    return sent


async def main(role: Role) -> None:
    peer_key = role.secret(label("files")).hex()
    async with contextlib.AsyncExitStack() as stack:
        session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=role.security.client_tls or True),
            headers={"Authorization": f"Bearer {peer_key}"},
            timeout=PEER_TIMEOUT,
        )
        writer = LibraryWriter(role.library, spare_bytes(role.settings, role.settings.library_dir))
        replicator = Replicator(role, writer, await stack.enter_async_context(session))
        uploads, listen = Uploads(role, writer, replicator), role.settings.listen
        port = PublicPort(Forwarding(role.settings.trusted_proxies, None), uploads.is_operators)
        public = _file_server(role, replicator.is_slice, port.pace)
        public.add_subapp("/publish", uploads.app)
        public[THROUGHPUT] = _reported_throughput(role)
        if role.settings.on_loopback and (role.settings.private or not role.settings.api_keys):
            await stack.enter_async_context(local_key.offering(uploads.local_key, role.settings.publish_url))
        runner = await _set_up(public, stack)
        listening = port.listening(runner, role.public_socket(), role.public_tls, role.x25519_tls)
        await stack.enter_async_context(listening)
        private = _file_server(role, None, require_key(lambda: [peer_key], "the cluster's secret"))
        private.add_routes(replicator.retired_keys.routes() + replicator.key_maker.routes())
        runner, tls = await _set_up(private, stack), role.security.server_tls
        await web.TCPSite(runner, bind_host(listen), role.peer_port, ssl_context=tls, backlog=1024).start()
        stack.callback(role.dial_steward(Follow("state"), replicator.hear).close)
        role.report_metrics(lambda: expiry.metrics(role.settings))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(expiry.warn_forever(role.settings))
            await replicator.run()
