"""Every route of a member's gate needs the cluster's secret. tests/cluster/test_guards.py has the others."""

from dataclasses import replace

import aiohttp
from aiohttp import web

from shoal.store.replicas.gate import GateReport
from shoal.store.replicas.gate_http import serve_gate
from shoal.wire.bearer import bearer
from tests.store.members import Members


async def test_each_route_needs_the_gates_key_and_only_one_forces(tmp_path, monkeypatch):
    apps, forced, make_runner = [], [], web.AppRunner
    monkeypatch.setattr(web, "AppRunner", lambda app, **more: apps.append(app) or make_runner(app, **more))
    settings = Members(tmp_path).settings()
    others = replace(settings, secret=b"another cluster's").password("gate"), settings.password("clients")

    async def status_of(method, path, headers):
        async with aiohttp.request(method, f"http://{settings.address.gate}{path}", headers=headers) as reply:
            return reply.status

    async with serve_gate(settings, lambda: GateReport("1"), lambda: forced.append(True)):
        routes = [(route.method, route.resource.canonical) for route in apps[0].router.routes()]
        assert sorted(routes) == [("GET", "/report"), ("HEAD", "/report"), ("POST", "/force-start")]
        for method, path in routes:
            for headers in {}, *map(bearer, ["a-guess", "é", *others]):
                assert await status_of(method, path, headers) == 401, (method, path, headers)
            assert not forced
            assert await status_of(method, path, bearer(settings.password("gate"))) == 200
            assert len(forced) == (path == "/force-start")
            forced.clear()
