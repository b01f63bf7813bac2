"""Headless Chromium at a phone's size, on the join page."""

import contextlib
import shutil
from pathlib import Path

import psutil
from playwright.async_api import async_playwright, expect

from tests.clusters import TIMEOUT_S

PHONE = {"viewport": {"width": 390, "height": 844}, "device_scale_factor": 2, "is_mobile": True}

expect.set_options(timeout=TIMEOUT_S * 1000)


@contextlib.asynccontextmanager
async def open_phone(profile: Path, *arguments):
    """With a profile on disk: a private window would keep its files in memory."""
    chromium = shutil.which("chromium")
    assert chromium, "these tests need `chromium` on PATH"
    async with async_playwright() as playwright:
        phone = await playwright.chromium.launch_persistent_context(
            profile, executable_path=chromium, args=["--disable-gpu", *arguments], has_touch=True, **PHONE
        )
        phone.set_default_timeout(TIMEOUT_S * 1000)
        try:
            yield phone
        finally:
            await phone.close()


def browser_processes(profile: Path):
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            if f"--user-data-dir={profile}" in process.cmdline():
                return [process, *process.children(recursive=True)]
    raise LookupError(f"no browser uses {profile}")


async def join(phone, url, budget_bytes=None, **names):
    page = await phone.new_page()
    await page.goto(f"{url}/join")
    if budget_bytes:
        chosen = page.locator("[name=budget]:checked")
        await chosen.evaluate("(choice, bytes) => { choice.value = bytes; }", budget_bytes)
    for field, text in names.items():
        await page.fill(f"[name={field}]", text)
    await page.tap("#start")
    return page


async def shows(page, selector, text):
    await expect(page.locator(selector)).to_contain_text(text)
