"""The dashboard and its chat box, at a phone's size and a desktop's, against a scripted front."""

import asyncio
import json
import re

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from playwright.async_api import expect

from shoal.front import pages
from tests.browser.phone import shows

OWN_ID = "f" * 24
STATUS = {
    **dict.fromkeys(["versions", "slices", "coordinators", "joining"], ()),
    **{"devices": 3, "downloads": 0, "networks": {}},
    "chats": {"summary": ["Layer <b>7</b> is slow."], "open": 5, "waiting": 2, "gap_p50_s": 0.25},
}


class Front:
    """`turns` has what to do for each chat request: a status to refuse with, or the lines to stream."""

    def __init__(self):
        self.turns, self.ids, self.away = [], [], False
        self.go_on = asyncio.Event()

    async def read(self, request):
        if self.away:
            return web.Response(status=502, text="<h1>Bad Gateway</h1>")
        top = [{"device": f"{n:024}", "name": f"gpu {n}", "total": 1000 - n} for n in range(20)]
        answers = {
            "status": STATUS,
            "traffic": {"needs_key": False},
            "volunteers": {"devices": top, "owners": []},
            f"credits/{OWN_ID}": {"device": OWN_ID, "name": "pocket", "owner": "", "total": 7},
        }
        return web.json_response(answers[request.match_info["what"]])

    async def chat(self, request):
        self.ids.append(request.headers["Idempotency-Key"])
        turn = self.turns.pop(0)
        if isinstance(turn, int):
            return web.json_response({"error": {"message": "It is too long.", "status": turn}}, status=turn)
        response = web.StreamResponse()
        await response.prepare(request)
        for line in turn:
            await response.write(f"{line}\n\n".encode())
            if line.startswith(": waiting"):
                await self.go_on.wait()
        return response


def text(content):
    return f"data: {json.dumps({'choices': [{'delta': {'content': content}}]})}"


def end(reason="stop"):
    choices = [{"delta": {}, "finish_reason": reason}]
    chunk = {"choices": choices, "system_fingerprint": "v", "shoal": {"logits_digest": "d"}}
    return f"data: {json.dumps(chunk)}"


@pytest.fixture(params=[390, 1280])
async def front(request, phone):
    front, app = Front(), web.Application()
    app.add_routes(pages.routes())
    app.add_routes([web.get("/v1/{what:.+}", front.read), web.post("/v1/chat/completions", front.chat)])
    async with Server(app) as server:
        front.page = await phone.new_page()
        await front.page.set_viewport_size({"width": request.param, "height": 844})
        await front.page.goto(f"http://127.0.0.1:{server.port}/")
        yield front
        front.go_on.set()


async def say(front, message, *turns):
    front.turns += turns
    await front.page.fill("#prompt", message)
    await front.page.press("#prompt", "Enter")


async def ends_with(page, words):
    note = page.locator("#turns .note").last
    await expect(note).to_contain_text(words)
    await expect(note).to_be_in_viewport(ratio=0.9)


async def test_what_becomes_of_a_message_stays_in_sight(front):
    page = front.page
    await say(front, "first", [text("line\n" * 60), end("length")])
    await ends_with(page, "Cut off")
    await say(front, "second", [": waiting in line, about 42 s", text("yes"), end()])
    await ends_with(page, "about 42 s")
    front.go_on.set()
    await ends_with(page, "digest")
    await say(front, "a long\nessay", 400)
    await ends_with(page, "It is too long.")
    assert await page.input_value("#prompt") == "a long\nessay"
    assert await page.evaluate("() => document.documentElement.scrollWidth <= innerWidth")


async def test_a_reply_outlasts_an_outage_and_the_figures_say_that_they_are_old(front):
    page = front.page
    await shows(page, "#summary", "Layer <b>7</b> is slow.")
    await shows(page, "#gap-p50", "250 ms")
    front.away = True
    await say(front, "hello", [text("half")], 503, [text("half"), text(" and all"), end()])
    await ends_with(page, "does not answer. Trying again")
    await expect(page.locator("body")).to_have_class("stale")
    await shows(page, "#turns", "half and all")
    assert len(front.ids) == 3 and len(set(front.ids)) == 1
    front.away = False
    await expect(page.locator("body")).not_to_have_class("stale")


async def test_a_double_click_sends_and_does_not_stop(front):
    front.turns.append([": waiting in line", text("whole"), end()])
    await front.page.fill("#prompt", "hello")
    await front.page.dblclick("#send")
    await ends_with(front.page, "waiting in line")
    front.go_on.set()
    await shows(front.page, "#turns", "whole")


async def test_a_volunteer_finds_their_own_row(front):
    await front.page.fill("#find", f"Device {OWN_ID.upper()} ")
    await shows(front.page, "#volunteers .own", re.compile("pocket.*7"))
