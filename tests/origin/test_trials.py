"""A trial's settings may name the live cluster's addresses, and the two have one admin key."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from shoal.errors import BadInput
from shoal.model.toy import make_toy
from shoal.origin import uploads
from shoal.origin.publishing import publish
from tests.store.test_identity import used_store
from tests.store.test_restores import restored_copy


def front(version, url, publish_url, asked):
    async def status(request):
        asked.append(request)
        versions = {"versions": [version], "serving": version}
        coordinator = {"name": "c0", "url": url, "publish_url": publish_url, "live": True} | versions
        return web.json_response({"coordinators": [coordinator], "joining": [], "wanted": version} | versions)

    app = web.Application()
    app.router.add_get("/v1/status", status)
    return TestServer(app)


@pytest.mark.parametrize("is_for_trial", [False, True])
@pytest.mark.parametrize("reaches_trial", [False, True])
async def test_a_publish_changes_only_the_cluster_that_it_is_for(
    tmp_path, monkeypatch, is_for_trial, reaches_trial
):
    async def take(self, request):
        await self._authorize(request)
        taken.append(request)
        return web.json_response({})

    version, taken, asked_of_live = make_toy(tmp_path / "toy", layers=1, experts=8).version, [], []
    store, _ = await used_store(tmp_path)
    if reaches_trial:
        store = await restored_copy(store, tmp_path, trial=True)
    monkeypatch.setattr(uploads, "admin_key", lambda settings: "key")
    monkeypatch.setattr(uploads, "is_replaced", AsyncMock(return_value=False))
    for route in "_offer", "_commit":
        monkeypatch.setattr(uploads.Uploads, route, take)
    role, app = (
        SimpleNamespace(store=store, settings=SimpleNamespace(dir=tmp_path, fleet="main")),
        web.Application(),
    )
    app.add_subapp("/publish", uploads.Uploads(role, Mock(), Mock()).app)
    async with TestServer(app) as origin:
        url = str(origin.make_url("/publish"))
        async with (
            front(version, "", url, asked_of_live) as live,
            front(version, str(live.make_url("")), url + "/trial", []) as trial,
        ):
            publishing = publish(tmp_path / "toy", str((trial if is_for_trial else live).make_url("")), "key")
            if is_for_trial == reaches_trial:
                await publishing
            else:
                with pytest.raises(BadInput, match="its own `public_host`"):
                    await publishing
    assert bool(taken) == (is_for_trial == reaches_trial)
    assert bool(asked_of_live) != is_for_trial
