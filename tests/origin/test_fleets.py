"""A publish changes only the fleet that it names, whoever answers at that fleet's addresses."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.model.toy import make_toy
from shoal.origin import publishing, uploads


@pytest.fixture
async def site(tmp_path, monkeypatch):
    """One address has the origins of `main` and `b`. It gives the statuses of `answering` in turn."""

    async def take(self, request):
        await self._authorize(request)
        site.changed.add(self._settings.fleet)
        return web.json_response({})

    async def status(request):
        fleet, versions = next(site.answering), {"versions": [version], "serving": version}
        origin = f"{url}/{site.origins[fleet]}"
        coordinator = {"name": fleet, "url": url, "publish_url": origin, "live": True} | versions
        fleets = [{"name": name, "live": True, "urls": [url]} for name in site.origins]
        about = {"fleet": fleet, "fleets": fleets, "wanted": version}
        return web.json_response({"coordinators": [coordinator], "joining": []} | about | versions)

    async def publish(*options):
        words = ["model", "publish", str(tmp_path), "--url", url, "--admin-key", "key", *options]
        return await asyncio.to_thread(CliRunner().invoke, main, words)

    version, app = make_toy(tmp_path, layers=1, experts=8).version, web.Application()
    site = SimpleNamespace(changed=set(), origins={"main": "main", "b": "b"}, publish=publish)
    monkeypatch.setattr(uploads, "admin_key", lambda settings: "key")
    monkeypatch.setattr(uploads, "is_replaced", AsyncMock(return_value=False))
    monkeypatch.setattr(
        uploads.trials, "is_trial", AsyncMock(side_effect=lambda *_: "/" in site.origins["b"])
    )
    for route in "_offer", "_commit":
        monkeypatch.setattr(uploads.Uploads, route, take)
    for fleet in site.origins:
        role = SimpleNamespace(store=None, settings=SimpleNamespace(dir=tmp_path, fleet=fleet))
        app.add_subapp(f"/{fleet}", uploads.Uploads(role, Mock(), Mock()).app)
    app.router.add_get("/v1/status", status)
    async with TestServer(app) as server:
        url = str(server.make_url(""))
        yield site


async def test_behind_one_proxy_a_publish_reaches_the_fleet_that_it_names(site):
    site.answering = itertools.cycle(["b", "main"])
    assert (await site.publish("--fleet", "b")).exit_code == 0 and site.changed == {"b"}


async def test_a_coordinator_that_has_changed_its_fleet_refuses_a_publish_to_the_old_one(site, monkeypatch):
    monkeypatch.setattr(publishing, "TIMEOUT_S", 0)
    site.answering, site.origins["b"] = itertools.repeat("b"), "main"
    assert "the publish is for b" in (await site.publish("--fleet", "b")).output and not site.changed


@pytest.mark.parametrize("is_trial", [False, True])
async def test_a_publish_reaches_a_trial_only_if_it_says_so(site, is_trial):
    site.answering, site.origins["b"] = itertools.repeat("b"), "b" + "/trial" * is_trial
    assert "trial" in (await site.publish("--fleet", "b", *["--trial"] * (not is_trial))).output
    assert not site.changed
    assert (await site.publish("--fleet", "b", *["--trial"] * is_trial)).exit_code == 0
    assert site.changed == {"b"}


async def test_a_publish_to_a_trial_does_not_go_on_to_a_live_fleet(site, monkeypatch):
    monkeypatch.setattr(publishing, "TIMEOUT_S", 0)
    site.answering, site.origins["main"] = itertools.chain(["main"], itertools.repeat("b")), "main/trial"
    assert "its own `public_host`" in (await site.publish("--fleet", "b", "--trial")).output
    assert not site.changed
