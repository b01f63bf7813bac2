"""The three pages, on a cluster with two models."""

import pytest

from shoal.model.toy import make_toy
from tests.browser.phone import shows
from tests.browser.test_linked_key import says_hello
from tests.clusters import status_when

pytestmark = pytest.mark.cluster


async def test_one_address_serves_both_models_pages_and_passes_a_lender_on(up, phone, tmp_path):
    first, second = (make_toy(tmp_path / str(seed), seed=seed, layers=1) for seed in range(2))
    models = [word for toy in (first, second) for word in ("--model", toy.files.parent)]
    cluster = up("--workers", 0, *models, default_max_tokens=4)
    page = await phone.new_page()
    await page.goto(cluster.url)
    await shows(page, "#fleets", "model-2: shoal-toy-2")

    lender = await phone.new_page()
    await lender.route(
        "**/v1/directory?device=*",
        lambda route: route.continue_(url=f"{cluster.url}/v1/directory?fleet=model-2"),
    )
    await lender.goto(f"{cluster.url}/join")
    await lender.click("#start")
    await status_when(cluster.urls[1], lambda status: status["uncovered_slices"] == 0, ready=True)

    await page.goto(f"{cluster.url}/chat")
    await page.select_option("#model", "shoal-toy-2")
    await says_hello(page)
    await shows(page, "article:last-child .note", second.version[:8])
