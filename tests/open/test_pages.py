"""Open bugs of the pages and the alerts. Each test asks for the right behaviour."""

import pytest

from tests.browser import conftest, test_chat
from tests.browser.test_chat import ends_with, reply, text
from tests.clusters import eventually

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
