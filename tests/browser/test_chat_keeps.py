"""The chat page loses neither what was typed nor a finished reply."""

import pytest
from playwright.async_api import expect

from tests.browser import test_chat
from tests.browser.phone import shows
from tests.browser.test_chat import ends_with, error, reply, text
from tests.clusters import eventually

fronts, page = test_chat.fronts, test_chat.page


async def save_key(page, key):
    await page.evaluate("() => document.getElementById('open-key').click()")
    await page.fill("#key", key)
    await page.press("#key", "Enter")


async def test_the_draft_of_a_first_message_is_found_again(fronts, page, phone):
    await fronts.say(page, "first", reply(text("one")))
    await page.click("#new")
    await page.fill("#prompt", "unsent")
    await page.close()
    page = await fronts.open(phone)
    await expect(page.locator("#prompt")).to_have_value("unsent")
    await page.click("#menu")
    await page.get_by_role("link", name="first").click()
    await shows(page, ".answer", "one")
    await page.click("#new")
    await expect(page.locator("#prompt")).to_have_value("unsent")


async def test_a_tab_keeps_its_own_draft_and_drops_a_copy_that_was_sent(fronts, page, phone):
    await page.fill("#prompt", "mine")
    other = await fronts.open(phone)
    await other.goto(page.url)
    await fronts.say(other, "something else", reply(text("one")))
    await ends_with(page, "digest")
    await page.reload()
    await other.reload()
    for tab in page, other:
        await expect(tab.locator("#prompt")).to_have_value("mine")
    await fronts.say(page, "mine", reply(text("two")))
    await expect(other.locator("#prompt")).to_have_value("")


async def test_a_deleted_chat_takes_its_draft_along(fronts, page):
    await fronts.say(page, "hello", reply(text("one")))
    await ends_with(page, "digest")
    await page.fill("#prompt", "private")
    await page.click("#menu")
    await page.get_by_role("button", name="Delete hello").click()
    await expect(page.locator("#prompt")).to_have_value("")


async def test_the_key_dialog_does_not_open_under_typing_hands(fronts, page):
    fronts.accepting.clear()
    await fronts.say(page, "hello", error(401))
    await page.keyboard.type("the next ")
    fronts.accepting.set()
    await ends_with(page, "needs an API key")
    await page.keyboard.type("message")
    await expect(page.locator("#prompt")).to_have_value("the next message")


async def test_a_wrong_key_is_named_while_a_draft_is_typed(fronts, page):
    fronts.key = "right"
    await fronts.say(page, "hello", reply(text("hi")))
    await page.click("#close-key")
    await page.fill("#prompt", "a draft")
    await save_key(page, "wrong")
    await ends_with(page, "does not accept this API key")


@pytest.mark.parametrize("is_refused", [False, True], ids=["stopped", "refused"])
async def test_a_reply_stays_until_its_retry_has_finished(fronts, page, is_refused):
    await fronts.say(page, "hello", reply(text("good")))
    fronts.script.append(error(400) if is_refused else reply(text("half"), "keep-alive"))
    await page.click("[name=retry]")
    if not is_refused:
        await shows(page, ".answer", "half")
        await page.click("#send")
    await ends_with(page, "earlier reply")
    await fronts.say(page, "next", reply(text("two")))
    await ends_with(page, "digest")
    assert fronts.inputs[-1] == ["hello", "good", "next"]


@pytest.mark.parametrize("stops", [False, True])
async def test_a_reply_waits_for_the_key_that_asked_for_it(fronts, page, stops):
    refused = []

    async def hide_from_others(route):
        if route.request.headers.get("authorization") != "Bearer other":
            return await route.continue_()
        await route.fulfill(status=404, json=error(404, param="id"))
        return refused.append(route.request.method)

    await page.route("**/v1/responses/*", hide_from_others)
    await fronts.say(page, "hello", reply(text("half"), "keep-alive", text(" and all")))
    await shows(page, ".answer", "half")
    await save_key(page, "other")
    await ends_with(page, "another key")
    if stops:
        await page.get_by_role("button", name="Stop").click()
        await eventually(lambda: refused.count("DELETE") == len(fronts.urls))
    await save_key(page, "")
    fronts.go_on.set()
    await expect(page.locator(".answer")).to_have_text("half" if stops else "half and all")
    await eventually(lambda: fronts.deleted)


async def test_the_page_leaves_a_remote_clusters_loopback_alone(fronts, phone):
    tunnel, page = fronts.urls.pop(0), await phone.new_page()
    await page.goto(f"{tunnel}/chat")
    await page.wait_for_function("() => localStorage['shoal.fronts']")
    assert fronts.urls[0] not in await page.evaluate("() => localStorage['shoal.fronts']")


async def test_the_plain_address_stays_plain_for_a_bookmark_and_may_end_in_a_slash(fronts, page):
    await fronts.say(page, "hello", reply(text("yes")))
    await ends_with(page, "digest")
    assert page.url == f"{fronts.urls[0]}/chat"
    await page.goto(page.url + "/")
    await shows(page, ".answer", "yes")


async def test_a_copy_of_a_draft_that_is_erased_stays_erased(fronts, page, phone):
    await page.fill("#prompt", "private")
    other = await fronts.open(phone)
    await expect(other.locator("#prompt")).to_have_value("private")
    await other.evaluate("() => addEventListener('storage', ({key}) => (window[key] = true))")
    await other.fill("#prompt", "")
    await other.wait_for_function("() => window['shoal.drafts']")
    assert [await tab.input_value("#prompt") for tab in (page, other)] == ["private", ""]


async def test_copy_code_leaves_out_a_fence_of_tildes(fronts, page):
    await page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    await fronts.say(page, "hello", reply(text('~~~python\nprint("<&>")\n~~~')))
    await ends_with(page, "digest")
    await page.click("[name=copyCode]")
    await shows(page, "#spoken", "Copied")
    assert await page.evaluate("() => navigator.clipboard.readText()") == 'print("<&>")\n'


async def test_a_draft_that_was_too_large_to_keep_does_not_come_back(fronts, page):
    await page.evaluate("localStorage.setItem('filler', 'x'.repeat(5 * 2 ** 20 - 10000))")
    await page.fill("#prompt", "sea " * 5000)
    await page.fill("#prompt", "")
    await fronts.say(page, "hello", reply(text("yes")))
    await ends_with(page, "digest")
    assert await page.input_value("#prompt") == ""
