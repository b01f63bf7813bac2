"""What one address, or IPv6 /64, may cost a public HTTP port for as long as it shows no key.

A carrier's NAT has thousands of honest phones, so the limits are on what is used, not on how often. Past its
share of the core an address waits. Past its share of memory it loses the connections that do the least.
"""

import asyncio
import contextlib
import math
import time
import types
from collections.abc import AsyncIterator, Awaitable, Callable, Generator
from typing import Any, TypeVar, cast

from aiohttp import web

from shoal.ingress.arrival import sent_s, taken_bytes
from shoal.ingress.own_cpu import own_cpu_s
from shoal.ingress.pacer import BURST_S, Debtor, Pacer
from shoal.system.addresses import Address, block_of

MOST_STRETCH = 8  # On a shared core a step holds the loop for longer than its CPU time. A pause is no step's.
A_TURN_OWED_S = 0.009
MAX_OWED_S, DEAR_READ_S = 1.0, 0.001  # An address that far behind loses a connection for one such read.
MAX_CONNECTIONS, MAX_IDLE_CONNECTIONS, IDLE_S = 4096, 512, 5.0
MAX_SECOND_HELLOS_S = 0.1  # Owed for those alone. They can't be made to wait, so past it they are refused.
FAIR_CPU_S_PER_BYTE, MAX_WASTED_S = 20e-9, 0.003  # In decrypting. Tiny or empty records cost far more.
FIRST_REQUEST_S = 30.0
CHUNKS_AT_ONCE = 4  # Of all an address's downloads, on their way from the disk to a socket.
MAX_UNFINISHED_BYTES = 16 << 20
ORDINARY_REQUEST_BYTES = 8192  # What a request has beyond this counts for as long as its connection lasts.
MAX_KEYED_HEAD_BYTES = 64 << 10  # Unfinished, on a connection that counts for no address.
TURNS_TO_SHOW_A_KEY = 4  # Of the event loop. A request reaches its middleware two turns after it is read.

T = TypeVar("T")


class Stranger(Debtor):
    """All connections of one block of addresses that have shown no key."""

    def __init__(self, steps: Pacer, has_company: Callable[[], bool] = lambda: True) -> None:
        super().__init__()
        self.has_company = has_company  # Whether another address is using the port.
        self.second_hellos = Debtor()
        self.asked_for_x25519 = 0  # Of its handshakes that are under way.
        self.visits: set[Visit] = set()
        self.unfinished_bytes = 0
        self._steps = steps
        self._chunks = asyncio.Semaphore(CHUNKS_AT_ONCE)
        self._trimming: asyncio.Task[None] | None = None

    @property
    def owed_s(self) -> float:
        return self.due_s - time.monotonic()

    async def turn(self) -> None:
        await self._steps.wait(self)
        while self.owed_s > A_TURN_OWED_S:  # Those that were let through with it have been dear.
            await self._steps.wait(self)

    @contextlib.asynccontextmanager
    async def making_chunk(self, visit: "Visit") -> AsyncIterator[None]:
        """Downloads wait here, empty-handed, for what the address's handshakes and requests leave over."""
        visit.has_downloaded = visit.awaits_chunk = True
        try:
            async with self._chunks:
                if self.has_company() and (rest_s := self.owed_s + BURST_S / 2) > 0:
                    await asyncio.sleep(rest_s)
                yield
        finally:
            visit.awaits_chunk, visit.active_s = False, time.monotonic()

    @types.coroutine
    def paced(self, work: Awaitable[T], counts: Callable[[], bool] = lambda: True) -> Generator[Any, None, T]:
        """Awaits `work`, each step of which waits for its turn and is charged, while `counts`."""
        steps, awaited = work.__await__(), ()
        while True:
            failure = None
            try:
                yield from awaited
                if counts():
                    yield from self.turn().__await__()
            except BaseException as error:
                failure = error
            began_s, began_cpu_s = time.monotonic(), own_cpu_s()
            try:
                awaited = (steps.throw(failure) if failure else steps.send(None),)  # type: ignore[assignment]
            except StopIteration as stop:
                return cast(T, stop.value)
            finally:
                cpu_s, now_s = own_cpu_s() - began_cpu_s, time.monotonic()
                if counts():
                    self.charge(min(now_s - began_s, MOST_STRETCH * cpu_s), now_s)

    def hold(self, size_bytes: int) -> None:
        self.unfinished_bytes += size_bytes
        if self.unfinished_bytes > MAX_UNFINISHED_BYTES and not self._trimming:
            self._trimming = asyncio.create_task(self._trim())

    def drop_idle(self, now_s: float) -> None:
        by_age = sorted(self.visits, key=lambda visit: visit.active_s, reverse=True)
        for rank, visit in enumerate(by_age):
            limit_s = FIRST_REQUEST_S if visit.is_new else math.inf
            if now_s - visit.active_s > (IDLE_S if rank >= MAX_IDLE_CONNECTIONS else limit_s):
                visit.drop_if_idle(now_s)

    async def _trim(self) -> None:
        """Only bytes that were read some turns ago count, since a key among later ones has not been seen."""
        while self.unfinished_bytes > MAX_UNFINISHED_BYTES:
            read = {visit: visit.unfinished_bytes for visit in self.visits}
            for _ in range(TURNS_TO_SHOW_A_KEY):
                await asyncio.sleep(0)
            held = {
                visit: min(size, visit.unfinished_bytes)
                for visit, size in read.items()
                if visit in self.visits
            }
            held_bytes = sum(held.values())
            for visit in sorted(held, key=held.__getitem__, reverse=True):
                if held_bytes <= MAX_UNFINISHED_BYTES / 2:
                    break
                held_bytes -= held[visit]
                visit.drop()
        self._trimming = None


class Visit(asyncio.Protocol):
    """One connection. It stands before aiohttp's protocol, to count and to pace what that is given."""

    def __init__(self, inner: asyncio.Protocol, address: Address, dialled_s: float, steps: Pacer) -> None:
        self.address = address  # Behind a proxy, that of its last request.
        self.stranger: Stranger | None = None  # None for one with a key, and for a proxy before its request.
        self.unfinished_bytes = 0  # Read, and not known to be dealt with.
        self.active_s = time.monotonic()
        self.is_new = True
        self.has_downloaded = self.awaits_chunk = False
        self.asked_s = self._opened_s = dialled_s  # When its client began to wait for its last request.
        self.opening_cpu_s = 0.0  # What its address has paid for it, and gets back if it shows a key.
        self.is_asked_for_x25519 = False  # Then its second hello is cheap, and none of its own doing.
        self._inner, self._steps = inner, steps
        self._block = block_of(address)  # Its tenant for reads, which owes nothing, as they may show a key.
        self._decrypted_bytes = 0  # Since its last whole message.
        self._taken_bytes = 0  # By its client, when it last seemed idle.
        self._has_record = self._awaits_record = False  # A slot for decrypting one.
        self._held: bytes | None = None  # Read between requests, and waiting for a slot.
        self._is_answering = self._is_paused = False
        self._is_between = True  # The next bytes are a request's first.
        self._first_sent_s: float | None = None
        self._request_bytes = 0  # Read since the end of its last request and of that one's body.
        self._was_whole: Callable[[], bool] | None = None  # While that body is still coming.
        self._dropping: asyncio.Task[None] | None = None
        self._wasted_s = 0.0  # In decrypting, since its last whole message.
        self._transport: asyncio.Transport | None = None

    @staticmethod
    def of(request: web.Request) -> "Visit":
        if request.transport is None or not isinstance(visit := request.transport.get_protocol(), Visit):
            raise web.HTTPBadRequest  # Its client has gone, and never sees this.
        return visit

    @property
    def is_open(self) -> bool:
        return self._transport is not None

    @property
    def is_held(self) -> bool:
        return self._held is not None

    def begin_request(self) -> None:
        """The first has also waited for its connection to be accepted, and for the handshake."""
        began_s = self._first_sent_s or self._last_sent_s()
        self.asked_s = self.asked_s + max(began_s - self._opened_s, 0.0) if self.is_new else began_s
        self.is_new, self._is_answering, self._is_between, self._first_sent_s = False, True, False, None
        if self._dropping:
            self._dropping.cancel()
            self._dropping = None

    def has_surplus(self, request: web.Request) -> bool:
        """Whether far more than its body has come, which may be the unfinished headers of the next."""
        return self._request_bytes - request.content.total_bytes > MAX_KEYED_HEAD_BYTES

    def end_request(self, is_whole: Callable[[], bool]) -> None:
        """The rest of a body that came too late must not pass for the start of the next request."""
        self._is_answering, self._is_between = False, is_whole()
        self._request_bytes, self._was_whole = 0, None if self._is_between else is_whole

    def count_for(self, stranger: Stranger | None) -> None:
        self.advance(self.unfinished_bytes)
        if self.stranger:
            self.stranger.visits.remove(self)
        self.stranger = stranger
        if stranger:
            stranger.visits.add(self)

    def count_again_for(self, stranger: Stranger, request: web.Request) -> None:
        """Its key has proved nothing. aiohttp keeps a request's headers until the next one comes."""
        self.count_for(stranger)
        head_bytes = sum(len(name) + len(value) for name, value in request.raw_headers)
        self.unfinished_bytes = max(head_bytes - ORDINARY_REQUEST_BYTES, 0)
        stranger.hold(self.unfinished_bytes)

    def advance(self, size_bytes: int) -> None:
        """A message of at most this size has been dealt with."""
        size_bytes = min(size_bytes, self.unfinished_bytes)
        self.unfinished_bytes -= size_bytes
        self.active_s, self._wasted_s, self._decrypted_bytes = time.monotonic(), 0.0, 0
        if self.stranger:
            self.stranger.hold(-size_bytes)

    def may_decrypt(self) -> bool:
        """The loop would decrypt all that all connections have in one turn. So large messages take turns."""
        if not self.stranger or self._decrypted_bytes <= ORDINARY_REQUEST_BYTES:
            return True
        if not (self._has_record or self._awaits_record):
            self._awaits_record = not self._steps.let(self._decrypt_on, (self.stranger, "records"))
        may, self._has_record = self._has_record, False
        return may

    def _decrypt_on(self) -> None:
        transport = self._transport
        if self._awaits_record and transport and not transport.is_closing() and transport.is_reading():
            transport.pause_reading()  # Only resuming makes the loop look at what it has read already.
            transport.resume_reading()
        self._has_record, self._awaits_record = True, False

    def on_decrypted(self, cpu_s: float, size_bytes: int) -> None:
        self._decrypted_bytes += size_bytes
        if self.stranger:
            self.stranger.charge(cpu_s, time.monotonic())
            # One dear read may be the machine's doing.
            wasted_s = min(cpu_s, DEAR_READ_S) - FAIR_CPU_S_PER_BYTE * size_bytes
            self._wasted_s = max(self._wasted_s + wasted_s, 0.0)
            if self._wasted_s > MAX_WASTED_S and self.stranger.owed_s > 0:
                raise ConnectionAbortedError

    def before_second_flight(self) -> None:
        due_s = self.stranger.second_hellos.due_s if self.stranger else 0.0
        if due_s - time.monotonic() > MAX_SECOND_HELLOS_S and not self.is_asked_for_x25519:
            raise ConnectionAbortedError

    def on_flight(self, cpu_s: float, is_second_hello: bool) -> None:
        self.pay_for_opening(cpu_s)
        if self.stranger and is_second_hello and not self.is_asked_for_x25519:
            self.stranger.second_hellos.charge(cpu_s, time.monotonic())

    def pay_for_opening(self, cpu_s: float) -> None:
        if self.stranger:
            self.opening_cpu_s += cpu_s
            self.stranger.charge(cpu_s, time.monotonic())

    def drop_if_idle(self, now_s: float) -> None:
        """It is not if it waits for this process, or still reads what the kernel holds for it."""
        before_bytes = self._taken_bytes
        if self._transport and self.has_downloaded:
            self._taken_bytes = taken_bytes(self._transport.get_extra_info("socket"))
        if self._taken_bytes > before_bytes:
            self.active_s = now_s
        elif not (self.is_held or self.awaits_chunk):
            self.drop()

    def drop(self) -> None:
        if self._transport:  # One that is still in its TLS handshake has a timeout of its own.
            self.count_for(None)
            self._transport.abort()

    def data_received(self, data: bytes) -> None:
        self._release()
        if self._is_answering:
            self._pass_on(data)
            return
        if self._is_between and not data.isspace():
            self._is_between, self._first_sent_s = False, self._last_sent_s()
        self._held = data
        if not self._steps.let(self._release, self._block) and self._transport:
            self._transport.pause_reading()
            self._is_paused = True

    def _last_sent_s(self) -> float:
        assert self._transport
        return sent_s(self._transport.get_extra_info("socket"))

    def _release(self) -> None:
        data, self._held = self._held, None
        if data is None or self._transport is None:
            return
        if self._is_paused:
            self._is_paused, self.active_s = False, time.monotonic()
            self._transport.resume_reading()
        self._pass_on(data)

    def _pass_on(self, data: bytes) -> None:
        if not self._was_whole or self._was_whole():
            self._request_bytes, self._was_whole = self._request_bytes + len(data), None
        if (stranger := self.stranger) is None:
            self._inner.data_received(data)
            if self._request_bytes > MAX_KEYED_HEAD_BYTES and not (self._is_answering or self._dropping):
                self._dropping = asyncio.create_task(self._drop_unless_request_begins())
            return
        self.unfinished_bytes += len(data)
        stranger.hold(len(data))
        began_s = own_cpu_s()
        self._inner.data_received(data)
        stranger.charge(cpu_s := own_cpu_s() - began_s, time.monotonic())
        if cpu_s > DEAR_READ_S and stranger.owed_s > MAX_OWED_S:
            self.drop()

    async def _drop_unless_request_begins(self) -> None:
        for _ in range(4 * TURNS_TO_SHOW_A_KEY):
            await asyncio.sleep(0)
        self.drop()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._opened_s = self.active_s = time.monotonic()  # The wait for its handshake was not its own.
        self._inner.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.count_for(None)
        self._transport = None
        # Under TLS, aiohttp's timers have this visit in their context, which would be a cycle.
        inner, self._inner = self._inner, asyncio.Protocol()
        self._steps.let(lambda: inner.connection_lost(exc), self._block)

    def eof_received(self) -> bool | None:
        self._release()
        return self._inner.eof_received()

    def pause_writing(self) -> None:
        self._inner.pause_writing()

    def resume_writing(self) -> None:
        self.active_s = time.monotonic()
        self._inner.resume_writing()
