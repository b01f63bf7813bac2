"""What a worker does for its owner: its rests, its proxy, and what it keeps from run to run."""

import asyncio
import datetime
from types import SimpleNamespace

import psutil
import pytest

from shoal.worker.memory import Memory, load_memory, load_receipts, save_memory, save_receipts
from shoal.worker.network import proxy_for
from shoal.worker.receipts import Receipt, Receipts
from shoal.worker.rest import Rest


@pytest.mark.parametrize(
    ("plugged", "allowed", "rests"),
    [(False, False, True), (False, True, False), (True, False, False), (None, False, False)],
)
def test_it_rests_on_battery(monkeypatch, plugged, allowed, rests):
    monkeypatch.setattr(psutil, "sensors_battery", lambda: SimpleNamespace(power_plugged=plugged))
    assert ("battery" in Rest(Memory(), None, on_battery=allowed).reason()) == rests


@pytest.mark.usefixtures("local_noon")
async def test_the_days_traffic_counts_across_restarts_until_midnight(tmp_path):
    memory = Memory()
    Rest(memory, 100, on_battery=True).count(60)
    save_memory(memory, tmp_path)
    memory = load_memory(tmp_path, "device")
    rest = Rest(memory, 100, on_battery=True)
    begun = asyncio.create_task(rest.begun())
    await asyncio.sleep(0)
    assert not begun.done()
    rest.count(40)
    await begun
    assert "traffic" in rest.reason()
    memory.day -= datetime.timedelta(days=1)
    assert rest.reason() == ""


def test_unsettled_receipts_outlast_a_stop(tmp_path):
    receipts, held = Receipts(), object()
    kept, lost = (Receipt(bytes(44), bytes([each]) * 32, b"work", (held,)) for each in (1, 2))
    receipts.restore("cluster", [kept, lost])
    save_receipts(receipts, tmp_path, "device")
    restored = load_receipts(tmp_path, "device", {"01" * 32: held})
    assert (restored.cluster, list(restored.unclaimed)) == ("cluster", [kept])
    assert load_receipts(tmp_path, "another", {"01" * 32: held}).count == 0


@pytest.mark.parametrize(
    ("url", "proxy"),
    [
        ("ws://shoal.example:1", "http://plain.example:3128"),
        ("wss://shoal.example:1", "http://secure.example:3128"),
        ("https://shoal.example/x", "http://secure.example:3128"),
        ("https://near.example:1", None),
        ("http://127.0.0.1:8600", None),
    ],
)
def test_the_proxy_follows_the_environment(monkeypatch, url, proxy):
    monkeypatch.setenv("http_proxy", "plain.example:3128")
    monkeypatch.setenv("https_proxy", "http://secure.example:3128")
    monkeypatch.setenv("no_proxy", "near.example")
    assert proxy_for(url) == proxy
