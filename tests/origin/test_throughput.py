"""The market counts on no more than an origin's core can encrypt."""

import asyncio
import time
from types import SimpleNamespace

import pytest
from aiohttp import web

from shoal.cluster.state import ORIGIN_LIMIT_METRIC, Metrics
from shoal.config.settings import Settings
from shoal.origin import throughput
from shoal.origin.slice_routes import THROUGHPUT
from shoal.origin.throughput import Throughput
from shoal.steward.heartbeat import CoordinatorHeartbeat
from tests.ingress.test_tls_costs import GREEDY, serving


def test_the_limit_is_what_a_whole_core_would_send_and_ends_with_the_load():
    sent, cpu_s, limits = Throughput(), 0.0, []
    for now_s, busy_share in enumerate([0.1] * 10 + [0.5] * 10 + [0.0] * 10):
        sent.count(round(busy_share * 5e8), 0.8 * busy_share)
        limits.append(sent.limit_gbit(now_s, cpu_s := cpu_s + busy_share))
    assert limits[:10] == limits[-10:] == [0] * 10 and limits[15:20] == pytest.approx([4] * 5)


async def test_a_download_over_tls_is_counted(tmp_path, monkeypatch):
    def download():
        with served.greet(GREEDY) as connection, connection.makefile("rb") as reader:
            connection.sendall(b"GET /slice HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
            reader.read()

    app, sent = web.Application, Throughput()

    def counting_app(**options):
        (made := app(**options))[THROUGHPUT] = sent
        return made

    monkeypatch.setattr("aiohttp.web_fileresponse.NOSENDFILE", True)  # As under uvloop.
    monkeypatch.setattr(web, "Application", counting_app)
    monkeypatch.setattr(throughput, "TELLING_SHARE", 1e-6)
    assert not sent.limit_gbit(now_s := time.monotonic(), 0.0)
    async with serving(tmp_path) as served:
        await asyncio.to_thread(download)
    assert sent.limit_gbit(now_s + 1, 1.0) == pytest.approx(8e-9 * (8 << 20))


@pytest.mark.parametrize(("limit_gbit", "told_gbit"), [(0, 10), (4, 4), (25, 10)])
def test_the_leader_is_told_the_lower_of_the_limit_and_the_setting(
    tmp_path, monkeypatch, limit_gbit, told_gbit
):
    monkeypatch.setattr(CoordinatorHeartbeat, "_processes", lambda self, kind: [])
    settings = Settings(name="a", dir=tmp_path, secret_file=tmp_path, origin_gbit=10)
    origin = Metrics(settings.process_name("origin", 0), {ORIGIN_LIMIT_METRIC: limit_gbit}, [], None, {}, [])
    hub = SimpleNamespace(reports=lambda: {origin.process: origin}, unfit=lambda version: [], reached=tuple)
    library = SimpleNamespace(ready_versions=list)
    role = SimpleNamespace(settings=settings, config=tmp_path / "none.toml", library=library, security=None)
    assert CoordinatorHeartbeat(role, None, hub)._member(None).origin_gbit == told_gbit
