"""Emulated devices against a scripted dispatcher."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
import pytest

from shoal.lab.clock import Clock
from shoal.lab.fleet.device import EmulatedDevice
from shoal.lab.fleet.faults import Faults
from shoal.lab.fleet.launch import Fleet
from shoal.lab.fleet.plan import FleetPlan
from shoal.lab.fleet.records import Earnings, Verdicts, read_records
from shoal.lab.fleet.roster import draw_roster
from shoal.lab.fleet.summary import Serving, summarize
from shoal.lab.fleet.world import World
from shoal.model.experts.work import BOTH, PROOFS, SUMS
from shoal.wire import frames
from shoal.wire.credentials import device_id
from shoal.wire.messages import Fates, Leases, Refusal
from shoal.worker.receipts import MAX_KEPT_BYTES
from tests.lab.fleet.scenarios import group, make_scenario
from tests.lab.fleet.stage import Stage, until


class Cast(NamedTuple):
    world: World
    devices: list[EmulatedDevice]

    @asynccontextmanager
    async def suffering(self, do: str, **keys: Any) -> AsyncIterator[None]:
        """Plays one event, and heals it on the way out."""
        lasting = {} if do == "keep_old_weights" else {"for_s": 1000}
        scenario = make_scenario(events=[{"at_s": 0, "do": do, **lasting, **keys}])
        faults = Faults(
            scenario, [device.profile for device in self.devices], self.devices, self.world.origin
        )
        playing = asyncio.create_task(faults.play(Clock(time.time() - 1)))
        for _ in range(4):  # An event that is overdue takes a few turns of the loop, and no time.
            await asyncio.sleep(0)
        yield
        playing.cancel()
        await asyncio.wait([playing])


@asynccontextmanager
async def running(stage: Stage, folder: Path, **traits: Any) -> AsyncIterator[Cast]:
    scenario = make_scenario(group(**traits))
    async with aiohttp.ClientSession() as http, asyncio.TaskGroup() as tasks:
        world = World(
            FleetPlan(scenario, [stage.url], stage.first_slice.size_bytes, shards=1), 0, folder, http
        )
        devices = [EmulatedDevice(profile, world) for profile in draw_roster(scenario)]
        living = [tasks.create_task(device.run(0)) for device in devices]
        yield Cast(world, devices)
        for task in living:
            task.cancel()


async def test_devices_answer_under_their_own_addresses_and_share_one_fetch(
    stage: Stage, tmp_path: Path
) -> None:
    async with running(stage, tmp_path, count=3) as (_, devices):
        await stage.peer(2)
        await asyncio.gather(*(peer.lease(stage.first_slice) for peer in stage.peers))
        calls = [peer.call() for peer in stage.peers]
        await until(lambda: all(peer.results for peer in stage.peers))
    assert [peer.results for peer in stage.peers] == [[(call, *stage.right_answer())] for call in calls]
    assert {(device_id(peer.hello.key), peer.forwarded) for peer in stage.peers} == {
        (device.profile.id, device.profile.address) for device in devices
    }
    assert stage.fetches == {stage.first_slice.hash: 1}


async def test_a_call_is_dated_without_waiting_for_other_devices_computing(
    stage: Stage, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    computed_at, compute = [], EmulatedDevice.compute

    def note_and_compute(*arguments: Any) -> None:
        computed_at.append(time.monotonic())
        compute(*arguments)

    monkeypatch.setattr(EmulatedDevice, "compute", note_and_compute)
    async with running(stage, tmp_path, count=3, rtt_ms=[20, 20]) as (_, devices):
        await stage.peer(2)
        await asyncio.gather(*(peer.lease(stage.first_slice) for peer in stage.peers))
        await until(lambda: all(device.sessions[0].holding for device in devices))
        sent_at = time.monotonic()
        for peer in stage.peers:
            peer.call()
        await until(lambda: all(peer.results for peer in stage.peers))
        calls = [call for device in devices for call in device.sessions[0].tap.answered.values()]
    assert len(calls) == 3
    assert all(sent_at < call.read_at < computed_at[0] and call.due > sent_at + 0.02 for call in calls)


async def test_the_end_of_a_lease_does_not_pass_a_call_that_waits_to_be_computed(
    stage: Stage, tmp_path: Path
) -> None:
    async with running(stage, tmp_path, rtt_ms=[20, 20]):
        peer = await stage.peer(0)
        await peer.lease(stage.first_slice)
        call = peer.call()
        peer.say(Leases([]))
        await until(lambda: peer.results)
    assert peer.results == [(call, *stage.right_answer())]


@pytest.mark.parametrize("end", ["none", "refusal", "hanging up"])
async def test_a_call_passes_many_fates_and_an_end_does_not(
    stage: Stage, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, end: str
) -> None:
    unsettled, compute = [], EmulatedDevice.compute

    def note_and_compute(device: EmulatedDevice, *arguments: Any) -> None:
        unsettled.append(device.worker.unsettled)
        compute(device, *arguments)

    monkeypatch.setattr(EmulatedDevice, "compute", note_and_compute)
    async with running(stage, tmp_path, rtt_ms=[20, 20]) as (_, (device,)):
        peer = await stage.peer(0)
        await peer.lease(stage.first_slice)
        calls = [peer.call() for _ in range(100)]
        await until(lambda: len(peer.results) == len(calls))
        peer.say(Fates(used=calls))
        if end == "refusal":
            peer.say(Refusal("it stops", 1000))
        elif end == "hanging up":
            peer.connection.close()
        else:
            peer.call()
        await until(lambda: device.book.account.acknowledged == len(calls))
        assert device.worker.unsettled == (end == "none")
    assert unsettled[-1] >= len(calls) and not any(each.claims for each in stage.peers)


@pytest.mark.parametrize(
    ("fate", "verdicts"), [("used", Verdicts(stale_used=1)), ("stale", Verdicts(stale_refused=1))]
)
async def test_a_paused_device_answers_after_its_lease_has_ended(
    stage: Stage, tmp_path: Path, fate: str, verdicts: Verdicts
) -> None:
    async with running(stage, tmp_path) as cast:
        (device,), peer = cast.devices, await stage.peer(0)
        await peer.lease(stage.first_slice)
        await until(lambda: device.sessions[0].holding)
        async with cast.suffering("pause"):
            call = peer.call()
            peer.say(Leases([]))
            await until(lambda: not device.sessions[0].tap.leases.hashes)
            assert not device.worker.unsettled
        await until(lambda: peer.results)
        peer.say(Fates(**{fate: [call]}))
        await until(lambda: device.worker.credited)
    assert cast.world.tally.verdicts == verdicts


@pytest.mark.parametrize("wiped", [0, 1])
async def test_after_an_outage_a_device_returns_as_itself_and_claims(
    stage: Stage, tmp_path: Path, wiped: int
) -> None:
    async with running(stage, tmp_path) as cast:
        (device,), first = cast.devices, await stage.peer(0)
        await first.lease(stage.first_slice)
        answered = first.call()
        await until(lambda: first.results)
        async with cast.suffering("outage", wiped=wiped):
            first.call()
            first.say(Fates(used=[answered]))
            await until(lambda: device.book.account.acknowledged)
            assert not first.closed
            assert not device.sessions[0].holding
        second = await stage.peer(1)
        await until(lambda: device.worker.credited)
    assert second.hello.key == first.hello.key
    assert second.hello.holdings.cached == ([] if wiped else [stage.first_slice.hash])
    assert (len(first.results), len(second.claims)) == (1, 1)
    assert device.book.account == Earnings(sent=1, acknowledged=1)


@pytest.mark.parametrize("wants", [SUMS, PROOFS, BOTH])
async def test_a_lie_is_in_what_is_sent_and_stays_in_the_claim(
    stage: Stage, tmp_path: Path, wants: int
) -> None:
    async with running(stage, tmp_path, lies=1) as (world, (device,)):
        peer = await stage.peer(0)
        await peer.lease(stage.first_slice)
        calls = [peer.call(wants) for _ in range(20)]
        await until(lambda: len(peer.results) == len(calls))
        peer.say(Fates(used=calls[:1], wrong=calls[1:3], unchecked=calls[3:]))
        await until(lambda: len(peer.claims) == len(calls[3:]))
    sums, proofs = stage.right_answer(wants)
    told = [result[1:] for result in peer.results]
    assert (sums, proofs if wants & PROOFS else b"") not in told
    assert [(claim.sums, claim.proofs if wants & PROOFS else b"") for claim in peer.claims] == told[3:]
    assert world.tally.verdicts == Verdicts(corrupt_used=1, corrupt_refused=2)
    assert device.book.account.sent == 0


@pytest.mark.parametrize("lies", [0, 1])
async def test_a_claim_has_all_the_sums_that_went_row_by_row(stage: Stage, tmp_path: Path, lies: int) -> None:
    async with running(stage, tmp_path, lies=lies):
        peer = await stage.peer(0)
        await peer.lease(stage.first_slice)
        call = peer.call(SUMS, rows=2, flags=frames.ROW_BY_ROW)
        await until(lambda: peer.results)
        peer.say(Fates(unchecked=[call]))
        await until(lambda: peer.claims)
    (early,), ((_, last, _),), (claim,) = peer.early_sums, peer.results, peer.claims
    sums, proofs = stage.right_answer(SUMS, rows=2)
    assert (claim.sums, claim.proofs) == (early + last, proofs) and (claim.sums != sums) == lies


async def test_a_stubborn_device_claims_a_new_version_and_computes_the_old(
    stage: Stage, tmp_path: Path
) -> None:
    async with running(stage, tmp_path) as cast:
        peer = await stage.peer(0)
        await peer.lease(stage.first_slice)
        async with cast.suffering("keep_old_weights"):
            await peer.lease(stage.models[1].manifest.slices[0][0], lease=2)
            call = peer.call(lease=2)
            await until(lambda: peer.results)
            assert not cast.devices[0].sessions[0].holding
            peer.say(Fates(wrong=[call]))
            await until(lambda: not cast.devices[0].worker.unsettled)
    assert peer.results == [(call, *stage.right_answer())]
    assert cast.world.tally.verdicts == Verdicts(corrupt_refused=1)


async def test_replayed_results_and_claims_are_owed_once(stage: Stage, tmp_path: Path) -> None:
    async with running(stage, tmp_path) as cast, cast.suffering("replay"):
        peer = await stage.peer(0)
        await peer.lease(stage.first_slice)
        call = peer.call()
        await until(lambda: len(peer.results) == 2)
        peer.say(Fates(unchecked=[call]))
        await until(lambda: len(peer.claims) == 2 and cast.devices[0].worker.credited)
    assert cast.devices[0].book.account == Earnings(sent=1, acknowledged=1)


async def test_dropping_a_slice_silences_its_holders_only(stage: Stage, tmp_path: Path) -> None:
    slices = [info for layer in stage.models[0].manifest.slices for info in layer]
    async with running(stage, tmp_path, count=2 * len(slices)) as cast:
        await stage.peer(len(cast.devices) - 1)
        await asyncio.gather(*(peer.lease(info) for peer, info in zip(stage.peers, slices * 2, strict=True)))
        await until(lambda: all(device.sessions[0].holding for device in cast.devices))
        async with cast.suffering("drop_slice"):
            first, second = (set(device.slice_cache.slices) for device in cast.devices if device.absences)
    assert first == second


async def test_downloads_wait_out_a_stopped_origin(stage: Stage, tmp_path: Path) -> None:
    async with running(stage, tmp_path) as cast:
        peer = await stage.peer(0)
        async with cast.suffering("stop_origin"):
            peer.assign(stage.first_slice)
            await until(lambda: "origin is down" in cast.devices[0].worker.downloads.trouble)
        await until(lambda: peer.cached)
    assert peer.cached == [stage.first_slice.hash]


async def test_a_slow_spell_ends(stage: Stage, tmp_path: Path) -> None:
    async with running(stage, tmp_path, rtt_ms=[2, 2]) as cast:
        async with cast.suffering("slow", factor=4):
            assert cast.devices[0].timeline.rtt_s == pytest.approx(0.008)
        assert cast.devices[0].timeline.rtt_s == pytest.approx(0.002)


async def test_shards_run_a_scenario_and_leave_records_that_add_up(stage: Stage, tmp_path: Path) -> None:
    scenario = make_scenario(group(count=4), duration_s=1.5)
    async with Fleet(
        FleetPlan(scenario, [stage.url], stage.first_slice.size_bytes, shards=2), tmp_path
    ) as fleet:
        await fleet.joined()
        for peer in stage.peers:
            await peer.lease(stage.first_slice)
            peer.say(Fates(unchecked=[peer.call()]))
        await until(lambda: all(peer.results for peer in stage.peers))
        fleet.begin(time.time())
        await fleet.finished()
    balances = {device_id(peer.hello.key): len(peer.claims) for peer in stage.peers}
    versions = [Serving(0, frozenset([stage.first_slice.hash, "never held"]))]
    report = summarize(scenario, read_records([tmp_path]), balances, versions, {stage.device_url: "only"})
    assert sum(balances.values()) == 4
    assert (report["credits_lost"], report["credits_doubled"], report["unsettled_devices"]) == (0, 0, 0)
    assert report["uncovered_slice_s"] == 1.5
    assert report["series"]["devices_online"] == [4, 4]


async def test_receipts_weigh_what_they_would_at_full_size(stage: Stage, tmp_path: Path) -> None:
    async with running(stage, tmp_path) as cast:
        (device,), peer = cast.devices, await stage.peer(0)
        await peer.lease(stage.first_slice)
        peer.call()
        await until(lambda: peer.results)
        (line,) = device.worker.lines.values()
        (receipt,), ids = line.awaiting.calls.values(), itertools.count(100)
        while device.worker.receipts.keep(line.awaiting, next(ids), receipt):
            pass
        assert device.worker.unsettled < MAX_KEPT_BYTES / make_scenario().model.full_hidden


async def test_a_greeting_does_not_wait_behind_an_old_connections_results(
    stage: Stage, tmp_path: Path
) -> None:
    async with running(stage, tmp_path, up_mbit=0.001) as cast:
        (device,), first = cast.devices, await stage.peer(0)
        await first.lease(stage.first_slice)
        for _ in range(10):
            first.call()
        await until(lambda: device.worker.unsettled == 10)
        first.connection.close()
        assert (await stage.peer(1)).hello.key == first.hello.key
