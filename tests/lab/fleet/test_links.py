"""The timeline of a device's frames, and downloads beside them. Time is an argument here."""

import asyncio
import math
import random
import statistics
import time
from pathlib import Path
from typing import Any

import pytest

from shoal.lab.fleet.origin import EmulatedOrigin, fair_share
from shoal.lab.fleet.plan import FleetPlan
from shoal.lab.fleet.roster import draw_roster
from shoal.lab.fleet.timeline import Timeline
from shoal.lab.fleet.timers import Timers
from tests.lab.fleet.scenarios import group, make_scenario
from tests.lab.fleet.stage import until

PHONE = {"rtt_ms": [50, 50], "up_mbit": 8, "down_mbit": 80, "expert_ms": 4}  # 1 and 10 MB/s


def phone(**changes: Any) -> Timeline:
    return Timeline(draw_roster(make_scenario(group(**PHONE | changes)))[0], random.Random(0))


def call(timeline: Timeline, now: float, down_bytes: int = 0, experts: int = 0, up_bytes: int = 0) -> float:
    timeline.receive(now, down_bytes)
    return timeline.answer(experts, up_bytes)


def test_a_call_takes_its_download_its_computing_its_upload_and_a_round_trip() -> None:
    assert call(phone(), 1, 10_000, 2, 30_000) == pytest.approx(1 + 0.001 + 0.008 + 0.030 + 0.050)


@pytest.mark.parametrize("load", [{"down_bytes": 200_000}, {"experts": 5}, {"up_bytes": 20_000}])
def test_calls_queue_for_each_resource(load: dict[str, int]) -> None:
    timeline = phone()
    assert [call(timeline, 0, **load) for _ in range(3)] == pytest.approx([0.07, 0.09, 0.11])


@pytest.mark.parametrize(("experts", "due"), [(1, 0.004 + 0.020 + 0.05), (4, 0.032 + 0.010 + 0.05)])
def test_an_early_sum_leaves_while_the_next_row_is_computed(experts: int, due: float) -> None:
    timeline = phone()
    timeline.receive(0, 0)
    timeline.compute_and_send(experts, 10_000)
    assert timeline.answer(experts, 10_000) == pytest.approx(due)


def test_a_pong_waits_for_the_uplink_and_the_round_trip() -> None:
    timeline = phone()
    call(timeline, 0, up_bytes=100_000)
    assert timeline.say(0, 1000) == pytest.approx(0.151)


def test_slowness_stretches_round_trips_and_computing_but_not_links() -> None:
    timeline = phone()
    timeline.slowness = 3
    assert call(timeline, 0, experts=1, up_bytes=1000) == pytest.approx(3 * 0.054 + 0.001)


def test_jitter_has_the_stated_mean() -> None:
    timeline = phone(jitter=0.2)
    assert statistics.mean(call(timeline, 0) for _ in range(20_000)) == pytest.approx(0.06, rel=0.01)


def test_slow_calls_hold_up_no_others() -> None:
    timeline = phone(slow_rate=0.1, slow_s_range=[1, 2])
    slow = [due for _ in range(10_000) if (due := call(timeline, 0)) != pytest.approx(0.05)]
    assert len(slow) == pytest.approx(1000, rel=0.1)
    assert 1.05 <= min(slow) < max(slow) <= 2.05


def test_a_download_and_calls_share_the_downlink() -> None:
    timeline = phone()
    assert timeline.download(math.inf, elapsed_s=1) == 10e6
    assert call(timeline, 0, down_bytes=1_000_000) == pytest.approx(0.2 + 0.05)
    assert timeline.download(math.inf, elapsed_s=1) == 9e6
    call(timeline, 1, down_bytes=100_000_000)
    assert timeline.download(math.inf, elapsed_s=1) == 5e6
    timeline.end_download()
    assert call(timeline, 100, down_bytes=1_000_000) == pytest.approx(100.15)


@pytest.mark.parametrize(("supply", "share"), [(10, 2), (30, 7.5), (100, math.inf)])
def test_slow_downloads_leave_their_share_to_fast_ones(supply: float, share: float) -> None:
    assert fair_share(supply, [(20, 2), (5, 3), (1, 0)]) == share


async def test_shards_share_their_machine_s_part_of_the_origin(tmp_path: Path) -> None:
    scenario = make_scenario(group(**PHONE), origin_gbit=0.096, download_speedup=5)  # 12 MB/s
    plan = FleetPlan(scenario, [], toy_slice_bytes=1, shards=2, machines=2)
    origins = [EmulatedOrigin(plan, shard, tmp_path / "counts") for shard in range(2)]
    received: list[float] = []
    transfers = []
    for origin, stalled in (
        (origins[0], False),
        (origins[1], False),
        (origins[1], False),
        (origins[1], True),
    ):
        origin.throttled = True
        moving = origin.transfer(phone(), lambda stalled=stalled: stalled, received.append)
        transfers.append(asyncio.create_task(moving))
    await asyncio.sleep(0)
    start = time.monotonic()
    for now in (start, start + 1):
        received.clear()
        for origin in origins:
            origin.advance(now)
    assert received == pytest.approx([5 * 12e6 / 2 / 3] * 3)
    for origin in origins:
        origin.stoppages = 1
        origin.advance(start + 2)
    transfers.pop().cancel()
    assert {type(error) for error in await asyncio.gather(*transfers, return_exceptions=True)} == {
        ConnectionError
    }


async def test_timers_fire_in_order_and_never_early() -> None:
    timers, rng, start = Timers(), random.Random(0), time.monotonic()
    fired: list[tuple[float, float]] = []
    dues = [start + rng.uniform(0, 0.05) for _ in range(200)]
    for due in dues:
        timers.at(due, lambda due, now: fired.append((due, now)), due)
    await until(lambda: len(fired) == len(dues))
    assert [due for due, now in fired if now >= due] == sorted(dues)
    assert sum(timers.lateness.values()) == len(dues)


def test_a_stalling_link_keeps_its_frames_in_order_and_is_down_for_its_share_of_the_time() -> None:
    timeline = phone(jitter=0.2, stall_every_s=9, stall_s_range=[1, 1])
    sent_s = [step / 20 for step in range(100_000)]
    dues = [call(timeline, now) if step % 9 else timeline.say(now, 0) for step, now in enumerate(sent_s)]
    assert dues == sorted(dues)
    held = statistics.mean(due - now > 0.55 for now, due in zip(sent_s, dues, strict=True))
    assert held == pytest.approx(0.05, rel=0.15)
