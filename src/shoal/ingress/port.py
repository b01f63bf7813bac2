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

from shoal.ingress.arrival import check_open, dialled_s
from shoal.ingress.forwarding import Forwarding
from shoal.ingress.hello import gains_by_x25519, until_hello
from shoal.ingress.metered_tls import METER, MeteredTls
from shoal.ingress.pacer import Pacer
from shoal.ingress.shedding import Shedder, shed
from shoal.ingress.strangers import MAX_CONNECTIONS, ORDINARY_REQUEST_BYTES, Stranger, Visit
from shoal.system.addresses import Address, block_of, forwarded_for

log = logging.getLogger(__name__)

BACKLOG = 4096
ACCEPTS_A_TURN = 64  # Few, so that a herd is shared among the processes of a port.
HANDSHAKE_S = 10.0
IDLE_CONNECTION_S = 75.0
UNREAD_S = 60.0  # The kernel ends a connection whose peer takes nothing for this long.
SWEEP_S = 1.0
# Slots in a turn of the loop, for all addresses together. A step reads a request, tells of a hang-up,
# decrypts one TLS record of a stranger's large message, or runs a stranger's handler until it next waits.
STEPS_A_TURN, HANDSHAKES_A_TURN = 16, 4
SHEDS_A_TURN = 16  # In place of those handshakes. More would make turns too long for short deadlines.
BEHIND = 64  # Steps and handshakes that wait.
# What the process spends outside the code that is timed.
HANDSHAKE_CPU_S, CONNECTION_CPU_S, RESPONSE_CPU_S = 0.0003, 0.00005, 0.00005
WRONG_KEY_CPU_S = 0.003
# What a caller can get at will, with no good key. A herd that a busy front turns away has done no wrong.
OWN_FAULTS = HTTPStatus.BAD_REQUEST, HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN
MAX_ASKED_FOR_X25519 = 512  # Of one address at a time, since their second hellos could all come in one turn.


class PublicPort:
    def __init__(self, forwarding: Forwarding, has_key: Callable[[web.Request], bool]) -> None:
        """`has_key` must be cheap, and may err: a request that then gets 401 is charged after all."""
        self.should_accept: Callable[[], bool] = lambda: True
        self.refusal: Callable[[], bytes] | None = None  # A whole HTTP response. Without it, none is shed.
        # For a key that `has_key` can't be sure of, and that a route may leave unchecked.
        self.was_authorized: Callable[[web.Request], bool] = lambda request: True
        self._shedder = Shedder()
        self._forwarding, self._has_key = forwarding, has_key
        self._strangers: dict[Address, Stranger] = {}
        self._keyed = Counter[Address]()  # Requests with a key that are being answered, by block.
        self._greetings: set[asyncio.Task[None]] = set()
        self._steps, self._handshakes = Pacer(STEPS_A_TURN), Pacer(HANDSHAKES_A_TURN)
        self._tls: ssl.SSLContext | None = None
        self._x25519_tls: ssl.SSLContext | None = None

    def is_behind(self) -> bool:
        return self._steps.backlog + self._handshakes.backlog > BEHIND

    @web.middleware
    async def pace(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """The app's first middleware."""
        visit, has_key = Visit.of(request), self._has_key(request)
        if visit.is_new:
            self._shedder.showed_key.append(has_key)
        visit.begin_request()
        try:
            return await self._pace(request, handler, visit, has_key)
        finally:
            visit.end_request(request.content.is_eof)

    async def _pace(
        self, request: web.Request, handler: Handler, visit: Visit, has_key: bool
    ) -> web.StreamResponse:
        visit.address = self._forwarding.observe(peer := request.remote or "", "")
        if self._forwarding.is_proxy(visit.address):
            visit.address = self._forwarding.observe(peer, forwarded_for(request.headers.items()))
        if has_key:
            visit.pay_for_opening(-visit.opening_cpu_s)
            visit.count_for(None)
            with self._counting_keyed(block_of(visit.address)):
                response = await handler(request)
            is_refused = response.status == HTTPStatus.UNAUTHORIZED
            if is_refused or (visit.is_open and not self.was_authorized(request)):
                stranger = self._stranger(visit.address)
                Visit.of(request).count_again_for(stranger, request)
                if response.status in OWN_FAULTS:
                    stranger.charge(WRONG_KEY_CPU_S, time.monotonic())
                    await stranger.turn()
            if visit.has_surplus(request):
                response.force_close()
            return response
        stranger, visit.opening_cpu_s = self._stranger(visit.address), 0.0
        if visit.stranger is not stranger:
            visit.count_for(stranger)
        visit.active_s = time.monotonic()
        stranger.charge(RESPONSE_CPU_S, visit.active_s)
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
        self,
        runner: web.AppRunner,
        listener: socket.socket,
        tls: ssl.SSLContext | None = None,
        x25519_tls: ssl.SSLContext | None = None,
    ) -> AsyncIterator[None]:
        """`listener` is bound. Other processes may accept from it too."""
        loop, self._tls, self._x25519_tls = asyncio.get_running_loop(), tls, x25519_tls
        for context in filter(None, (tls, x25519_tls)):
            context.sslobject_class = MeteredTls
        with listener:
            listener.setblocking(False)
            if hasattr(socket, "TCP_USER_TIMEOUT"):
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(UNREAD_S * 1000))
            listener.listen(BACKLOG)
            tending = asyncio.create_task(self._tend(listener, lambda: self._accept(listener, runner)))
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

    def _accept(self, listener: socket.socket, runner: web.AppRunner) -> None:
        """By hand, since asyncio's servers name a peer only after its TLS handshake."""
        assert runner.server
        if not self.should_accept():
            asyncio.get_running_loop().remove_reader(listener.fileno())  # Until the next sweep.
            return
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
            visit = Visit(runner.server(), address, dialled_s(accepted), self._steps)
            visit.count_for(stranger)
            greeting = asyncio.create_task(self._greet(accepted, visit))
            self._greetings.add(greeting)
            greeting.add_done_callback(self._greetings.discard)

    async def _greet(self, accepted: socket.socket, visit: Visit) -> None:
        try:
            if self._tls:
                await self._shake_hands(accepted, visit)
            else:
                visit.pay_for_opening(CONNECTION_CPU_S)
                await asyncio.get_running_loop().connect_accepted_socket(lambda: visit, accepted)
        except OSError as failure:
            if not isinstance(failure, ConnectionRefusedError):  # It ended before any request.
                self._shedder.showed_key.append(False)
            visit.count_for(None)
            accepted.close()

    async def _shake_hands(self, accepted: socket.socket, visit: Visit) -> None:
        async with asyncio.timeout(HANDSHAKE_S):
            hello = await until_hello(accepted)  # Or handshakes that began in turn could all come at once.
        snapshot = self._shedder.join(self._handshakes.backlog, time.monotonic())
        await self._handshakes.wait(visit.stranger or visit)  # A proxy's may each be another client's.
        check_open(accepted)  # Or a queue that is longer than its clients wait would serve nobody.
        visit.pay_for_opening(HANDSHAKE_CPU_S)
        METER.set(visit)
        is_shed = self.refusal and self._shedder.sheds(snapshot, self._handshakes.backlog, time.monotonic())
        self._handshakes.resize(SHEDS_A_TURN if is_shed else HANDSHAKES_A_TURN)
        with self._context_for(hello, visit) as tls:
            if is_shed:
                assert tls and self.refusal
                async with asyncio.timeout(HANDSHAKE_S):
                    await shed(accepted, tls, self.refusal())
                raise ConnectionRefusedError
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: visit, accepted, ssl=tls, ssl_handshake_timeout=HANDSHAKE_S
            )

    @contextlib.contextmanager
    def _context_for(self, hello: bytes, visit: Visit) -> Iterator[ssl.SSLContext | None]:
        """A key of P-384 costs over ten times what one of X25519 does, which is worth a round trip."""
        stranger = visit.stranger or Stranger(self._steps)
        if not (
            self._x25519_tls and stranger.asked_for_x25519 < MAX_ASKED_FOR_X25519 and gains_by_x25519(hello)
        ):
            yield self._tls
            return
        visit.is_asked_for_x25519 = True
        stranger.asked_for_x25519 += 1
        try:
            yield self._x25519_tls
        finally:
            stranger.asked_for_x25519 -= 1

    def _stranger(self, address: Address) -> Stranger:
        block = block_of(address)
        if block not in self._strangers:
            self._strangers[block] = Stranger(
                self._steps, lambda: len(self._strangers) > 1 or len(self._keyed) > (block in self._keyed)
            )
        return self._strangers[block]
