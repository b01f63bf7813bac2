"""A tab as the only holder of a real cluster's slices."""

import json
import re
import signal
import subprocess

import pytest

from shoal.deploy.local import SHOAL
from shoal.wire.credentials import id_of_secret
from tests.browser.phone import browser_processes, join, open_phone, shows
from tests.clusters import Reply, chat, chat_body, signal_each, status_when

pytestmark = pytest.mark.cluster


def shoal(*words, input=""):
    return json.loads(subprocess.check_output([*SHOAL, *map(str, words)], input=input, text=True))


async def assert_serves(cluster, seed):
    body = chat_body(seed)
    completion = shoal("reference", cluster.model_dir, input=json.dumps(body))
    text, digest = completion["choices"][0]["message"]["content"], completion["shoal"]["logits_digest"]
    await status_when(cluster.url, lambda status: status["uncovered_slices"] == 0, ready=True)
    assert await chat(cluster.url, body) == Reply(completion["system_fingerprint"], text, digest)


async def test_a_tab_serves_earns_and_comes_back_without_downloading(up, phone, tmp_path):
    cluster = up("--workers", 0, cores=2, lease_s=4)
    downloads = []
    phone.on("request", lambda request: downloads.extend(re.findall(r"/([0-9a-f]{64})$", request.url)))
    page = await join(phone, cluster.url, name="<b>pocket</b>", owner="Ada")
    await shows(page, "#state", "Serving 16 slices")
    await assert_serves(cluster, 1)
    await shows(page, "#credit", re.compile("[1-9]"))
    device = await page.inner_text("#device")
    assert len(set(downloads)) == 16

    downloads.clear()
    await page.reload()
    await shows(page, "#state", "Serving 16 slices")
    await assert_serves(cluster, 2)

    asleep = browser_processes(tmp_path / "profile")
    try:
        signal_each(asleep, signal.SIGSTOP)
        await status_when(cluster.url, lambda status: status["uncovered_slices"] == 16)
    finally:
        signal_each(asleep, signal.SIGCONT)
    await assert_serves(cluster, 3)
    assert downloads == []

    await page.tap("#stop")
    await shows(page, "#state", "Stopped")
    await status_when(cluster.url, lambda status: status["uncovered_slices"] == 16)
    credit = shoal("credits", device, "--url", cluster.url, "--json")
    assert (credit["name"], credit["owner"]) == ("<b>pocket</b>", "Ada")
    assert credit["total"] >= int((await page.inner_text("#total")).replace(",", "")) > 0
    assert not any(day["refused"] for day in credit["days"])


async def test_a_tab_serves_on_after_the_coordinator_that_it_joined_is_killed(up, phone):
    cluster = up("--coordinators", 3, "--workers", 0, cores=2, away_s=600)
    page = await join(phone, cluster.url)
    await shows(page, "#state", "Serving 16 slices")
    await assert_serves(cluster, 1)
    await cluster.kill(cluster.coordinators[0])
    body, url = chat_body(2), cluster.urls[1]
    await status_when(url, lambda status: status["uncovered_slices"] == 0, ready=True)
    assert await chat(url, body) == cluster.expected(body)
    await shows(page, "#state", "Serving 16 slices")


async def test_a_tab_joins_a_keyless_cluster_under_a_name_that_the_cluster_does_not_know(up, tmp_path):
    cluster = up("--workers", 0)
    url = cluster.url.replace("127.0.0.1", "laptop")
    flags = "--host-resolver-rules=MAP laptop 127.0.0.1", f"--unsafely-treat-insecure-origin-as-secure={url}"
    async with open_phone(tmp_path / "profile", *flags) as phone:
        page = await join(phone, url)
        await shows(page, "#state", "Serving 16 slices")
        await assert_serves(cluster, 1)


async def test_a_tab_from_the_first_release_keeps_its_id_and_its_secret_counts_once(up, phone):
    cluster, secret = up("--workers", 0), "5" * 64
    keep_only_the_secret = f"localStorage['shoal.identity'] = JSON.stringify({{secret: '{secret}'}})"
    page = await phone.new_page()
    await page.goto(cluster.url)
    await page.evaluate(keep_only_the_secret)
    page = await join(phone, cluster.url)
    await shows(page, "#state", "Serving 16 slices")
    await assert_serves(cluster, 1)
    await page.tap("#stop")
    await shows(page, "#state", "Stopped")
    assert shoal("credits", id_of_secret(secret.encode()), "--url", cluster.url, "--json")["total"] > 0

    await page.evaluate(keep_only_the_secret)
    page = await join(phone, cluster.url)
    await shows(page, "#failure", "shoal store rebind")
