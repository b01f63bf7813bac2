"""A scripted coordinator on real sockets: a directory, an origin and one dispatcher that trusts everyone."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from itertools import count

import msgspec
import numpy as np
from aiohttp import web
from aiohttp.test_utils import TestServer

from shoal.model.experts.expert import Slice, compute
from shoal.model.experts.work import BOTH, Row, Work, encode_work
from shoal.model.format import Model, SliceInfo
from shoal.wire import frames, messages, sockets
from shoal.wire.cluster_map import Cell
from shoal.wire.connection import Connection

TIMEOUT_S = 60


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(TIMEOUT_S):
        while not condition():
            await asyncio.sleep(0.005)


class Peer:
    """The dispatcher's end of one connection."""

    def __init__(self, stage: "Stage", connection: Connection, forwarded: str) -> None:
        self.forwarded, self.connection, self._stage = forwarded, connection, stage
        self.cached: list[str] = []
        self.results: list[tuple[int, bytes, bytes]] = []
        self.early_sums: list[bytes] = []
        self.claims: list[frames.Claim] = []
        self.closed = False

    def say(self, message: messages.Control) -> None:
        self.connection.send(messages.encode(message))

    def assign(self, info: SliceInfo) -> None:
        offers = [messages.Offer(info.hash, info.size_bytes)]
        self.say(messages.Assignment((1,), offers, [self._stage.device_url], [f"{self._stage.url}/files"]))

    async def lease(self, info: SliceInfo, lease: int = 1) -> None:
        self.assign(info)
        await until(lambda: info.hash in self.cached)
        self.say(messages.Leases([(lease, info.hash)]))

    def call(self, wants: int = BOTH, lease: int = 1, rows: int = 1, flags: int = 0) -> int:
        call = next(self._stage.calls)
        ticket = frames.INTERVAL.pack(bytes(16), call, 1) + bytes(frames.AUTHENTICATOR_BYTES)
        work = self._stage.work(wants, rows)
        self.connection.send(frames.pack_call(call, flags, ticket, frames.pack_lease_ids([lease]), work))
        return call

    def on_frame(self, frame: bytes) -> None:
        if frame[0] == frames.RESULT:
            self.results.append(frames.unpack_result(frame))
        elif frame[0] == frames.EARLY_SUM:
            self.early_sums.append(frame[frames.EARLY_SUM_HEADER_BYTES :])
        elif frame[0] == frames.CLAIM:
            self.claims.append(frames.unpack_claim(frame))
            self.say(messages.Fates(claims_credited=[self.claims[-1].id]))
        else:
            self._on_control(messages.decode_from_device(frame))

    def on_close(self) -> None:
        self.closed = True

    def _on_control(self, message: messages.FromDevice) -> None:
        match message:
            case messages.Hello():
                self.hello, self.cached = message, message.holdings.cached
                self._stage.peers.append(self)
                self.say(messages.Welcome(heartbeat_s=5, lease_s=TIMEOUT_S))
            case messages.Holdings(cached):
                self.cached = cached
            case messages.Heartbeat():
                self.say(messages.Renewal())


class Stage:
    url: str
    device_url: str

    def __init__(self, *models: Model) -> None:
        self.models = models
        self.first_slice = models[0].manifest.slices[0][0]
        self.peers: list[Peer] = []
        self.fetches: Counter[str] = Counter()
        self.calls = count(1)
        self.cells: list[Cell] = []

    def work(self, wants: int, rows: int = 1) -> bytes:
        values = np.arange(self.models[0].manifest.architecture.hidden).astype(np.int8)
        each = [Row(0.1, values, [(at, 0.5)]) for at in range(rows)]
        return encode_work(Work(self.models[0].manifest.floors[0], wants, each))

    def right_answer(self, wants: int = BOTH, rows: int = 1) -> tuple[bytes, bytes]:
        return compute((Slice.load(self.models[0].path(self.first_slice.hash)),), self.work(wants, rows))

    async def peer(self, number: int) -> Peer:
        await until(lambda: len(self.peers) > number)
        return self.peers[number]

    @asynccontextmanager
    async def serving(self) -> AsyncIterator["Stage"]:
        app = web.Application()
        app.add_routes([web.get("/v1/directory", self._directory), web.get("/files/{hash}", self._file)])
        app.add_routes([web.get("/v1/status", self._status)])
        dispatcher = await sockets.serve(
            "127.0.0.1", 0, None, lambda link, _, address: Peer(self, link, address)
        )
        self.device_url = f"ws://127.0.0.1:{dispatcher.sockets[0].getsockname()[1]}"
        async with TestServer(app) as server:
            self.url = f"http://127.0.0.1:{server.port}"
            yield self
        dispatcher.close()

    async def _directory(self, request: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(messages.Directory([self.device_url], [self.url])))

    async def _status(self, request: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode({"cells": self.cells}))

    async def _file(self, request: web.Request) -> web.Response:
        wanted = request.match_info["hash"]
        self.fetches[wanted] += 1
        (model, *_) = (model for model in self.models if wanted in model.manifest.files())
        return web.Response(body=model.path(wanted).read_bytes())
