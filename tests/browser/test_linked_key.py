"""The pages take the key of `shoal up` from its links."""

import re

import pytest

from tests.browser.phone import shows
from tests.clusters import status_when

pytestmark = pytest.mark.cluster


async def says_hello(page):
    await page.fill("#prompt", "hello")
    await page.press("#prompt", "Control+Enter")
    await shows(page, "article:last-child .note", "digest")


async def test_one_link_lets_a_browser_lend_and_chat_and_its_key_is_in_no_address(up, phone):
    cluster = up("--workers", 0, private=True, default_max_tokens=4)
    addresses = []
    phone.on("request", lambda request: addresses.extend([request.url, request.headers.get("referer", "")]))
    lender = await phone.new_page()
    await lender.goto(f"{cluster.url}/join")
    await lender.click("#start")
    await shows(lender, "main", re.compile("this cluster is private", re.IGNORECASE))
    await lender.close()

    lender = await phone.new_page()
    await lender.goto(f"{cluster.url}/#key={cluster.key}")
    await lender.wait_for_url(f"{cluster.url}/")
    await lender.click("text=Lend this device")
    await lender.click("#start")
    await status_when(cluster.url, lambda status: status["uncovered_slices"] == 0, ready=True)
    page = await phone.new_page()
    await page.goto(f"{cluster.url}/chat")
    await says_hello(page)
    assert not any(cluster.key in each for each in addresses)


async def test_a_tab_that_is_turned_away_takes_the_key_of_a_link_in_another_tab(up, phone):
    cluster = up("--workers", 0, private=True)
    lender = await phone.new_page()
    await lender.goto(f"{cluster.url}/join#key=from_before_a_rotation")
    await lender.click("#start")
    await shows(lender, "main", re.compile("this cluster is private", re.IGNORECASE))
    await (await phone.new_page()).goto(f"{cluster.url}/#key={cluster.key}")
    await shows(lender, "main", re.compile(r"Serving \d+ slice"))


async def test_a_links_key_replaces_only_one_that_the_cluster_refuses(up, phone):
    cluster = up("--workers", 1, private=True, default_max_tokens=4)
    has_key = "key => localStorage['shoal.key'] === JSON.stringify(key)"
    page = await phone.new_page()
    for key in "of_the_last_cluster_here", cluster.key:  # The second only changes the open page's address.
        await page.goto(f"{cluster.url}/chat#key={key}")
        await page.wait_for_function(has_key, arg=key)
        assert page.url == f"{cluster.url}/chat"
    page = await phone.new_page()
    async with page.expect_response("**/v1/files/none"):
        await page.goto(f"{cluster.url}/chat#key=a_strangers")
    await says_hello(page)
    assert await page.evaluate(has_key, cluster.key)


async def test_no_old_link_shuts_a_tab_out(up, phone):
    cluster = up("--workers", 0, private=True)
    lender = await phone.new_page()
    for key in cluster.key, "from_before_a_rotation":
        await lender.goto(f"{cluster.url}/#key={key}")
        await lender.wait_for_url(f"{cluster.url}/")
    await lender.click("text=Lend this device")
    await lender.click("#start")
    await shows(lender, "main", re.compile(r"Serving \d+ slice"))
    page = await phone.new_page()
    await page.goto(f"{cluster.url}/chat")
    await page.wait_for_function("key => localStorage['shoal.key'] === JSON.stringify(key)", arg=cluster.key)
