"""The chat page on a real cluster, which loses the coordinator that served the page."""

import signal

import pytest
from playwright.async_api import expect

from tests.browser.phone import open_phone, shows
from tests.cluster.sites import HOSTS, Site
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
    assert len(expected.text.split()) > TOKENS / 2, "the reply must last until the fault"
    await phone.add_init_script(WITH_A_SEED)
    await phone.grant_permissions(["clipboard-read", "clipboard-write"])
    page = await phone.new_page()
    await page.goto(f"{cluster.url}/chat")
    await page.evaluate("() => navigator.serviceWorker.ready")
    await page.fill("#prompt", body["messages"][0]["content"])
    await page.press("#prompt", "Control+Enter")
    await page.wait_for_function("() => document.querySelector('.answer')?.textContent")
    cluster.signal(cluster.coordinators[0], fault)
    await shows(page, ".note", f"digest {expected.digest[:8]}")
    await page.click("[name=copy]")
    await shows(page, "#spoken", "Copied")
    assert await page.evaluate("() => navigator.clipboard.readText()") == expected.text.strip()

    await page.fill("#prompt", "more")
    await page.press("#prompt", "Control+Enter")
    await expect(page.locator("article")).to_have_count(2)
    await page.close()
    page = await phone.new_page()
    await page.goto(f"{cluster.url}/chat")
    body["messages"] += [{"role": "assistant", "content": expected.text}, {"role": "user", "content": "more"}]
    await shows(page, "article:last-child .note", f"digest {cluster.expected(body).digest[:8]}")
    if fault == signal.SIGSTOP:
        await cluster.kill(cluster.coordinators[0])


async def test_a_member_with_one_chat_sees_their_place_and_frees_it_by_stopping(tmp_path):
    with Site(tmp_path) as site:
        site.init(HOSTS[0])
        await site.start("--bootstrap")
        site.admin("model", "publish", site.root / "toy")
        key = site.admin("keys", "create", "ada", "--chats", "1")
        async with open_phone(tmp_path / "profile", "--ignore-certificate-errors") as phone:
            first, second = await phone.new_page(), await phone.new_page()
            for page, name in (first, "first"), (second, "second"):
                await page.goto(f"{site.url}/chat#{name}")
                await page.fill("#prompt", name)
            await first.click("#send")
            await first.fill("#key", key)
            await first.press("#key", "Enter")
            await shows(first, ".note", "waiting for a device")
            await second.click("#send")
            await shows(second, ".note", "Place 1 in line")
            await first.reload()
            await first.get_by_role("button", name="Stop").click()
            await shows(second, ".note", "waiting for a device")
