"""Real workers that remember their answers, so that a few cores stand for a full-width layer's devices."""

import asyncio
import os
import secrets
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import aiohttp
import uvloop

from shoal.model.experts.expert import Slice, compute
from shoal.model.experts.work import COUNT, HEADER, SUMS, input_bytes, row_bytes
from shoal.model.format import Model
from shoal.wire.connection import Connection, Listener
from shoal.wire.credentials import Credentials
from shoal.wire.messages import Offer
from shoal.wire.tls import client_context
from shoal.worker.core import Worker
from shoal.worker.machine import Machine, Uplink


class Profile(NamedTuple):
    slices: int
    rtt_s: float
    up_mbit: float


class MappedSliceCache:
    """Downloads nothing: all devices share the model's files."""

    def __init__(self, model: Model) -> None:
        self.slices: dict[str, Slice] = {}
        self._model = model

    def size_bytes(self, slice_hash: str) -> int:
        return self._model.path(slice_hash).stat().st_size

    async def fetch(self, offer: Offer, origin: str, on_progress: Callable[[int], None]) -> None:
        self.slices[offer.hash] = Slice.load(self._model.path(offer.hash))

    def remove(self, slice_hash: str) -> None:
        del self.slices[slice_hash]


class Answers:
    """Computes each distinct row once. A result is its rows' results, joined."""

    def __init__(self, model: Model) -> None:
        self._hidden = model.manifest.architecture.hidden
        self._layers = [
            tuple(Slice.load(model.path(info.hash)) for info in layer) for layer in model.manifest.slices
        ]
        self._answer = cache(self._compute_row)

    def compute(self, slices: tuple[Slice, ...], work: bytes) -> tuple[bytes, bytes]:
        _, _, floor, wants = HEADER.unpack_from(work)
        answers, start = [], HEADER.size
        while start < len(work):
            (picks,) = COUNT.unpack_from(work, start + input_bytes(self._hidden))
            end = start + row_bytes(self._hidden, picks)
            answers.append(
                self._answer(slices[0].layer, HEADER.pack(1, picks, floor, SUMS) + work[start:end])
            )
            start = end
        sums, proofs = map(b"".join, zip(*answers, strict=True))
        return sums if wants & SUMS else b"", proofs

    def _compute_row(self, layer: int, work: bytes) -> tuple[bytes, bytes]:
        return compute(self._layers[layer], work)


class Delayed:
    """A listener that hears each frame a round trip late."""

    def __init__(self, listener: Listener, rtt_s: float) -> None:
        self._listener, self._later = listener, partial(asyncio.get_running_loop().call_later, rtt_s)

    def on_frame(self, frame: bytes) -> None:
        self._later(self._listener.on_frame, frame)

    def on_close(self) -> None:
        self._later(self._listener.on_close)


class DistantMachine(Machine):
    def __init__(
        self, url: str, session: aiohttp.ClientSession, model: Model, answers: Answers, profile: Profile
    ) -> None:
        super().__init__(
            [url], session, MappedSliceCache(model), answers.compute, Uplink(profile.up_mbit * 1e6 / 8)
        )
        self._answers, self._rtt_s = answers, profile.rtt_s

    async def dial(self, url: str, listener: Listener) -> Connection:
        return await super().dial(url, Delayed(listener, self._rtt_s))

    def compute(self, slices: tuple[Slice, ...], work: bytes, done: Callable[[bytes, bytes], None]) -> None:
        done(*self._answers.compute(slices, work))


def run_devices(folder: Path, url: str, ca: Path, profiles: list[Profile], core: int) -> None:
    """A process's main function."""
    os.sched_setaffinity(0, {core})
    model = Model.open(folder)
    answers = Answers(model)
    slice_bytes = max(info.size_bytes for layer in model.manifest.slices for info in layer)

    async def run() -> None:
        connector = aiohttp.TCPConnector(ssl=client_context(ca), limit=0)
        async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as devices:
            for profile in profiles:
                machine = DistantMachine(url, session, model, answers, profile)
                devices.create_task(
                    Worker(machine, Credentials(secrets.token_hex(32)), profile.slices * slice_bytes).run()
                )

    uvloop.run(run())
