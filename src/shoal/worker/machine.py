"""The `Host` of a real volunteer: aiohttp for the network, and a thread for heavy calls."""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar
from urllib.parse import urlencode

import aiohttp
import msgspec

from shoal.errors import BadInput
from shoal.model.experts.expert import Slice
from shoal.model.experts.work import HEADER
from shoal.system.proxies import is_on_loopback, proxy_for
from shoal.wire.connection import Connection, Listener
from shoal.wire.credentials import admission
from shoal.wire.frames import CLAIM, EARLY_SUM, MAX_FRAME_BYTES, PART
from shoal.wire.messages import Directory, Offer
from shoal.worker.backend import Compute
from shoal.worker.checked_gpu import CheckedGpu
from shoal.worker.cpu import Paced
from shoal.worker.downlink import Downlink
from shoal.worker.fleet_choice import FleetChoice
from shoal.worker.host import NO_RESULT, SliceCache
from shoal.worker.network import is_stranger
from shoal.worker.tunnel import Tunnel
from shoal.worker.turns import Turns

log = logging.getLogger(__name__)

DIAL_TIMEOUT_S = 10.0
MAX_UNSENT_FRAMES = 4096
SAVING_STEP_S = 0.05
PING_EVERY_S = 0.2  # Only while a download and calls share the link.
# Below this many weights read, a call costs less than the trip to a thread would add to it.
INLINE_WEIGHTS = 250_000_000
INLINE_SHARE_WHILE_SENDING = 0.1  # Of those, if it would also hold up a frame that is ready to leave.

T = TypeVar("T")


class CreditTotal(msgspec.Struct):
    total: int


class WebSocket:
    """A `Connection`, whose uplink may be limited, and whose round trips pace the downloads."""

    def __init__(
        self,
        socket: aiohttp.ClientWebSocketResponse,
        listener: Listener,
        uplink: "Uplink",
        downlink: Downlink,
    ) -> None:
        self._socket, self._listener, self._uplink, self._downlink = socket, listener, uplink, downlink
        self._ponged = asyncio.Event()
        self._timing = asyncio.create_task(self._time_round_trips())
        self._unsent: asyncio.Queue[bytes] = asyncio.Queue()
        self._early_sums = 0  # Of those. Each is a part of a result, so it does not count by itself.
        self._writing = asyncio.create_task(self._write())
        self.task = asyncio.create_task(self._read())

    def send(self, frame: bytes) -> None:
        self._uplink.has_new_frame = True
        self._unsent.put_nowait(frame)
        self._early_sums += frame[0] == EARLY_SUM
        if self._unsent.qsize() - self._early_sums > MAX_UNSENT_FRAMES:
            self.close()

    def close(self) -> None:
        self.task.cancel()

    async def _read(self) -> None:
        try:
            async for message in self._socket:
                if message.type == aiohttp.WSMsgType.BINARY:
                    self._downlink.count(len(message.data))
                    self._listener.on_frame(message.data)
                elif message.type == aiohttp.WSMsgType.PONG:
                    self._ponged.set()
                elif message.type == aiohttp.WSMsgType.PING:
                    await self._socket.pong(message.data)
        finally:
            self._writing.cancel()
            self._timing.cancel()
            self._listener.on_close()
            await self._socket.close()

    async def _write(self) -> None:
        try:
            while True:
                frame = await self._unsent.get()
                self._early_sums -= frame[0] == EARLY_SUM
                await self._uplink.admit(len(frame), is_claim=frame[0] in (CLAIM, PART))
                await self._socket.send_bytes(frame)
        except (OSError, aiohttp.ClientError):
            self.close()

    async def _time_round_trips(self) -> None:
        usual_s = math.inf
        with contextlib.suppress(OSError, aiohttp.ClientError):
            while True:
                self._ponged.clear()
                sent_at = time.monotonic()
                await self._socket.ping()
                await self._ponged.wait()
                took_s = time.monotonic() - sent_at
                usual_s = min(usual_s, took_s)
                self._downlink.throttle.note_delay(took_s - usual_s)
                await asyncio.sleep(PING_EVERY_S - took_s)
                await self._downlink.contended()


class Uplink:
    """The owner's limit on what all connections send together. Dispatchers measure it, and adapt."""

    def __init__(self, bytes_per_s: float | None, count: Callable[[int], None] = lambda _: None) -> None:
        self._bytes_per_s, self._count = bytes_per_s, count
        self._turn = asyncio.Lock()
        self._saved_bytes = 0.0
        self.has_new_frame = False  # It can't leave before the event loop has turned.

    async def admit(self, size_bytes: int, *, is_claim: bool = False) -> None:
        self._count(size_bytes)
        self.has_new_frame = False
        saved_bytes = min(self._saved_bytes, size_bytes) if is_claim else 0
        self._saved_bytes -= saved_bytes
        await self._pay(size_bytes - saved_bytes)

    async def save_up(self, size_bytes: int) -> None:
        """Pays for claims beforehand, in small steps, between which all else goes out."""
        while self._bytes_per_s and self._saved_bytes < size_bytes:
            step_bytes = self._bytes_per_s * SAVING_STEP_S
            await self._pay(step_bytes)
            self._saved_bytes += step_bytes

    async def _pay(self, size_bytes: float) -> None:
        if self._bytes_per_s:
            async with self._turn:
                await asyncio.sleep(size_bytes / self._bytes_per_s)


class Machine:
    cluster = name_in_welcomes = fleet = ""  # As the last directory had them.
    device = wished_fleet = ""  # Either decides which fleets it is offered, where there are several.

    def __init__(
        self,
        urls: list[str],
        session: aiohttp.ClientSession,
        slice_cache: SliceCache,
        compute: Compute,
        uplink: Uplink,
        downlink: Downlink | None = None,
        enrol: Callable[[str], Awaitable[None]] | None = None,
        most_cores: float | None = None,
        find_key: Callable[[], Awaitable[str | None]] | None = None,
    ) -> None:
        """`downlink` paces the slice cache.

        `enrol` is given each live coordinator that answers. `find_key` runs after a trial's answer too.
        """
        self._lookups, self._fleet_choice = Turns(random.choice), FleetChoice(self._read_directory)
        self._inline_weights = INLINE_WEIGHTS
        if isinstance(compute, CheckedGpu):  # Its process may hang, which the event loop must not.
            self._inline_weights = 0
        if most_cores:  # A paced call may sleep, which the event loop must not.
            compute, self._inline_weights = Paced(compute, most_cores), 0
        self._downlink, self._enrol, self._find_key = downlink or Downlink(), enrol, find_key
        self.slice_cache = slice_cache
        self.fronts: list[str] = []  # As the cluster names them.
        self.earlier_fronts: list[str] = []  # From the last run. They are asked if no given URL answers.
        self.elsewhere: list[str] = []  # Other fleets' fronts. They are asked while its own fail.
        self._urls, self._is_lost = urls, False
        self._session, self._compute, self._uplink = session, compute, uplink
        self._thread = ThreadPoolExecutor(1)
        self._calls_in_thread = 0
        self._readers: set[asyncio.Task[None]] = set()

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def find_dispatchers(self) -> list[str]:
        url = self._lookups.next_of(sorted({*self._coordinators(), *self.elsewhere * self._is_lost}))
        try:
            directory = await self._read_directory(url)
            if directory.trial_dispatchers is not None and await self._knows_live_cluster():
                raise OSError(f"{url} runs the trial of a restore, where work earns nothing")
            key = await self._find_key() if self._find_key else None
            if directory.fleet or (self.wished_fleet and directory.trial_dispatchers is None):
                url, directory = await self._choose_fleet(url, directory, key)
        except OSError:
            self.fronts, self._is_lost = self.fronts or self.earlier_fronts, True
            raise
        if directory.trial_dispatchers is not None:
            return directory.trial_dispatchers
        if not directory.cluster and any(map(is_on_loopback, directory.dispatchers + directory.coordinators)):
            raise ConnectionError(f"{url} lists addresses on loopback, but names no cluster. Upgrade it")
        self.cluster, self.name_in_welcomes = directory.cluster, directory.renamed or directory.cluster
        self.fleet, self.elsewhere, self._is_lost = directory.fleet, directory.elsewhere, False
        self.fronts = directory.coordinators or self.fronts  # A restored map begins with none.
        if self._enrol:
            await self._enrol(url)
        return directory.dispatchers

    async def _choose_fleet(self, url: str, here: Directory, key: str | None) -> tuple[str, Directory]:
        """Through a tunnel it may reach no listed front, and then it stays with the fleet that answers."""
        proof = admission(key, self.device) if key else ""
        query = urlencode({"device": self.device, "fleet": self.wished_fleet, "admission": proof})
        offer = await self._read_directory(url, f"?{query}")
        if self.wished_fleet and not offer.offered:
            raise ConnectionError(f"{url} knows no fleet {self.wished_fleet}: see `shoal status`")
        self.cluster, choice = here.cluster, self._fleet_choice
        try:
            _, url, directory = await choice.nearest(offer.offered or [[url]], offer.offered_names)
        except OSError:
            is_tunnel = url not in here.coordinators and all(map(is_on_loopback, here.coordinators))
            if not is_tunnel or choice.has_chosen or self.wished_fleet not in ("", here.fleet):
                raise
            return url, here
        return url, directory

    async def _read_directory(self, url: str, query: str = "") -> Directory:
        directory = await get_json(self._session, f"{url}/v1/directory{query}", Directory)
        is_given = url in (each.rstrip("/") for each in self._urls)
        if not is_given and is_stranger(url, directory.cluster, self.cluster):
            raise ConnectionError(f"another cluster answers at {url}")
        return directory

    async def _knows_live_cluster(self) -> bool:
        """Only a live cluster's fronts are remembered. A new volunteer may have been given some, too."""
        if self.fronts or self.earlier_fronts:
            return True
        for url in self._urls:
            with contextlib.suppress(OSError):
                if (await get_json(self._session, f"{url.rstrip('/')}/v1/directory", Directory)).dispatchers:
                    return True
        return False

    async def read_credit(self, device: str) -> int:
        """Raises OSError."""
        if is_on_loopback(url := self._any_coordinator()) and url not in self._urls:
            await self._read_directory(url)
        return (await get_json(self._session, f"{url}/v1/credits/{device}", CreditTotal)).total

    async def find_slice(self, slice_hash: str) -> Offer:
        """Asks a coordinator for its size. Raises OSError."""
        url = f"{self._any_coordinator()}/slices/{slice_hash}"
        headers = {"Accept-Encoding": "identity"}
        try:
            async with (
                asyncio.timeout(DIAL_TIMEOUT_S),
                self._session.head(url, headers=headers, proxy=proxy_for(url), allow_redirects=True) as head,
            ):
                if not head.ok or not head.content_length:
                    raise ConnectionError(f"{url} gave status {head.status}, and no slice's size")
                return Offer(slice_hash, head.content_length)
        except aiohttp.ClientError as error:
            raise ConnectionError(f"{url}: {error}") from error

    async def dial(self, url: str, listener: Listener) -> Connection:
        try:
            async with asyncio.timeout(DIAL_TIMEOUT_S):
                socket = await self._upgrade(url)
        except aiohttp.ClientError as error:
            raise ConnectionError(str(error)) from error
        connection = WebSocket(socket, listener, self._uplink, self._downlink)
        self._readers.add(connection.task)
        connection.task.add_done_callback(self._readers.discard)
        return connection

    def compute(self, slices: tuple[Slice, ...], work: bytes, done: Callable[[bytes, bytes], None]) -> None:
        if not slices or len(work) < HEADER.size:
            raise BadInput("a call names no slice or has no work")
        self._downlink.note_call()
        pieces = HEADER.unpack_from(work)[1]
        weights = pieces * 3 * slices[0].hidden * slices[0].intermediate
        share = INLINE_SHARE_WHILE_SENDING if self._uplink.has_new_frame else 1
        if weights < share * self._inline_weights and not self._calls_in_thread:
            done(*self._compute(slices, work))
            return

        def finish(result: asyncio.Future[tuple[bytes, bytes]]) -> None:
            self._calls_in_thread -= 1
            if result.cancelled():
                return
            try:
                done(*result.result())
            except (BadInput, MemoryError) as error:
                log.warning("could not compute a call: %s", error)
                done(*NO_RESULT)

        self._calls_in_thread += 1
        loop = asyncio.get_running_loop()
        loop.run_in_executor(self._thread, self._compute, slices, work).add_done_callback(finish)

    def close(self) -> None:
        """Drops the calls that wait for the thread, or the process would compute them before it ends."""
        self._thread.shutdown(wait=False, cancel_futures=True)

    async def _upgrade(self, url: str) -> aiohttp.ClientWebSocketResponse:
        """Some proxies pass a plain upgrade on. Others, such as Squid, carry it only in a tunnel."""
        proxy, limit = proxy_for(url), MAX_FRAME_BYTES + 1  # aiohttp refuses a message that reaches it.
        try:
            return await self._session.ws_connect(url, max_msg_size=limit, autoping=False, proxy=proxy)
        except aiohttp.WSServerHandshakeError:
            if not (proxy and proxy.startswith("http:") and url.startswith("ws:")):
                raise
        async with aiohttp.ClientSession(connector=Tunnel(proxy), connector_owner=False) as session:
            return await session.ws_connect(url, max_msg_size=limit, autoping=False)

    def _any_coordinator(self) -> str:
        return random.choice(self._coordinators())

    def _coordinators(self) -> list[str]:
        return sorted({url.rstrip("/") for url in (*self._urls, *self.fronts)})


async def get_json(session: aiohttp.ClientSession, url: str, kind: type[T]) -> T:
    try:
        async with (
            asyncio.timeout(DIAL_TIMEOUT_S),
            session.get(url, proxy=proxy_for(url)) as response,
        ):
            response.raise_for_status()
            return msgspec.json.decode(await response.read(), type=kind)
    except (aiohttp.ClientError, msgspec.DecodeError) as error:
        raise ConnectionError(f"{url}: {error}") from error
