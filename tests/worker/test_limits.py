"""The owner's hours, caps on traffic, pauses and share of the CPU."""

import datetime
import time
from datetime import date
from types import SimpleNamespace

import msgspec
import pytest

from shoal.cli.worker_controls import duration_s
from shoal.errors import BadInput
from shoal.worker import cpu
from shoal.worker.hours import Hours
from shoal.worker.memory import MEMORY_FILE, Memory, load_memory, save_memory
from shoal.worker.rest import Rest
from shoal.worker.traffic import Caps, Traffic


@pytest.mark.parametrize(
    ("text", "hours"),
    [
        ("22-3", [0, 1, 2, 22, 23]),
        ("10PM \N{EN DASH} 12am", [22, 23]),
        ("9:30-11.01, 12pm-1pm", [10, 11, 12]),
        ("24-1", [0]),
        ("0-24", list(range(24))),
    ],
)
def test_hours_are_read_as_people_write_them(text, hours):
    read = Hours.parse(text)
    assert [hour for hour in range(24) if datetime.datetime(2027, 1, 1, hour) in read] == hours
    assert Hours.parse(str(read)) == read


@pytest.mark.parametrize(
    "text", ["", "22", "1-2-3", "9-9", "8-25", "8-24:01", "8:60-9", "13pm-2", "1-2,", "night"]
)
def test_hours_that_mean_nothing_are_refused(text):
    with pytest.raises(BadInput):
        Hours.parse(text)


@pytest.fixture
def berlin():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
        time.tzset()
        yield patch
    time.tzset()


@pytest.mark.parametrize(
    ("eve", "text", "half_hours"),
    [("03-27", "22-7", 16), ("10-30", "22-7", 20), ("03-27", "2:30-4", 2), ("10-30", "2-3", 4)],
)
def test_hours_follow_the_clock_through_summer_time(berlin, eve, text, half_hours):
    rest = Rest(Traffic(Memory(), Caps()), Hours.parse(text), on_battery=True)
    noon, lent = datetime.datetime.fromisoformat(f"2027-{eve}T12:00Z").timestamp(), 0
    for step in range(48):
        berlin.setattr(time, "time", lambda step=step: noon + 1800 * step)
        lent += not rest.reason()
    assert lent == half_hours


@pytest.mark.parametrize(
    ("starts", "first", "last"),
    [
        (1, date(2026, 12, 1), date(2026, 12, 31)),
        (17, date(2026, 12, 17), date(2027, 1, 16)),
        (31, date(2027, 2, 28), date(2027, 3, 30)),
    ],
)
def test_a_months_traffic_adds_up_over_restarts_and_a_wrong_clock(tmp_path, starts, first, last):
    def run(day, size_bytes=0):
        memory = load_memory(tmp_path, "device")
        traffic = Traffic(memory, Caps(None, 100, starts))
        traffic.turn_to(day)
        traffic.count(size_bytes)
        save_memory(memory, tmp_path)
        return traffic

    day = datetime.timedelta(1)
    run(first - day, 99)
    assert not run(first, 60).is_month_spent
    run(date(1970, 1, 1))
    run(date(2099, 1, 1))
    assert (spent := run(last, 40)).is_month_spent and spent.next_month == last + day
    assert run(last + day).month_bytes == 0


def test_the_days_traffic_that_0_2_1_stored_counts_for_the_month(tmp_path):
    (tmp_path / MEMORY_FILE).write_bytes(msgspec.msgpack.encode({"day": "2027-01-05", "traffic_bytes": 7}))
    traffic = Traffic(load_memory(tmp_path, "device"), Caps())
    traffic.turn_to(date(2027, 1, 9))
    assert (traffic.today_bytes, traffic.month_bytes) == (0, 7)


def test_a_thousandth_of_a_cap_is_saved_at_once():
    traffic = Traffic(Memory(), Caps(monthly_bytes=10**6))
    traffic.count(999)
    assert not traffic.needs_saving.is_set()
    traffic.count(1)
    assert traffic.needs_saving.is_set()


def test_durations_are_read_as_people_write_them():
    assert list(map(duration_s, ["2h", "1h30m", "1.5 Hours", "3d 5 s"])) == [7200, 5400, 5400, 259205]
    for text in "2", "0s", "1 month", "5ms", "9" * 400 + "d", "h":
        with pytest.raises(BadInput):
            duration_s(text)


@pytest.mark.parametrize(("call_s", "network_s"), [(0.5, 0.0), (0.001, 0.002)])
def test_calls_keep_to_the_share_and_none_pays_for_hashing(monkeypatch, call_s, network_s):
    clock = SimpleNamespace(
        now=0.0, used_s=0.0, monotonic=lambda: clock.now, process_time=lambda: clock.used_s
    )

    def spend(seconds, cores=0):
        clock.now += seconds
        clock.used_s += cores * seconds

    clock.sleep = spend
    monkeypatch.setattr(cpu, "time", clock)
    paced = cpu.Paced(lambda *_: spend(call_s, 1), 0.25)
    for _ in range(200):
        spend(network_s, 1)
        paced((), b"")
    assert clock.used_s / clock.now == pytest.approx(0.25, rel=0.01)
    spend(100, 1)
    hashed_at = clock.now
    paced((), b"")
    assert clock.now - hashed_at < 0.1 + 5 * call_s
