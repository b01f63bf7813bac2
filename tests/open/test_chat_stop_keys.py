"""An open bug of the chat page's Stop."""

import pytest

from tests.browser import conftest, test_chat
from tests.browser.test_chat import ends_with, reply

phone, fronts, page = conftest.phone, test_chat.fronts, test_chat.page


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the key that sent it is tried")
async def test_stop_ends_a_job_whose_acceptance_was_lost_before_its_key_was_replaced(fronts, page):
    await page.evaluate("""() => {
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
      (await load("../join/settings.js")).remember("key", "new");
      window.fetch = realFetch;
      await (await load("replies.js")).sendDiscards();
    }""")
    assert fronts.deleted == set(fronts.jobs)
