"""The dashboard, at a phone's size and a desktop's, against a scripted front."""

import re

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from playwright.async_api import expect

from shoal.front import pages
from tests.browser.phone import shows
from tests.browser.scripted import Script

OWN_ID = "f" * 24
STATUS = {
    **dict.fromkeys(["versions", "slices", "coordinators", "joining"], ()),
    **{"devices": 3, "downloads": 0, "networks": {}},
    **{"releases": {"0.2.0": 2, "0.1": 1}, "turned_away": {"too old": 1200}},
    "chats": {"summary": ["Layer <b>7</b> is slow."], "open": 5, "waiting": 0, "stuck": 2, "gap_p50_s": 0.25},
}


class Front:
    def __init__(self):
        self.away = False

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


@pytest.fixture(params=[390, 1280])
async def front(request, phone):
    front, app = Front(), web.Application()
    app.add_routes(pages.routes())
    app.add_routes([web.get("/v1/{what:.+}", front.read)])
    async with Server(app) as server:
        front.page = await phone.new_page()
        await front.page.set_viewport_size({"width": request.param, "height": 844})
        await front.page.goto(f"http://127.0.0.1:{server.port}/")
        yield front


async def test_in_an_outage_the_figures_say_that_they_are_old(front):
    page = front.page
    await shows(page, "#summary", "Layer <b>7</b> is slow.")
    await shows(page, "#gap-p50", "250 ms")
    await shows(page, "#waiting", "0 waiting in line, 2 for a slice")
    assert await page.evaluate("() => document.documentElement.scrollWidth <= innerWidth")
    front.away = True
    await expect(page.locator("body")).to_have_class("stale")
    front.away = False
    await expect(page.locator("body")).not_to_have_class("stale")


async def test_it_asks_for_nothing_while_it_is_hidden(front):
    page = front.page
    await page.clock.install()
    await page.add_init_script(
        """Object.defineProperty(document, "hidden", { value: true, writable: true });
        const real = fetch;
        window.fetch = (...given) => (window.asked = true) && real(...given);"""
    )
    await page.reload()
    await page.clock.run_for(60_000)
    assert not await page.evaluate("() => window.asked")
    await page.evaluate("() => { document.hidden = false; }")
    await shows(page, "#gap-p50", "250 ms")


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


async def test_a_thumb_can_hit_every_button(front):
    page = front.page
    for path in "", "join":
        await page.goto(page.url + path)
        heights = await page.locator("button:visible, .button").evaluate_all(
            "all => all.map(b => b.offsetHeight)"
        )
        assert len(heights) > 3 and min(heights) >= 44


async def test_it_counts_devices_by_release_and_those_turned_away(front):
    await shows(front.page, "#releases", re.compile("0.2.02.*0.11.*Turned away: too old1,200"))


def with_fleets(monkeypatch, **of_asia):
    main = {"name": "main", "live": True, "model": "m", "devices": 3, "urls": []}
    well = {"versions": ["v"], "serving": "v", "uncovered_slices": 0, "fleet": "main"}
    monkeypatch.setitem(
        globals(), "STATUS", STATUS | well | {"fleets": [main, main | {"name": "asia"} | of_asia]}
    )


async def test_the_header_is_green_only_if_every_fleet_is_well(front, monkeypatch):
    for trouble, words, tone in (
        ({"live": False}, "asia: away", "bad"),
        ({"uncovered_slices": 2}, "asia: slices without", "bad"),
        ({"model": ""}, "asia: no model", "warn"),
        ({"is_spread": True, "spread_ms": 80}, "80 ms apart", "warn"),
        ({}, "Every slice", "good"),
    ):
        with_fleets(monkeypatch, **trouble)
        await front.page.reload()
        await shows(front.page, "#state", words)
        await expect(front.page.locator("#state")).to_have_class(f"state {tone}")


async def test_a_link_to_another_fleet_carries_the_keys_but_not_to_another_cluster(front, phone, monkeypatch):
    page, own_url = front.page, front.page.url
    async with Script().serve() as asia:
        with_fleets(monkeypatch, urls=[asia.url])
        directory = {"cluster": "other"}
        await phone.route(f"{own_url}v1/directory", lambda route: route.fulfill(json={"cluster": "ours"}))
        cors = {"Access-Control-Allow-Origin": "*"}
        await phone.route(
            f"{asia.url}/v1/directory", lambda route: route.fulfill(json=directory, headers=cors)
        )
        for key in "old)", "mary-jane.k.3f.":
            await page.goto(f"{own_url}#key={key}")
            await page.wait_for_url(own_url)
        await page.evaluate(
            """() => new MutationObserver(() => (window.keyed = true))
            .observe(document.getElementById("fleets"), { subtree: true, attributeFilter: ["href"] })"""
        )
        for _ in range(2):
            await page.wait_for_event("requestfinished", lambda request: request.url.startswith(asia.url))
        assert not await page.evaluate("() => window.keyed")
        directory["cluster"] = "ours"
        await page.goto(await page.locator("#fleets a[href*=key]").get_attribute("href"))
        await page.wait_for_url(f"{asia.url}/")
        assert await page.evaluate("() => JSON.parse(localStorage['shoal.linked-keys'])") == [
            "mary-jane.k.3f",
            "old",
        ]
