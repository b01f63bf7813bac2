"""Stop, when the page can't tell whether its message has arrived."""

import asyncio

import pytest

from tests.browser import test_chat
from tests.browser.test_chat import ends_with, reply, text
from tests.clusters import TIMEOUT_S, eventually

fronts, page = test_chat.fronts, test_chat.page


async def test_stop_ends_a_job_whose_acceptance_was_lost(fronts, page):
    await page.evaluate("""() => {
      const real = (window.realFetch = fetch);
      window.fetch = (...given) => real(...given).then(() => Promise.reject(new TypeError("lost")));
    }""")
    await fronts.say(page, "stopped", reply("keep-alive"))
    await ends_with(page, "Trying again")
    await page.click("#send")
    await ends_with(page, "Stopped")
    await page.evaluate("() => { window.fetch = realFetch; }")
    await fronts.say(page, "next", reply(text("yes")))
    await ends_with(page, "digest")
    stopped, later = fronts.jobs
    await eventually(lambda: fronts.deleted == {stopped, later})


async def test_a_stopped_message_that_never_arrived_is_not_sent_later(fronts, page):
    await page.evaluate("""() => { window.fetch = () => Promise.reject(new TypeError("offline")); }""")
    await fronts.say(page, "stopped", reply("keep-alive"))
    await ends_with(page, "Trying again")
    await page.click("#send")
    await ends_with(page, "Stopped")
    await page.reload()
    await eventually(lambda: fronts.deleted == {"stand-in"})
    assert not fronts.inputs


@pytest.mark.cluster
async def test_a_real_front_names_the_job_that_stop_must_end(up, phone):
    cluster, accepted = up("--workers", 0), []

    async def lose_answer(route):
        if (answer := await route.fetch()).ok:
            accepted.append((await answer.json())["id"])
        await route.abort()

    async with await phone.browser.new_context(service_workers="block") as context:
        context.set_default_timeout(TIMEOUT_S * 1000)
        page = await context.new_page()
        await page.goto(f"{cluster.url}/chat")
        await page.route("**/v1/responses", lose_answer)
        await page.fill("#prompt", "hello")
        await page.press("#prompt", "Control+Enter")
        await eventually(lambda: accepted)
        await page.click("#send")
        await ends_with(page, "Stopped")
        await page.unroute_all(behavior="ignoreErrors")
        await page.close()
        page = await context.new_page()
        await page.goto(f"{cluster.url}/chat")
        async with asyncio.timeout(TIMEOUT_S):
            while (await page.request.get(f"{cluster.url}/v1/responses/{accepted[0]}")).status != 404:
                await asyncio.sleep(0.1)


DISCARDS = """async () => (await import(document.querySelector("script[type=module]").src
  .replace("main.js", "history.js"))).discarded()"""


@pytest.mark.parametrize("status", [401, 429])
async def test_a_refused_message_is_deleted_with_its_chat(fronts, page, status):
    await page.evaluate("(status) => { window.fetch = async () => new Response('{}', { status }); }", status)
    await fronts.say(page, "private", reply(text("yes")))
    await ends_with(page, "needs an API key" if status == 401 else "Trying again")
    await page.locator("#chats button").dispatch_event("click")
    await page.wait_for_selector("#chats button", state="detached")
    await forgets_discards(page)


async def test_a_stopped_message_is_forgotten_once_its_key_is_refused(fronts, page):
    fronts.key = "needed"
    await page.evaluate("""() => { window.fetch = () => Promise.reject(new TypeError("offline")); }""")
    await fronts.say(page, "stopped", reply("keep-alive"))
    await ends_with(page, "Trying again")
    await page.click("#send")
    await ends_with(page, "Stopped")
    assert await page.evaluate(DISCARDS)
    await page.reload()
    await forgets_discards(page)


async def test_a_refused_repetition_does_not_hide_the_job_from_stop(fronts, page):
    await page.evaluate("""() => {
      const real = fetch;
      window.fetch = (...given) => real(...given).then(() => Promise.reject(new TypeError("lost")));
    }""")
    await fronts.say(page, "stopped", reply("keep-alive"))
    await ends_with(page, "Trying again")
    await page.evaluate("() => { window.fetch = async () => new Response('{}', { status: 429 }); }")
    await ends_with(page, "429")
    await page.click("#send")
    await ends_with(page, "Stopped")
    await page.reload()
    (stopped,) = fronts.jobs
    await eventually(lambda: fronts.deleted == {stopped})


async def test_stop_ends_a_job_whose_acceptance_was_lost_before_its_key_was_replaced(fronts, page):
    fronts.key = "old"
    await page.evaluate("""async () => {
      const main = document.querySelector("script[type=module]").src;
      (await import(new URL("../join/settings.js", main))).remember("key", "old");
      const real = (window.realFetch = fetch);
      window.fetch = (...given) => real(...given).then(() => Promise.reject(new TypeError("lost")));
    }""")
    await fronts.say(page, "stopped", reply("keep-alive"))
    await ends_with(page, "Trying again")
    await page.click("#send")
    await ends_with(page, "Stopped")
    fronts.key = "new"
    await page.evaluate("""async () => {
      const load = (path) => import(new URL(path, document.querySelector("script[type=module]").src));
      window.fetch = realFetch;
      await (await load("replies.js")).sendDiscards();
      (await load("../join/settings.js")).remember("key", "new");
      await (await load("replies.js")).sendDiscards();
    }""")
    (stopped,) = fronts.jobs
    assert fronts.deleted == {stopped}
    await forgets_discards(page)


async def forgets_discards(page):
    async with asyncio.timeout(TIMEOUT_S):
        while await page.evaluate(DISCARDS):
            await asyncio.sleep(0.1)
