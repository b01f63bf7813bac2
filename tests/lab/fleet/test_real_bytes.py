"""Emulated devices with folded experts, against a scripted dispatcher."""

import asyncio
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import numpy as np
import pytest

from shoal.lab import folded
from shoal.lab.fleet.backlog import Backlog
from shoal.lab.fleet.device import EmulatedDevice
from shoal.lab.fleet.plan import FleetPlan
from shoal.lab.fleet.roster import draw_roster
from shoal.lab.fleet.session import EmulatedConnection
from shoal.lab.fleet.world import World
from shoal.model.experts import expert
from shoal.model.experts.compact import compact
from shoal.model.experts.work import BOTH, PROOFS, SUMS, Row, Work, encode_work
from shoal.model.toy import make_toy
from shoal.wire import frames
from tests.lab.fleet.scenarios import MODEL, group, make_scenario
from tests.lab.fleet.stage import Peer, Stage, until

WIDTHS = {"hidden": 64, "intermediate": 256}
SHAPE = {key: value for key, value in MODEL.items() if not key.startswith("full_")} | WIDTHS
NONCE, PIECES = bytes(range(32)), 24
TICKET = frames.INTERVAL.pack(bytes(16), 1, PIECES) + bytes(frames.AUTHENTICATOR_BYTES)


class Leased:
    """One device that holds the first slice."""

    def __init__(self, stage: Stage, world: World, device: EmulatedDevice, peer: Peer) -> None:
        self.stage, self.world, self.device, self.peer = stage, world, device, peer
        self.dense = (folded.read_slice(stage.models[0].read(stage.first_slice.hash)).dense(),)

    def call(self, wants: int, nonce: bytes = b"") -> bytes:
        values = np.random.default_rng(0).integers(-127, 128, (PIECES // 2, SHAPE["hidden"]), np.int8)
        work = encode_work(Work(-7, wants, [Row(0.1, row, [(0, 0.5), (3, 0.1)]) for row in values]))
        self.peer.connection.send(frames.pack_call(1, 0, TICKET, frames.pack_lease_ids([1]), work, nonce))
        return work


@pytest.fixture
async def leased(tmp_path: Path, request: pytest.FixtureRequest) -> AsyncIterator[Leased]:
    model = make_toy(tmp_path / "model", **SHAPE, arithmetic=2, encode_slice=folded.encode_folded)
    shape = SHAPE | {f"full_{key}": width for key, width in WIDTHS.items()} | {"folded": True}
    scenario = make_scenario(group(lies=getattr(request, "param", 0)), model=shape)
    async with Stage(model).serving() as stage, aiohttp.ClientSession() as http:
        world = World(FleetPlan(scenario, [stage.url], stage.first_slice.size_bytes, 1), 0, tmp_path, http)
        device = EmulatedDevice(draw_roster(scenario)[0], world)
        living = asyncio.create_task(device.run(0))
        peer = await stage.peer(0)
        await peer.lease(stage.first_slice)
        yield Leased(stage, world, device, peer)
        living.cancel()
        await asyncio.wait([living])


@pytest.mark.parametrize(("wants", "nonce"), [(SUMS, b""), (BOTH, b""), (PROOFS, NONCE), (BOTH, NONCE)])
async def test_a_result_is_a_workers_and_is_charged_its_own_size(leased: Leased, wants, nonce) -> None:
    work = leased.call(wants, nonce)
    await until(lambda: leased.peer.results)
    sums, proofs = expert.compute(leased.dense, work)
    sent = compact(leased.dense, work, proofs, nonce + TICKET) if nonce else proofs if wants & PROOFS else b""
    assert leased.peer.results == [(1, sums, sent)]
    charged = leased.device.sessions[0].tap.answered[1].result_bytes
    assert charged == len(frames.pack_result(1, sums, sent))


@pytest.mark.parametrize("leased", [1], indirect=True)
async def test_a_liars_compact_proof_is_wrong(leased: Leased) -> None:
    work = leased.call(PROOFS, NONCE)
    await until(lambda: leased.peer.results)
    _, proofs = expert.compute(leased.dense, work)
    assert leased.peer.results[0][2] not in (proofs, compact(leased.dense, work, proofs, NONCE + TICKET))
    assert leased.device.book.has_cheated


async def test_a_proof_that_is_cut_off_half_made_is_claimed_and_owed(leased: Leased, monkeypatch) -> None:
    monkeypatch.setattr(EmulatedConnection, "_prove_later", lambda session, call: None)
    work = leased.call(PROOFS, NONCE)
    await until(lambda: leased.device.sessions[0].tap.answered)
    leased.peer.connection.close()
    again = await leased.stage.peer(1)
    await until(lambda: leased.device.book.account.acknowledged)
    assert [(claim.sums, claim.proofs) for claim in again.claims] == [expert.compute(leased.dense, work)]
    assert (leased.peer.results, leased.device.book.account.sent) == ([], PIECES)


async def test_a_wiped_device_claims_without_its_slice(leased: Leased) -> None:
    work = leased.call(BOTH)
    await until(lambda: leased.peer.results)
    leased.device.wipe()
    leased.peer.connection.close()
    again = await leased.stage.peer(1)
    await until(lambda: leased.device.book.account.acknowledged)
    assert [(claim.sums, claim.proofs) for claim in again.claims] == [expert.compute(leased.dense, work)]
    assert not leased.device.slice_cache.slices


async def test_traffic_is_counted_once_on_the_socket(leased: Leased) -> None:
    (session,), tally = leased.device.sessions, leased.world.tally
    session.count_traffic()
    tally.traffic.clear()
    work = leased.call(BOTH)
    await until(lambda: leased.peer.results)
    result_bytes = len(frames.pack_result(*leased.peer.results[0]))
    await until(lambda: session.count_traffic() or tally.traffic["bytes_from_devices"] > result_bytes)
    session.count_traffic()
    assert tally.traffic["bytes_from_devices"] < 1.1 * result_bytes
    assert len(work) < tally.traffic["bytes_to_devices"] < 2 * len(work)
    assert tally.traffic["packets_from_devices"] > 0 < tally.traffic["packets_to_devices"]


async def test_a_step_that_adds_the_next_gets_no_second_turn(monkeypatch) -> None:
    backlog, steps, loop, timers = Backlog(), [], asyncio.get_running_loop(), []
    monkeypatch.setattr(loop, "call_later", lambda delay_s, turn: timers.append(turn))

    def step() -> None:
        steps.append(None)
        if len(steps) < 3:
            backlog.add(step, 0)

    backlog.add(step, 0)
    timers.pop()()
    monkeypatch.undo()
    assert (len(steps), timers) == (3, [])


async def test_a_call_is_dated_when_it_came_though_its_process_was_busy(leased: Leased) -> None:
    before = time.monotonic()
    leased.call(SUMS)
    time.sleep(0.2)
    woke_at = time.monotonic()
    await until(lambda: leased.peer.results)
    assert before - 1e-3 < leased.device.sessions[0].tap.answered[1].read_at < woke_at
