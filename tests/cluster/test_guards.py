"""Every route of a coordinator's HTTP ports, and the key that it needs under each setting."""

import asyncio
import contextlib
import re
import socket
from pathlib import Path

import aiohttp
import pytest

from shoal.config.secrets import admin_key, new_secret
from shoal.deploy.local import LocalCoordinator, plan_cluster, wait_until_ready
from shoal.errors import BadInput
from shoal.model.toy import make_toy
from shoal.origin.publishing import publish
from shoal.wire.bearer import bearer
from tests.clusters import TIMEOUT_S, eventually

pytestmark = pytest.mark.cluster

ADMIN = r"/v1/(accounts|bans|devices|offenders|volunteer-terms|job-pause|fleets).*|/publish/.*"
USERS = r"/v1/(chat/completions|completions|(messages|responses|files|batches|models).*)"
LISTS = r"(GET|HEAD) /v1/(files|batches)"  # Without keys, only their ids keep these private.
PEERS = r"/keys.*"
FRONTS = "/fleets/use"  # Another fleet's front shows a seal.
# A device's own signature guards its attestation and its key, and the rest is public.
OPEN = (
    r"/(|healthz|readyz|health|metrics|join/?|chat/?|chat-offline\.js|web/.*|slices/.*|relay/.*|\{file\})"
    r"|/v1/(status|traffic|directory|volunteers|credits.*|deeds/.*|volunteer-keys/.*)"
)
SETTINGS = {
    "loopback": ({}, True),
    "keys": ({"api_keys": True}, True),
    "no keys": ({"api_keys": False}, False),
    "a proxy": ({"front_url": "https://chat.example"}, True),
    "a proxy and no keys": ({"front_url": "https://chat.example", "api_keys": False}, False),
}


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.asynccontextmanager
async def running(folder, **settings):
    coordinator = LocalCoordinator(plan_cluster(folder, [settings])[0], new_secret())
    coordinator.bootstrap()
    try:
        async with asyncio.timeout(TIMEOUT_S):
            await wait_until_ready([coordinator])
            for port in coordinator.settings.public_port("origin"), coordinator.settings.peer_port("origin"):
                await eventually(lambda port=port: is_listening(port))
            yield coordinator
    finally:
        coordinator.kill()


async def status_of(method, url, headers=None):
    async with aiohttp.request(method, url, headers=headers, data=b"{}" * (method == "POST")) as response:
        return response.status


@pytest.mark.parametrize(("settings", "chats_need_keys"), SETTINGS.values(), ids=SETTINGS)
async def test_each_route_needs_its_key(tmp_path, monkeypatch, settings, chats_need_keys):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    modules = {kind: f"tests.cluster.listing_{kind}" for kind in ("front", "origin")}
    async with running(tmp_path, modules=modules, **settings) as coordinator:
        own = coordinator.settings
        routes = [line.split() for line in coordinator.config.with_name("routes").read_text().splitlines()]
        assert {"/v1/chat/completions", "/publish/{version}/wanted"} <= {path for _, _, path in routes}
        for role, method, path in routes:
            port = own.port if role == "shoal.front" else own.public_port("origin")
            is_admins, is_users = re.fullmatch(ADMIN, path), re.fullmatch(USERS, path)
            is_peers = role != "shoal.front" and re.fullmatch(PEERS, path)
            is_fronts = path == FRONTS
            assert is_admins or is_users or is_peers or is_fronts or re.fullmatch(OPEN, path), (
                f"who may call {path}?"
            )
            filled = re.sub(r"\{\w+\}", "0" * 64, path)
            url = f"http://127.0.0.1:{own.peer_port('origin') if is_peers else port}{filled}"
            is_list = re.fullmatch(LISTS, f"{method} {path}")
            is_guarded = bool(is_admins or is_peers or is_fronts or is_list or (is_users and chats_need_keys))
            for headers in ({}, bearer("a-guess")):
                assert (await status_of(method, url, headers) == 401) == is_guarded, (method, path)
            if is_admins:
                assert await status_of(method, url, bearer(admin_key(own))) != 401, (method, path)
        assert await status_of("GET", f"http://127.0.0.1:{own.peer_port('origin')}/{'0' * 64}") == 401


async def test_only_a_private_coordinators_own_machine_publishes_without_the_key(tmp_path):
    model = make_toy(tmp_path / "toy", layers=1, experts=8)
    async with running(tmp_path / "private", api_keys=False) as private, running(tmp_path / "keyed") as keyed:
        for coordinator, key in ((private, "a-guess"), (keyed, None)):
            with pytest.raises(BadInput, match="admin key"):
                await publish(tmp_path / "toy", coordinator.url, key)
        assert await publish(tmp_path / "toy", private.url) == model.version


@pytest.mark.parametrize(("settings", "status"), [({}, 403), ({"api_keys": False}, 400)])
async def test_a_proxy_opens_shoal_up_to_other_machines_only_if_asked(up, settings, status):
    strangers = [
        {"X-Forwarded-For": "127.0.0.1, 192.0.2.5"},
        {"X-Forwarded-For": "127.0.0.1", "X-Real-IP": "2001:db8::1"},
        {"X-Real-IP": "2001:db8::1"},
        {"Forwarded": 'proto=https;for="[2001:db8::1]:4711"'},
    ]
    url = up("--workers", 1, **settings).urls[0] + "/v1/chat/completions"
    for headers in strangers:
        assert await status_of("POST", url, headers) == status
    assert await status_of("POST", url, {"X-Forwarded-For": "::1, 127.0.0.1"}) == 400
