"""The chat page on a real cluster, which loses the coordinator that served the page."""

import signal

import pytest
from playwright.async_api import expect

from tests.browser.phone import shows
from tests.clusters import chat_body

pytestmark = pytest.mark.cluster

TOKENS = 200
WITH_A_SEED = """const real = fetch;
window.fetch = async (url, options) => {
  const body = options.body && JSON.stringify({ ...JSON.parse(await options.body.text()), seed: 1 });
  return real(url, { ...options, body });
};"""


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
async def test_a_reply_and_the_page_outlive_their_coordinator(up, phone, fault):
    cluster = up("--coordinators", 3, "--workers", 3, cores=2, away_s=600, default_max_tokens=TOKENS)
    body = chat_body(1, TOKENS)
    expected = cluster.expected(body)
    await phone.add_init_script(WITH_A_SEED)
    await phone.grant_permissions(["clipboard-read", "clipboard-write"])
    page = await phone.new_page()
    await page.goto(f"{cluster.url}/chat")
    await page.evaluate("() => navigator.serviceWorker.ready")
    await page.fill("#prompt", body["messages"][0]["content"])
    await page.press("#prompt", "Enter")
    await page.wait_for_function("() => document.querySelector('.answer')?.textContent")
    cluster.signal(cluster.coordinators[0], fault)
    await shows(page, ".note", f"digest {expected.digest[:8]}")
    await page.click("[name=copy]")
    await shows(page, "#spoken", "Copied")
    assert await page.evaluate("() => navigator.clipboard.readText()") == expected.text.strip()

    await page.fill("#prompt", "more")
    await page.press("#prompt", "Enter")
    await expect(page.locator("article")).to_have_count(2)
    await page.close()
    page = await phone.new_page()
    await page.goto(f"{cluster.url}/chat")
    body["messages"] += [{"role": "assistant", "content": expected.text}, {"role": "user", "content": "more"}]
    await shows(page, "article:last-child .note", f"digest {cluster.expected(body).digest[:8]}")
    if fault == signal.SIGSTOP:
        await cluster.kill(cluster.coordinators[0])
