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
    **{"releases": {"0.2.0": 2, "0.1": 1}, "turned_away": {"too old": 1200}},
    "chats": {"summary": ["Layer <b>7</b> is slow."], "open": 5, "waiting": 2, "gap_p50_s": 0.25},
}


class Front:
    """`turns` has what to do for each chat request: a status to refuse with, or the lines to stream."""

    def __init__(self):
        self.turns, self.ids, self.away = [], [], False
        self.bodies = []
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
        unknown = {"device": request.path[-24:], "name": "", "owner": "", "total": 0}
        return web.json_response(answers.get(request.match_info["what"], unknown))

    async def chat(self, request):
        self.ids.append(request.headers["Idempotency-Key"])
        self.bodies.append(await request.json())
        turn = self.turns.pop(0)
        if isinstance(turn, dict):
            return web.json_response({"error": turn}, status=turn["status"])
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


async def test_a_mistyped_id_adds_no_row_and_a_new_volunteer_has_its_name(front):
    page = front.page
    await page.fill("#find", "e" * 24)
    await shows(page, "#found", "No credit is recorded")
    await expect(page.locator("#volunteers .own")).to_have_count(0)
    await page.goto(f"{page.url}join")
    await page.fill("[name=name]", "fresh")
    await page.tap("#start")
    await page.go_back()
    await page.fill("#find", "")
    await shows(page, "#volunteers .own", "fresh")


async def test_a_conversation_and_its_draft_outlast_a_reload_and_a_visit(front):
    page = front.page
    await say(front, "first <i>", [text("one"), end()])
    await ends_with(page, "digest")
    await say(front, "second", [": waiting in line", text("two"), end()])
    await ends_with(page, "waiting")
    await page.reload()
    await expect(page.locator("#prompt")).to_have_value("second")
    await page.click("text=Lend this device")
    await page.go_back()
    await shows(page, "#turns", "first <i>")
    await say(front, "third", [text("three"), end()])
    await shows(page, "#turns", "three")
    assert [each["content"] for each in front.bodies[-1]["messages"]] == ["first <i>", "one", "third"]
    await page.click("#clear")
    await page.reload()
    await expect(page.locator("#turns p")).to_have_count(0)


async def test_a_reply_that_was_cut_says_so_after_a_reload(front):
    page = front.page
    await say(front, "first", [text("one"), end("length")])
    await ends_with(page, "Cut off")
    await page.reload()
    await ends_with(page, "The reply is incomplete")
    await say(front, "second", [text("two"), end()])
    await ends_with(page, "digest")
    assert front.bodies[-1]["messages"][1] == {"role": "assistant", "content": "one"}
    await page.reload()
    await shows(page, "#turns", "two")
    await expect(page.locator("#turns .note")).to_have_count(1)


async def test_a_refusal_points_to_the_control_that_mends_it(front):
    page = front.page
    await say(front, "hello", {"status": 401, "code": "invalid_api_key", "message": "Send a header."})
    await ends_with(page, "Enter an API key in the field below")
    await expect(page.locator("#key")).to_be_focused()
    await say(front, "hello", [text("hi"), end()])
    await ends_with(page, "digest")
    await say(front, "more", {"status": 400, "code": "context_length_exceeded", "message": "9 tokens."})
    await ends_with(page, "New chat")


async def test_the_box_grows_and_a_thumb_can_hit_every_button(front):
    page = front.page
    low = (await page.locator("#prompt").bounding_box())["height"]
    await page.fill("#prompt", "line\n" * 5)
    assert (await page.locator("#prompt").bounding_box())["height"] > 2.5 * low
    for path in "", "join":
        await page.goto(page.url + path)
        heights = await page.locator("button:visible, .button").evaluate_all(
            "all => all.map(b => b.offsetHeight)"
        )
        assert len(heights) > 3 and min(heights) >= 44


async def test_it_counts_devices_by_release_and_those_turned_away(front):
    await shows(front.page, "#releases", re.compile("0.2.02.*0.11.*Turned away: too old1,200"))


@pytest.mark.parametrize(("characters", "gives_up"), [(10, True), (60_000, False)])
async def test_a_long_message_gets_time_to_arrive(front, characters, gives_up):
    await front.page.clock.install()
    await front.page.evaluate(
        """() => {
          const real = fetch;
          window.fetch = (url, options) =>
            options?.method === "POST" ? new Promise(() => (window.sent = options)) : real(url, options);
        }"""
    )
    await say(front, "a" * characters)
    await front.page.wait_for_function("() => window.sent")
    await front.page.clock.fast_forward(9000)
    assert await front.page.evaluate("() => sent.signal.aborted") == gives_up
    assert await front.page.evaluate("() => sent.headers['X-Stream-Early']")
