"""Open bugs of the pages and the alerts. Each test asks for the right behaviour."""

import pytest

from shoal.front import pages
from shoal.ledger.balances import Balances
from shoal.ledger.writer import CreditWriter
from tests.browser import conftest, test_chat
from tests.browser.test_chat import ends_with, reply, text
from tests.clusters import eventually
from tests.store.fakes import MemoryStore

phone, fronts, page = conftest.phone, test_chat.fronts, test_chat.page


def is_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@is_open("only the answer to its POST names a job")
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
    await eventually(lambda: later in fronts.deleted)
    assert stopped in fronts.deleted


@is_open("the page takes every URL of the directory")
async def test_the_page_leaves_a_remote_clusters_loopback_alone(fronts, phone):
    tunnel, page = fronts.urls.pop(0), await phone.new_page()
    await page.goto(f"{tunnel}/chat")
    await page.wait_for_function("() => localStorage['shoal.fronts']")
    assert fronts.urls[0] not in await page.evaluate("() => localStorage['shoal.fronts']")


@is_open("only /chat has a route")
def test_the_chat_opens_with_a_slash_at_its_end():
    assert "/chat/" in [route.path for route in pages.routes()]


@is_open("the page puts the latest chat's id into its address")
async def test_the_plain_address_stays_plain_for_a_bookmark(fronts, page):
    await fronts.say(page, "hello", reply(text("yes")))
    assert await page.evaluate("() => location.hash") == ""


@is_open("a label is stored only with new work")
async def test_an_idle_device_that_has_earned_can_get_an_owner():
    store = MemoryStore()
    earlier, later = CreditWriter(store), CreditWriter(store)
    earlier.credit("d", *earlier.issue("d", 1), 1)
    await earlier.commit()
    later.describe("d", "attic", "ada")
    await later.commit()
    assert (await Balances(store).of("d")).owner == "ada"
