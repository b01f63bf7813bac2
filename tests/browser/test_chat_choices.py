"""A chat keeps its own model, and the page keeps only the key that its user wants."""

import pytest
from playwright.async_api import expect

from tests.browser.test_chat import ends_with, error, fronts, reply, text  # noqa: F401

OPEN, CLOSED, OTHER = "alpha", "alpha:closed", "beta"


@pytest.fixture
async def chatter(fronts, phone):  # noqa: F811
    fronts.models = [OPEN, CLOSED, OTHER]
    return Chatter(fronts, await fronts.open(phone))


class Chatter:
    def __init__(self, scripted, page):
        self.fronts, self.page = scripted, page

    async def say(self, message, model=None, written_by=OPEN):
        if model:
            await self.page.select_option("#model", model)
        *steps, last = reply(text("hi"))
        await self.fronts.say(
            self.page, message, [*steps, last | {"response": last["response"] | {"model": written_by}}]
        )
        await ends_with(self.page, "digest")

    async def go_to(self, title=None):
        if title:
            await self.page.click("#menu")
        await self.page.click(f"#chats >> text='{title}'" if title else "#new")
        await expect(self.page.locator(".question")).to_have_count(int(bool(title)))

    async def shows(self, model, privacy):
        await expect(self.page.locator("#model")).to_have_value(model)
        await expect(self.page.locator("#privacy")).to_contain_text(privacy)


async def test_no_other_chats_or_tabs_choice_opens_a_closed_chat(chatter, phone):
    await chatter.say("secret", CLOSED)
    await chatter.go_to()
    await chatter.say("public", OTHER)
    await chatter.go_to("secret")
    await chatter.shows(CLOSED, "Only invited")
    await chatter.page.reload()
    await chatter.say("more")
    await chatter.go_to()
    await chatter.page.select_option("#model", CLOSED)
    other = Chatter(chatter.fronts, await chatter.fronts.open(phone))
    await other.go_to()
    await other.page.select_option("#model", OPEN)
    await chatter.page.bring_to_front()
    await chatter.say("typed meanwhile")
    assert chatter.fronts.asked == [CLOSED, OTHER, CLOSED, CLOSED]


@pytest.mark.parametrize("shares_the_chat", [False, True])
async def test_a_draft_keeps_its_closed_model(chatter, phone, shares_the_chat):
    other = Chatter(chatter.fronts, await chatter.fronts.open(phone))
    await chatter.page.select_option("#model", CLOSED)
    await chatter.page.fill("#prompt", "secret")
    if shares_the_chat:
        await other.page.goto(f"{other.page.url}#{await chatter.page.evaluate('history.state')}")
        await expect(other.page.locator("#prompt")).to_have_value("secret")
    await other.say("public", OPEN)
    await chatter.page.reload()
    await expect(chatter.page.locator("#prompt")).to_have_value("secret")
    await chatter.say("secret")
    assert chatter.fronts.asked == [OPEN, CLOSED]


async def test_a_chat_is_called_private_only_if_all_of_it_was(chatter):
    await chatter.fronts.say(chatter.page, "seen", error(400))
    await chatter.page.click("button[name=edit]")
    await expect(chatter.page.locator(".question")).to_have_count(0)
    await chatter.say("seen", CLOSED)
    await chatter.shows(CLOSED, "Not private")
    assert chatter.fronts.asked == [OPEN, CLOSED]


async def test_each_reply_names_its_model_and_no_other_stands_in_for_a_dropped_one(chatter):
    await chatter.say("first", OTHER, written_by=OTHER)
    await ends_with(chatter.page, OTHER)
    chatter.fronts.models = [OPEN]
    await chatter.page.reload()
    await expect(chatter.page.locator("#model")).to_contain_text("no longer served")
    await chatter.page.fill("#prompt", "second")
    await chatter.page.press("#prompt", "Control+Enter")
    await expect(chatter.page.locator("#failure")).to_contain_text("Choose another")
    await expect(chatter.page.locator("#prompt")).to_have_value("second")
    await chatter.say("second", OPEN)
    await expect(chatter.page.locator(".note")).to_contain_text([OTHER, OPEN])
    assert chatter.fronts.asked == [OTHER, OPEN]


async def test_nor_does_one_in_a_tab_that_has_long_been_open(chatter):
    await chatter.say("first", OTHER, written_by=OTHER)
    await chatter.page.evaluate("() => { Storage.prototype.setItem = () => {}; }")  # Its list stays as it is.
    chatter.fronts.models = [OPEN]
    await chatter.fronts.say(chatter.page, "second", reply(text("hi")))
    await ends_with(chatter.page, f"no longer serves {OTHER}")
    assert chatter.fronts.asked == [OTHER]


@pytest.mark.parametrize(("key", "after"), [("k1", ""), ("shoal_mary-jane.k_1", ")."), ("k1", "%22")])
async def test_a_links_key_is_taken_once_and_can_be_removed(fronts, phone, key, after):  # noqa: F811
    fronts.key, page = key, await phone.new_page()
    await page.goto(f"{fronts.urls[0]}/chat#key={key}{after}")
    await Chatter(fronts, page).say("with the link")
    assert "key" not in page.url
    await page.click("#menu")
    await page.click("#open-key")
    await page.fill("#key", "")
    await page.press("#key", "Enter")
    await page.reload()
    await fronts.say(page, "without", reply(text("hi")))
    await expect(page.locator("#key")).to_be_focused()
    assert key not in await page.evaluate("JSON.stringify(localStorage)")
