"""Open bugs of workers, the pages and the set-up."""

import asyncio
import math
import shutil
from functools import partial
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from shoal.config.settings import load_settings
from shoal.errors import BadInput
from shoal.model.experts import expert
from shoal.worker import control, transfer
from shoal.worker.gpu_choice import choose_gpu
from tests.browser import test_dashboard
from tests.browser.conftest import phone  # noqa: F401
from tests.browser.phone import shows
from tests.browser.test_chat import ends_with, fronts, page, reply, text  # noqa: F401
from tests.browser.test_dashboard import front  # noqa: F401
from tests.store.test_backup import lone_coordinator
from tests.worker.gpu.conftest import *  # noqa: F403

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="Any error in reading the pause counts as no pause.")
def test_a_pause_outlasts_its_folders_drive(tmp_path):
    (folder := tmp_path / "drive").mkdir()
    control.write_pause(folder, math.inf)
    shutil.rmtree(folder)
    assert control.read_pause(folder)


@is_open(reason="Each slice is in the worker, and again in the GPU's process.")
@pytest.mark.usefixtures("software_gpu")
def test_a_gpu_that_shares_the_hosts_memory_gets_half_of_the_budget():
    assert choose_gpu(expert.compute, 10**8, insists=True).room_bytes <= 10**8 // 2


@is_open(reason="A crawl only asks the same URL again.")
async def test_a_source_that_crawls_on_every_connection_is_given_up(monkeypatch):
    async def crawl(request):
        response = web.StreamResponse(status=206)
        await response.prepare(request)
        await response.write(b".")
        return response

    monkeypatch.setattr(transfer._Pace, "crawls", lambda *_: True)
    (app := web.Application()).add_routes([web.get("/", crawl)])
    async with Server(app) as server, aiohttp.ClientSession() as session:
        fetching = transfer.transfer(session, None, str(server.make_url("/")), range(50), lambda *_: None)
        [outcome] = await asyncio.gather(fetching, return_exceptions=True)
    assert isinstance(outcome, OSError)


@is_open(reason="`shoal up` then waits for ever at 127.0.0.1.")
def test_an_address_to_bind_that_the_public_host_cannot_reach_is_refused_or_followed(tmp_path):
    config = lone_coordinator(tmp_path, "c0")
    config.write_text(f'listen = "192.0.2.1"\ntls = false\n{config.read_text()}')
    try:
        assert load_settings(config).public_host == "192.0.2.1"
    except BadInput as refusal:
        if "public_host" not in str(refusal):
            raise


@is_open(reason="`PrivateDevices` hides it from `gpu_trunk`.")
def test_the_shipped_service_can_see_a_gpu():
    assert "PrivateDevices=true" not in (Path(__file__).parents[2] / "deploy/shoal.service").read_text()


@is_open(reason="The page's own rules override its Markdown library.")
async def test_ordinary_bold_text_is_bold(fronts, page):  # noqa: F811
    await fronts.say(page, "hello", reply(text("I have **24 apples**, and **Bob**'s (**very good**).")))
    await ends_with(page, "digest")
    assert await page.locator(".answer strong").all_inner_texts() == ["24 apples", "Bob", "very good"]


@is_open(reason="The header looks only at its own fleet.")
async def test_the_dashboards_header_warns_of_a_fleet_that_is_away(front, monkeypatch):  # noqa: F811
    fleets = [{"name": name, "live": name == "main", "devices": 3, "urls": []} for name in ("main", "asia")]
    well = {"versions": ["v"], "serving": "v", "uncovered_slices": 0, "fleet": "main", "fleets": fleets}
    monkeypatch.setattr(test_dashboard, "STATUS", test_dashboard.STATUS | well)
    await shows(front.page, "#fleets", "away")
    assert "good" not in await front.page.get_attribute("#state", "class")
