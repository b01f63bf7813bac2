"""The real pages and sockets, with a dispatcher and an origin that do as a test says."""

import asyncio
import contextlib
import hashlib
import itertools
import math

from aiohttp import web
from aiohttp.test_utils import TestServer

from shoal.front import pages
from shoal.front.http import json_response
from shoal.model.experts.expert import Slice, encode_slice
from shoal.wire import frames, messages, sockets
from tests.browser.phone import join
from tests.clusters import TIMEOUT_S
from tests.model.expert_cases import random_tensors

CHUNK_BYTES = 1 << 16
HEARTBEAT_S = 2.0  # A tab hangs up after four without an answer, and none is answered while a test computes.


def hash_of(file):
    return hashlib.sha256(file).hexdigest()


def ticket(pieces):
    return frames.INTERVAL.pack(b"r" * 16, 0, pieces) + b"a" * frames.AUTHENTICATOR_BYTES


class Peer:
    """The dispatcher's end of one connection. It answers heartbeats, and queues all else."""

    def __init__(self, connection):
        self.connection, self.closed = connection, False
        self._inbox, self.calls = asyncio.Queue(), itertools.count(100)
        self._parts = b""
        self.renewal_delay_s, self.heartbeats, self.claims = 0.0, 0, 0
        self.renewal = messages.Renewal()

    def say(self, message):
        self.connection.send(messages.encode(message))

    def call(self, call, leases, work, pieces=1, nonce=b""):
        self.connection.send(
            frames.pack_call(call, 0, ticket(pieces), frames.pack_lease_ids(leases), work, nonce)
        )

    async def hear(self, kind, holds=lambda message: True):
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                message = await self._inbox.get()
                if type(message) is kind and holds(message):
                    return message

    async def result(self):
        return await self.hear(tuple)

    async def holds(self, *files):
        wanted = set(map(hash_of, files))
        await self.hear(messages.Holdings, lambda holdings: set(holdings.cached) == wanted)

    def on_frame(self, frame):
        if frame[0] == frames.PART:
            self._parts += frame[1:]
            self.say(messages.More())
            return
        if frame[0] == frames.CLAIM:
            self.claims += 1
            frame, self._parts = frame + self._parts, b""
        readers = {frames.RESULT: frames.unpack_result, frames.CLAIM: frames.unpack_claim}
        message = readers.get(frame[0], messages.decode_from_device)(frame)
        if isinstance(message, messages.Heartbeat):
            self.heartbeats += 1
            asyncio.get_running_loop().call_later(self.renewal_delay_s, self.say, self.renewal)
        else:
            self._inbox.put_nowait(message)

    def on_close(self):
        self.closed = True


class Script:
    def __init__(self):
        self.files = {}
        self.fetches = []  # (hash, first byte)
        self.bytes_per_s = math.inf
        self.is_away = lambda path: False
        self.total = 0  # Every device's credit.
        self.labels, self.fronts, self.cluster = {}, [], ""
        self.mishaps = []  # Each alters the body of one response.
        self._peers, self._orders = asyncio.Queue(), itertools.count()

    async def next_peer(self):
        return await asyncio.wait_for(self._peers.get(), TIMEOUT_S)

    def forget_peers(self):
        self._peers = asyncio.Queue()

    async def welcome(self, cluster="", heartbeat_s=HEARTBEAT_S):
        peer = await self.next_peer()
        peer.hello = await peer.hear(messages.Hello)
        peer.say(messages.Welcome(heartbeat_s, 30.0, cluster))
        return peer

    def grant(self, peer, *files, idle_reason=""):
        """The leases are numbered from 0."""
        self.files |= {hash_of(file): file for file in files}
        offers = [messages.Offer(hash_of(file), len(file)) for file in files]
        order, origins = (1, next(self._orders)), [f"{self.url}/files"]
        peer.say(messages.Assignment(order, offers, [self.device_url], origins, idle_reason))
        peer.say(messages.Leases(list(enumerate(map(hash_of, files)))))

    @contextlib.asynccontextmanager
    async def serve(self):
        @web.middleware
        async def outage(request, handler):
            return web.Response(status=502) if self.is_away(request.path) else await handler(request)

        app = web.Application(middlewares=[outage])
        app.add_routes(pages.routes())
        app.add_routes([web.get("/v1/directory", self._directory), web.get("/files/{hash}", self._file)])
        app.add_routes([web.get("/v1/credits/{device}", self._credit), web.get("/slices/{hash}", self._file)])
        dispatcher = await sockets.serve("127.0.0.1", 0, None, self._accept)
        self.device_url = f"ws://127.0.0.1:{dispatcher.sockets[0].getsockname()[1]}/"
        with contextlib.closing(dispatcher):
            async with TestServer(app) as server:
                self.url = f"http://127.0.0.1:{server.port}"
                yield self

    def _accept(self, connection, address, forwarded):
        peer = Peer(connection)
        self._peers.put_nowait(peer)
        return peer

    async def _directory(self, request):
        return json_response(messages.Directory([self.device_url], self.fronts, cluster=self.cluster))

    async def _credit(self, request):
        return json_response({"device": request.match_info["device"], "total": self.total} | self.labels)

    async def _file(self, request):
        name, start = request.match_info["hash"], request.http_range.start
        self.fetches.append((name, start))
        rest = self.files[name][request.http_range]
        body = self.mishaps.pop(0)(rest) if self.mishaps else rest
        response = web.StreamResponse(status=206, headers={"Content-Length": str(len(rest))})
        await response.prepare(request)
        for at in range(0, len(body), CHUNK_BYTES):
            await response.write(body[at : at + CHUNK_BYTES])
            await asyncio.sleep(CHUNK_BYTES / self.bytes_per_s)
        while len(body) < len(rest) and request.transport:  # It stalls.
            await asyncio.sleep(0.05)
        return response


def make_files(rng, count, hidden=64, intermediate=32):
    return [
        encode_slice(0, 4 * i, **random_tensors(rng, 4, hidden, intermediate), rounded=i % 2 == 0)
        for i in range(count)
    ]


def load(files):
    return tuple(map(Slice.from_bytes, files))


async def serving(phone, script, files, budget_bytes=None):
    page, peer = await join(phone, script.url, budget_bytes), await script.welcome()
    script.grant(peer, *files)
    await peer.holds(*files)
    return page, peer
