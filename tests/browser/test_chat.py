"""The chat page, against two scripted fronts that share their jobs."""

import asyncio
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from playwright.async_api import expect

from shoal.front import pages
from tests.browser.phone import shows
from tests.clusters import eventually


def text(delta, kind="output_text"):
    return {"type": f"response.{kind}.delta", "delta": delta}


def reply(*steps, status="completed"):
    """Events, and comments at which a stream waits for `go_on`."""
    parts = [{"type": s["type"].split(".")[1], "text": s["delta"]} for s in steps if isinstance(s, dict)]
    proof = {"system_fingerprint": "v", "shoal": {"logits_digest": "d"}}
    response = {"status": status, "output": [{"content": parts}], **proof}
    return [*steps, {"type": f"response.{status}", "response": response}]


def error(status, code="refused", param=None):
    return {"error": {"status": status, "code": code, "param": param, "message": "No."}}


class Fronts:
    def __init__(self):
        self.script = []  # For each new request id, a reply or an error.
        self.jobs, self.inputs, self.deleted, self.paths = {}, [], set(), []
        self.models, self.asked = [], []  # Those that are listed, and the one of each new request.
        self.key, self.unfit_port = "", None
        self.stray_404 = None  # A body that every fetch gets.
        self.go_on, self.accepting = asyncio.Event(), asyncio.Event()
        self.accepting.set()

    async def create(self, request):
        if request.headers["Authorization"].removeprefix("Bearer").strip() != self.key:
            return web.json_response(error(401), status=401)
        id = request.headers["Idempotency-Key"]
        if (await request.json())["input"] == ".":  # After Stop, it asks so whether its message had arrived.
            if id in self.jobs:
                return web.json_response(error(409), status=409)
            return web.json_response({"id": "stand-in"})
        if id not in self.jobs:
            self.jobs[id] = self.script.pop(0)
            self.asked.append((await request.json()).get("model"))
            self.inputs.append([each["content"] for each in (await request.json())["input"]])
        await self.accepting.wait()
        if "error" in self.jobs[id]:
            return web.json_response(self.jobs[id], status=self.jobs[id]["error"]["status"])
        return web.json_response({"id": id})

    async def fetch(self, request):
        if self.stray_404:
            return web.Response(text=self.stray_404, status=404)
        if not (steps := self.jobs.get(request.match_info["id"])):
            return web.json_response(error(404, param="id"), status=404)
        if "stream" not in request.query:
            return web.json_response(steps[-1]["response"] if self.go_on.is_set() else {"status": "queued"})
        if request.url.port == self.unfit_port:
            steps = [steps[0], {"type": "error", **error(503)}]
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await response.prepare(request)
        for number, step in list(enumerate(steps))[int(request.query["starting_after"]) + 1 :]:
            if isinstance(step, dict):
                await response.write(f"data: {json.dumps(step | {'sequence_number': number})}\n\n".encode())
            while isinstance(step, str) and not self.go_on.is_set():
                await response.write(f": {step}\n\n".encode())
                await asyncio.sleep(0.05)
        return response

    async def delete(self, request):
        self.deleted.add(request.match_info["id"])
        return web.json_response({})

    async def directory(self, request):
        return web.json_response({"coordinators": self.urls, "cluster": "ours"})

    async def list_models(self, request):
        return web.json_response({"data": [{"id": name} for name in self.models]})

    async def allow(self, request, response):
        self.paths.append(request.path)
        allowed = {"Origin": "*", "Methods": "*", "Headers": "Authorization, *"}
        response.headers.update({f"Access-Control-Allow-{what}": value for what, value in allowed.items()})

    def server(self):
        app, job = web.Application(), "/v1/responses/{id}"
        app.add_routes([web.post("/v1/responses", self.create), web.get("/v1/directory", self.directory)])
        app.add_routes([web.get(job, self.fetch), web.delete(job, self.delete), *pages.routes()])
        app.add_routes([web.options("/v1/{any:.+}", self.directory), web.get("/v1/models", self.list_models)])
        app.on_response_prepare.append(self.allow)
        return Server(app)

    async def open(self, phone):
        page = await phone.new_page()
        page.on("dialog", lambda dialog: dialog.accept())
        await page.goto(f"{self.urls[0]}/chat")
        await page.wait_for_function("() => localStorage['shoal.fronts']")
        return page

    async def say(self, page, message, outcome):
        self.script.append(outcome)
        await page.fill("#prompt", message)
        await page.press("#prompt", "Control+Enter")
        await expect(page.locator(".question").last).to_have_text(message)


@pytest.fixture
async def fronts():
    fronts = Fronts()
    async with fronts.server() as own, fronts.server() as other:
        fronts.own, fronts.urls = own, [f"http://127.0.0.1:{each.port}" for each in (own, other)]
        yield fronts
        fronts.go_on.set()
        fronts.accepting.set()


@pytest.fixture
async def page(fronts, phone):
    return await fronts.open(phone)


async def ends_with(page, words):
    note = page.locator(".note").last
    await expect(note).to_contain_text(words)
    await expect(note).to_be_in_viewport(ratio=0.9)


async def test_what_becomes_of_a_message_stays_in_sight(fronts, page):
    await fronts.say(page, "first", reply(text("line\n" * 60), status="incomplete"))
    await ends_with(page, "Cut off")
    await page.reload()
    await ends_with(page, "Cut off")
    steps = "place 3, waiting in line, about 42 s", text("hmm", "reasoning_text"), text("yes")
    await fronts.say(page, "second", reply(*steps))
    await ends_with(page, "Place 3 in line, about 42 s")
    await expect(page.get_by_role("status")).to_have_text("Place 3 in line")
    fronts.go_on.set()
    await expect(page.get_by_role("status")).to_have_text("yes")
    await expect(page.get_by_text("hmm")).to_be_hidden()
    await page.press("summary:visible", "Enter")
    await expect(page.get_by_text("hmm")).to_be_visible()
    await fronts.say(page, "a long\nessay", error(400, "context_length_exceeded"))
    await ends_with(page, "New chat")
    assert fronts.inputs[-1] == ["first", "line\n" * 60, "second", "yes", "a long\nessay"]
    await page.get_by_role("button", name="Edit").click()
    await expect(page.locator("#prompt")).to_have_value("a long\nessay")
    await expect(page.locator("article")).to_have_count(2)


async def test_markdown_is_shown_and_nothing_in_it_runs_or_loads(fronts, page):
    html, code = "<img src=/seen onerror=alert(1)>", "x < 1 " * 60 + "\n"
    links = f"[a](javascript:alert(1)) [b](/v1/x) ![c]({fronts.urls[0]}/seen) setup.py"
    written = f'**bold** {html} {links}\n\n|a|\n|-:|\n|1|\n\n```"><img>\n{code}```'
    await fronts.say(page, f"**mine** {html}", reply(text(written)))
    await ends_with(page, "digest")
    await shows(page, ".answer", html)
    await expect(page.locator("strong")).to_have_text("bold")
    await expect(page.locator("main img, nav img")).to_have_count(0)
    await expect(page.locator(".answer a")).to_have_text(["c"])
    await expect(page.locator("td")).to_have_attribute("align", "right")
    assert "/seen" not in fronts.paths
    assert await page.locator("#turns").evaluate("log => log.scrollWidth") <= 390
    await page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    for name, copied in ("copy", written), ("copyCode", code):
        await page.click(f"[name={name}]")
        await shows(page, f"[name={name}]", "Copied")
        assert await page.evaluate("() => navigator.clipboard.readText()") == copied


async def test_the_key_a_draft_and_a_running_reply_outlast_the_tab(fronts, page, phone):
    fronts.key = "right"
    await fronts.say(page, "hello", reply(text("half"), "keep-alive", text(" and all")))
    for key, problem in ("wrong", ""), (" right ", "The cluster does not accept this key."):
        await expect(page.locator("#key-problem")).to_have_text(problem)
        await expect(page.locator("#key")).to_be_focused()
        await page.fill("#key", key)
        await page.press("#key", "Enter")
    await shows(page, ".answer", "half")
    await page.fill("#prompt", "next")
    await page.close()
    page = await fronts.open(phone)
    await shows(page, ".answer", "half")
    fronts.go_on.set()
    await expect(page.locator(".answer")).to_have_text("half and all")
    await expect(page.locator("#prompt")).to_have_value("next")
    await fronts.say(page, "next", reply(text("two")))
    await ends_with(page, "digest")
    assert fronts.inputs == [["hello"], ["hello", "half and all", "next"]]
    await eventually(lambda: fronts.deleted == set(fronts.jobs))


async def test_an_error_event_sends_the_stream_elsewhere_without_repeating_text(fronts, page):
    fronts.unfit_port = fronts.own.port
    await fronts.say(page, "hello", reply(text("half"), text(" and all"), "keep-alive"))
    await expect(page.locator(".answer")).to_have_text("half and all")
    fronts.jobs.clear()
    await page.reload()
    await ends_with(page, "no longer has this reply")


@pytest.mark.parametrize("body", ["<h1>No route</h1>", json.dumps(error(404))], ids=["proxy", "front"])
async def test_a_missing_route_does_not_cost_the_reply(fronts, page, body):
    fronts.stray_404 = body
    await fronts.say(page, "hello", reply(text("whole")))
    await page.wait_for_selector(".note:not(.muted)")
    assert "Trying again" in await page.inner_text(".note")
    fronts.stray_404 = None
    await shows(page, ".answer", "whole")


async def test_enter_begins_a_line_on_a_phone_and_sends_elsewhere(fronts, page):
    fronts.script.append(reply(text("whole")))
    await page.locator("#prompt").press_sequentially("a\nb")
    await page.evaluate("() => { window.matchMedia = () => ({ matches: false }); }")
    for key in "Shift+Enter", "c", "Enter":
        await page.press("#prompt", key)
    await shows(page, ".answer", "whole")
    assert fronts.inputs == [["a\nb\nc"]]


async def test_a_message_waits_out_an_outage(fronts, page):
    await page.context.set_offline(True)
    await fronts.say(page, "hello", reply(text("whole")))
    await ends_with(page, "No coordinator answers. Trying again")
    await page.context.set_offline(False)
    await shows(page, ".answer", "whole")


async def test_two_tabs_share_one_job_and_either_stops_retries_or_deletes_it(fronts, page, phone):
    other = await fronts.open(phone)
    for tab in page, other:
        await tab.goto(f"{tab.url}#shared")
    await fronts.say(page, "hello", reply(text("half"), "keep-alive"))
    for tab in page, other:
        await shows(tab, ".answer", "half")
    await other.click("#send")
    await ends_with(page, "Stopped")
    await shows(page, ".answer", "half")
    await eventually(lambda: fronts.deleted)
    fronts.script.append(reply(text("anew"), "keep-alive"))
    await page.click("[name=retry]")
    await expect(other.locator(".answer")).to_have_text("anew")
    assert fronts.inputs == [["hello"], ["hello"]]
    await other.click("#menu")
    await other.get_by_role("button", name="Delete hello").click()
    await expect(page.locator("article, #chats li")).to_have_count(0)
    await eventually(lambda: fronts.deleted == set(fronts.jobs))


async def test_a_stop_before_the_job_has_an_id_still_ends_it(fronts, page):
    fronts.accepting.clear()
    await fronts.say(page, "hello", reply("keep-alive"))
    await eventually(lambda: fronts.jobs)
    await page.click("#send")
    await ends_with(page, "Stopped")
    fronts.accepting.set()
    await eventually(lambda: fronts.deleted)


async def test_a_reply_out_of_sight_is_collected_and_then_the_page_is_silent(fronts, page):
    await page.clock.install()
    await page.reload()
    await fronts.say(page, "first", reply("place 1", text("one")))
    await ends_with(page, "Place 1 in line")
    async with page.expect_response("**/v1/responses/*"):
        await page.click("#new")
    await expect(page.locator("article")).to_have_count(0)
    fronts.go_on.set()
    await page.clock.fast_forward(30_000)
    await eventually(lambda: fronts.deleted)
    fronts.jobs.clear()
    await page.click("#menu")
    await page.get_by_role("link", name="first").click()
    await shows(page, ".answer", "one")
    await page.evaluate("() => { window.fetch = (url) => (window.asked = url); }")
    await page.clock.run_for(120_000)
    assert not await page.evaluate("() => window.asked")


async def test_a_double_click_sends_and_a_thumb_can_hit_every_button(fronts, page):
    fronts.script.append(reply("waiting for a device to hold 7", text("whole")))
    low = (await page.locator("#prompt").bounding_box())["height"]
    await page.fill("#prompt", "line\n" * 5)
    assert (await page.locator("#prompt").bounding_box())["height"] > 2.5 * low
    await page.dblclick("#send")
    await ends_with(page, "Still waiting for a device")
    fronts.go_on.set()
    await ends_with(page, "digest")
    heights = await page.locator("button:visible").evaluate_all("all => all.map(b => b.offsetHeight)")
    assert len(heights) == 5 and min(heights) >= 44


async def test_a_full_disk_is_named_and_the_message_stays_in_the_box(page):
    await page.evaluate("() => { IDBObjectStore.prototype.add = function () { this.transaction.abort(); }; }")
    await page.fill("#prompt", "hello")
    await page.press("#prompt", "Control+Enter")
    await shows(page, "#failure", "free some space")
    await expect(page.locator("#prompt")).to_have_value("hello")


@pytest.mark.parametrize(("characters", "gives_up"), [(10, True), (60_000, False)])
async def test_a_long_message_gets_time_to_arrive(fronts, page, characters, gives_up):
    await page.clock.install()
    await page.evaluate("() => { window.fetch = (_, given) => new Promise(() => (window.sent ??= given)); }")
    await fronts.say(page, "a" * characters, reply())
    await page.wait_for_function("() => window.sent")
    await page.clock.fast_forward(9000)
    assert await page.evaluate("() => sent.signal.aborted") == gives_up


PLAIN_TEXTS = [
    "2*3*4 = 24",
    "(3*x**2) + (2*x**3) and (a)**(b)**(c)",
    '"__init__.py", _private_ and ls *foo* **/*.py src/**',
    "| a | b |\n|---|---|\n| || | Logical OR |",
    "| a | b |\n|---|---|\n| `a | b` |",
    "| a | b |\n|---|---|\n| 1 | 2 | 3 |",
    r"C:\Users\me\.ssh and \\server\share",
    "[2]: https://example.org/cited",
    "&amp; is &#38;, ~~x and ~~y~~",
    "https://example.org/a%20b%C3%A9",
    "1990. a\n2005. b\n007) c",
    "12\n+ 3\n- 5\n---\nx\n=",
    "> 5\n>>> 1",
    "def f(x, **kw): return x**.5",
    "1.     x",
    "|-5|\n---\n5",
    "2**3**4, a**b + c**d, π**2 * 10**-3, 2 ** 3 ** 4, f(**a, **b) and **/x/**",
    "Card **34, PIN 2**5",
    "Pass **kwargs on, and return x**n",
    "int **p = (int**)malloc(n);",
    "ж**2 + я**2, 长**2 + 宽**2",
    "SSN ***-**-1234",
    "Title\n~~~~~\ntext",
    "# of items: 3\n\n***",
]


async def test_markup_that_could_be_plain_text_is_shown_as_written(fronts, page):
    shown = []
    for number, written in enumerate(PLAIN_TEXTS):
        await fronts.say(page, str(number), reply(text(written)))
        await ends_with(page, "digest")
        shown.append((await page.locator(".answer").last.inner_text()).replace("Copy code", "").split())
    assert shown == [written.split() for written in PLAIN_TEXTS]


async def test_a_number_or_a_word_in_brackets_may_be_bold(fronts, page):
    await fronts.say(page, "hello", reply(text("It is **24**. Yes (**really**), and f(**a**)")))
    await ends_with(page, "digest")
    assert await page.locator(".answer strong").all_inner_texts() == ["24", "really"]


async def test_ordinary_bold_text_is_bold(fronts, page):
    written = (
        '**24 apples** (**very good**) **Bob**\'s **yes**/**no** "**said**" **1.5 kg**—or '
        "**/usr/bin**, **.env**, "
        "**un**fair, **well**-known, **Note:** 这是**重点**内容 **so 2**3 is 8**, **`x`** and ***both***"
    )
    await fronts.say(page, "hello", reply(text(written)))
    await ends_with(page, "digest")
    bold = "24 apples|very good|Bob|yes|no|said|1.5 kg|/usr/bin|.env|un|well|Note:|重点|so 2**3 is 8|x|both"
    assert await page.locator(".answer strong").all_inner_texts() == bold.split("|")


async def test_a_power_within_bold_text_stays(fronts, page):
    bold = ["The answer is 2**n", "So it takes O(n**k) steps", "Total: 2**(n-1) moves"]
    await fronts.say(page, "hello", reply(text(", ".join(f"**{each}**" for each in bold))))
    await ends_with(page, "digest")
    assert await page.locator(".answer strong").all_inner_texts() == bold


async def test_code_outside_a_fence_keeps_its_indentation(fronts, page):
    written = "def f(x):\n    if x:\n        x  =  1\n\n    return x"
    await fronts.say(page, "hello", reply(text(written)))
    await ends_with(page, "digest")
    assert set(written.split("\n")) <= {"", *(await page.inner_text(".answer")).split("\n")}


async def test_inline_code_keeps_its_spaces(fronts, page):
    await fronts.say(page, "hello", reply(text('Use `replace("  ", " ")`.')))
    await ends_with(page, "digest")
    assert await page.inner_text(".answer code") == 'replace("  ", " ")'


async def test_markup_hides_no_words(fronts, page):
    written = '![](https://example.org/a) [b](https://example.org "a title")\n\n```total 12\ncode\n```'
    await fronts.say(page, "hello", reply(text(written)))
    for words in "https://example.org/a", "a title", "total 12":
        await shows(page, ".answer", words)


async def test_a_number_that_looks_like_a_lists_marker_lies_within_its_reply(fronts, page):
    await fronts.say(page, "hello", reply(text("123456789.")))
    await ends_with(page, "digest")
    await expect(number := page.locator(".answer").get_by_text("123456789.")).to_be_in_viewport(ratio=1)
    assert (await number.bounding_box())["x"] >= (await page.locator("article").bounding_box())["x"]


async def test_a_message_on_screen_is_sent_unless_the_page_says_otherwise(fronts, page):
    await fronts.say(page, "stopped", reply("place 1"))
    await ends_with(page, "Place 1")
    await page.press("#send", "Enter")
    await ends_with(page, "Stopped")
    await fronts.say(page, "too long", error(400, "context_length_exceeded"))
    await ends_with(page, "Not answered")
    await fronts.say(page, "last", reply(text("yes")))
    await ends_with(page, "digest")
    assert fronts.inputs[-1] == ["stopped", "last"]
    await expect(page.locator(".note").nth(1)).to_contain_text("The model won't see this message")


async def test_timings_are_not_shown_as_a_wait(fronts, page):
    await page.evaluate("""() => {
      window.notes = [];
      const note = () => notes.push(document.querySelector(".note")?.textContent);
      new MutationObserver(note).observe(document.body, { subtree: true, childList: true });
    }""")
    body = f": Server-Timing: key;dur=1\n\ndata: {json.dumps(reply(text('yes'))[-1])}\n\n"
    await page.route(
        "**/*stream=true*", lambda route: route.fulfill(body=body, content_type="text/event-stream")
    )
    await fronts.say(page, "hello", reply())
    await ends_with(page, "digest")
    assert "Server-Timing" not in str(await page.evaluate("() => notes"))
