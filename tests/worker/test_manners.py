"""What a worker does for its owner: its rests, its proxy, and what it keeps from run to run."""

import asyncio
import datetime
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import psutil
import pytest

from shoal.model.experts.work import HEADER
from shoal.system.proxies import proxy_for
from shoal.worker.machine import Machine, Uplink
from shoal.worker.memory import Memory, load_memory, save_memory
from shoal.worker.rest import Rest
from shoal.worker.traffic import Caps, Traffic
from tests.clusters import eventually


def uncapped():
    return Traffic(Memory(), Caps())


@pytest.mark.parametrize(
    ("plugged", "allowed", "rests"),
    [(False, False, True), (False, True, False), (True, False, False), (None, False, False)],
)
def test_it_rests_on_battery(monkeypatch, plugged, allowed, rests):
    monkeypatch.setattr(psutil, "sensors_battery", lambda: SimpleNamespace(power_plugged=plugged))
    assert ("battery" in Rest(uncapped(), on_battery=allowed).reason()) == rests


@pytest.mark.usefixtures("local_noon")
async def test_the_days_traffic_counts_across_restarts_until_midnight(tmp_path):
    memory = Memory()
    Rest(Traffic(memory, Caps(100)), on_battery=True).count(60)
    save_memory(memory, tmp_path)
    memory = load_memory(tmp_path, "device")
    rest = Rest(Traffic(memory, Caps(100)), on_battery=True)
    begun = asyncio.create_task(rest.other_reason(""))
    await asyncio.sleep(0)
    assert not begun.done()
    rest.count(40)
    await begun
    assert "traffic" in rest.reason()
    memory.day -= datetime.timedelta(days=1)
    assert rest.reason() == ""


MOUSE = {"hidpp_battery_0": {"type": "Battery", "scope": "Device", "status": "Discharging", "online": "1"}}


@pytest.mark.parametrize(
    ("supplies", "rests"),
    [
        (MOUSE, False),
        (MOUSE | {"BAT0": {"type": "Battery", "status": "Charging"}}, False),
        (MOUSE | {"BAT0": {"type": "Battery", "status": "Discharging"}}, True),
    ],
)
def test_a_mouses_battery_is_not_the_machines(monkeypatch, tmp_path, supplies, rests):
    for name, facts in supplies.items():
        (tmp_path / name).mkdir()
        for fact, value in facts.items():
            (tmp_path / name / fact).write_text(f"{value}\n")
    monkeypatch.setattr("shoal.worker.rest.POWER_SUPPLIES", tmp_path, raising=False)
    monkeypatch.setattr(psutil, "sensors_battery", lambda: SimpleNamespace(power_plugged=False))
    assert bool(Rest(uncapped(), on_battery=False).reason()) == rests


def test_it_serves_where_batteries_cannot_be_read(monkeypatch):
    monkeypatch.setattr(psutil, "sensors_battery", Mock(side_effect=FileNotFoundError))
    assert Rest(uncapped(), on_battery=False).reason() == ""


@pytest.mark.parametrize(
    ("url", "proxy"),
    [
        ("ws://shoal.example:1", "http://plain.example:3128"),
        ("wss://shoal.example:1", "http://secure.example:3128"),
        ("https://shoal.example/x", "http://secure.example:3128"),
        ("https://near.example:1", None),
        ("https://ada:sesame@near.example:1", None),
        ("http://127.0.0.1:8600", None),
        ("http://10.1.2.3:8600", None),
        ("http://[fd00::1]:8600", None),
        ("http://11.1.2.3:8600", "http://plain.example:3128"),
    ],
)
def test_the_proxy_follows_the_environment(monkeypatch, url, proxy):
    monkeypatch.setenv("http_proxy", "plain.example:3128")
    monkeypatch.setenv("https_proxy", "http://secure.example:3128")
    monkeypatch.setenv("no_proxy", "near.example, 10.0.0.0/8,fd00::/8")
    assert proxy_for(url) == proxy


def test_a_socks_proxy_is_named_as_the_trouble(monkeypatch):
    monkeypatch.setenv("https_proxy", "socks5://proxy.example:1080")
    monkeypatch.setenv("no_proxy", "")
    with pytest.raises(OSError, match="socks5"):
        proxy_for("https://shoal.example")


async def test_a_stop_does_not_wait_for_the_calls_that_are_queued():
    begun, go_on, answered = threading.Event(), threading.Event(), []

    def compute(slices, work):
        begun.set()
        go_on.wait()
        return b"sums", b"proofs"

    machine, large = (
        Machine([], None, None, compute, Uplink(None)),
        SimpleNamespace(hidden=10**5, intermediate=10**5),
    )
    try:
        for _ in range(5):
            machine.compute((large,), HEADER.pack(1, 1, 0, 1), lambda *result: answered.append(result))
        await asyncio.to_thread(begun.wait)
        machine.close()
    finally:
        go_on.set()
    await eventually(lambda: not machine._calls_in_thread)
    assert len(answered) == 1
