"""A role's public HTTP port: it accepts connections, and holds each stranger to its share."""

import asyncio
import contextlib
import logging
import socket
import ssl
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from http import HTTPStatus

from aiohttp import web
from aiohttp.typedefs import Handler

from shoal.addresses import EVERY_ADDRESS, Address, block_of, forwarded_for
from shoal.cluster.arrival import check_open, dialled_s
from shoal.cluster.forwarding import Forwarding
from shoal.cluster.hello import until_hello
from shoal.cluster.metered_tls import METER, MeteredTls
from shoal.cluster.strangers import MAX_CONNECTIONS, ORDINARY_REQUEST_BYTES, Stranger, Visit
from shoal.cluster.turnstile import Turnstile

log = logging.getLogger(__name__)

BACKLOG, ACCEPTS_A_TURN = 4096, 256
HANDSHAKE_S = 10.0
IDLE_CONNECTION_S = 75.0
UNREAD_S = 60.0  # The kernel ends a connection whose peer takes nothing for this long.
SWEEP_S = 1.0
VISITS_A_TURN, HANDSHAKES_A_TURN = (
    128,
    16,
)  # Of all addresses together. A visit's step is a request or a hang-up.
# What the process spends outside the code that is timed.
HANDSHAKE_CPU_S, CONNECTION_CPU_S, RESPONSE_CPU_S = 0.003, 0.00005, 0.00005
HANDSHAKES_SHARE = 1 / 5  # The least of the process's time that waiting handshakes get.
RECORDS_A_TURN = 64  # Of TLS, in strangers' large messages. Each has up to 16 KiB.


class PublicPort:
    def __init__(self, forwarding: Forwarding, has_key: Callable[[web.Request], bool]) -> None:
        """`has_key` must be cheap, and may err: a request that then gets 401 is charged after all."""
        self._forwarding, self._has_key = forwarding, has_key
        self._strangers: dict[Address, Stranger] = {}
        self._keyed = Counter[Address]()  # Requests with a key that are being answered, by block.
        self._greetings: set[asyncio.Task[None]] = set()
        self._opening_cpu_s = CONNECTION_CPU_S
        self._visits = Turnstile(VISITS_A_TURN)
        self._records = Turnstile(RECORDS_A_TURN)
        self._handshakes = Turnstile(HANDSHAKES_A_TURN, HANDSHAKE_CPU_S / HANDSHAKES_SHARE)

    @property
    def is_crowded(self) -> bool:
        return self._visits.is_crowded or self._handshakes.is_crowded

    @property
    def full_turns(self) -> int:
        return self._visits.full_turns + self._handshakes.full_turns

    @web.middleware
    async def pace(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """The app's first middleware."""
        visit = Visit.of(request)
        was_new = visit.is_new
        visit.begin_request()
        try:
            return await self._pace(request, handler, visit, was_new)
        finally:
            visit.end_request(request.content.is_eof())

    async def _pace(
        self, request: web.Request, handler: Handler, visit: Visit, was_new: bool
    ) -> web.StreamResponse:
        forwarded = forwarded_for(request.headers.items())
        visit.address = self._forwarding.observe(request.remote or "", forwarded)
        stranger = self._stranger(visit.address)
        if self._has_key(request):
            visit.count_for(None)
            stranger.charge(-self._opening_cpu_s * was_new)
            with self._counting_keyed(block_of(visit.address)):
                response = await handler(request)
            if response.status == HTTPStatus.UNAUTHORIZED:
                stranger = self._stranger(visit.address)
                stranger.charge(HANDSHAKE_CPU_S)
                Visit.of(request).count_for(stranger)
                await stranger.turn()
            return response
        if visit.stranger is not stranger:
            visit.count_for(stranger)
        visit.active_s = time.monotonic()
        stranger.charge(RESPONSE_CPU_S)
        try:
            return await stranger.paced(handler(request))
        finally:
            visit.advance(ORDINARY_REQUEST_BYTES)

    @contextlib.contextmanager
    def _counting_keyed(self, block: Address) -> Iterator[None]:
        self._keyed[block] += 1
        try:
            yield
        finally:
            self._keyed[block] -= 1
            if not self._keyed[block]:
                del self._keyed[block]

    @contextlib.asynccontextmanager
    async def listening(
        self, runner: web.AppRunner, host: str, port: int, tls: ssl.SSLContext | None
    ) -> AsyncIterator[None]:
        loop, family = asyncio.get_running_loop(), socket.AF_INET6 if ":" in host else socket.AF_INET
        self._opening_cpu_s = HANDSHAKE_CPU_S if tls else CONNECTION_CPU_S
        if tls:
            tls.sslobject_class = MeteredTls
        with socket.create_server(
            (host, port), family=family, backlog=BACKLOG, dualstack_ipv6=host == EVERY_ADDRESS
        ) as listener:
            listener.setblocking(False)
            if hasattr(socket, "TCP_USER_TIMEOUT"):
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(UNREAD_S * 1000))
            tending = asyncio.create_task(self._tend(listener, lambda: self._accept(listener, runner, tls)))
            try:
                yield
            finally:
                loop.remove_reader(listener.fileno())
                for task in tending, *self._greetings:
                    task.cancel()

    async def _tend(self, listener: socket.socket, accept: Callable[[], None]) -> None:
        while True:
            asyncio.get_running_loop().add_reader(listener.fileno(), accept)
            await asyncio.sleep(SWEEP_S)
            for block, stranger in list(self._strangers.items()):
                stranger.drop_idle(time.monotonic())
                if not stranger.visits and stranger.owed_s <= 0:
                    del self._strangers[block]

    def _accept(self, listener: socket.socket, runner: web.AppRunner, tls: ssl.SSLContext | None) -> None:
        """By hand, since asyncio's servers name a peer only after its TLS handshake."""
        assert runner.server
        for _ in range(ACCEPTS_A_TURN):
            try:
                accepted, (peer, *_) = listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                log.warning("no connection is accepted for a moment: %s", error)
                asyncio.get_running_loop().remove_reader(listener.fileno())
                return
            address = self._forwarding.observe(peer, "")
            stranger = None if self._forwarding.is_proxy(address) else self._stranger(address)
            if stranger and len(stranger.visits) >= MAX_CONNECTIONS:
                accepted.close()
                continue
            visit = Visit(runner.server(), address, dialled_s(accepted), self._visits, self._records)
            visit.count_for(stranger)
            greeting = asyncio.create_task(self._greet(accepted, visit, tls))
            self._greetings.add(greeting)
            greeting.add_done_callback(self._greetings.discard)

    async def _greet(self, accepted: socket.socket, visit: Visit, tls: ssl.SSLContext | None) -> None:
        try:
            if tls:
                async with asyncio.timeout(HANDSHAKE_S):
                    await until_hello(accepted)  # Or handshakes that began in turn could all come at once.
                if visit.stranger:
                    await visit.stranger.pay_for_handshake(accepted, HANDSHAKE_CPU_S, self._handshakes)
                else:
                    await self._handshakes.wait(visit)  # A proxy's may each be another client's.
                check_open(accepted)  # Or a line that is longer than its clients wait would serve nobody.
                METER.set(visit)
            elif visit.stranger:
                visit.stranger.charge(CONNECTION_CPU_S)
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: visit, accepted, ssl=tls, ssl_handshake_timeout=HANDSHAKE_S if tls else None
            )
        except OSError:
            visit.count_for(None)
            accepted.close()

    def _stranger(self, address: Address) -> Stranger:
        block = block_of(address)
        if block not in self._strangers:
            self._strangers[block] = Stranger(
                lambda: len(self._strangers) > 1 or len(self._keyed) > (block in self._keyed)
            )
        return self._strangers[block]
