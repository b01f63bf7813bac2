"""The HTTP surface: the official client, limits, CORS, reports and pages."""

import asyncio
import gzip
import html
import io
import os
import random
import re
import warnings
from collections import Counter
from urllib.parse import urljoin

import msgspec
import openai
import pytest
from prometheus_client.parser import text_string_to_metric_families

from shoal.front.accounts import credits
from shoal.front.pages import WEB
from shoal.ledger.balances import Balances
from shoal.ledger.writer import CreditWriter
from shoal.model.format import Model
from shoal.text.request import MAX_BODY_BYTES
from tests.front.fuzzing import send_any_request, send_spoiled_app_request
from tests.front.openai_types import check_chunks
from tests.front.scripted import Rig, chat


async def test_any_request_gets_a_valid_answer_or_a_clear_refusal(rig: Rig):
    count = int(os.environ.get("SHOAL_FUZZ_REQUESTS", 1500))
    statuses = Counter([await send_any_request(rig, random.Random(seed)) for seed in range(count)])
    assert statuses[200] > count / 10 and statuses[400] > count / 10 and statuses[409]
    await rig.until_metric("open_requests", 0)


async def test_an_apps_request_with_any_value_anywhere_is_answered_or_refused(rig: Rig):
    count = int(os.environ.get("SHOAL_FUZZ_REQUESTS", 600))
    statuses = Counter([await send_spoiled_app_request(rig, random.Random(seed)) for seed in range(count)])
    assert statuses[200] > count / 10 and statuses[400] > count / 10


async def test_the_official_client_reads_models_completions_and_errors(rig: Rig):
    async with openai.AsyncOpenAI(
        base_url=f"{rig.urls[0]}/v1", api_key="unused", _strict_response_validation=True
    ) as client:
        (model,) = (await client.models.list()).data
        assert await client.models.retrieve(model.id) == model
        with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
            whole = await client.completions.create(model=model.id, prompt="hello", max_tokens=3)
        assert whole.usage.completion_tokens == 3
        stream = await client.chat.completions.create(
            **chat(stream=True), extra_headers={"Idempotency-Key": "a"}
        )
        assert [chunk async for chunk in stream][-1].choices[0].finish_reason == "length"
        with pytest.raises(openai.ConflictError):
            await client.chat.completions.create(**chat("other"), extra_headers={"Idempotency-Key": "a"})
        with pytest.raises(openai.BadRequestError) as refusal:
            await client.chat.completions.create(**chat(frequency_penalty=3))
        assert refusal.value.param == "frequency_penalty"
        rig.script(automatic=False)
        late = {"X-Deadline-Seconds": "2"}
        with pytest.raises(openai.APIError, match="deadline"):
            [_ async for _ in await client.chat.completions.create(**chat(stream=True), extra_headers=late)]


async def test_a_body_over_the_limit_is_refused_however_it_is_sent(rig: Rig):
    async def in_chunks():
        for _ in range(3):
            yield b" " * (MAX_BODY_BYTES // 2)

    url, large = f"{rig.urls[0]}/v1/chat/completions", b" " * (MAX_BODY_BYTES + 1)
    async with rig.session.post(url, data=in_chunks()) as response:
        assert response.status == 413
    async with rig.session.post(url, data=io.BytesIO(large)) as response:
        assert response.status == 413
    _, body = await rig.ask(gzip.compress(large * 20), Content_Encoding="gzip")
    assert "compressed" in body["error"]["message"]
    assert (await rig.ask(chat("word " * 100_000)))[1]["error"]["param"] == "messages"


async def test_credits_are_paged(rig: Rig):
    writer = CreditWriter(rig.store)
    earned = {f"{index:024x}": index for index in range(1, 6)}
    for device, pieces in earned.items():
        writer.credit(device, *writer.issue(device, pieces), pieces)
    await writer.commit()
    _, first = await rig.get("/v1/credits?limit=3")
    _, rest = await rig.get(f"/v1/credits?limit=3&after={first['next']}")
    assert (first["credits"] | rest["credits"], len(first["credits"]), rest["next"]) == (earned, 3, None)
    assert (await rig.get(f"/v1/credits/{4:024x}"))[1]["credits"] == {f"{4:024x}": 4}
    assert (await rig.get("/v1/volunteers"))[1]["devices"][0]["total"] == 5
    for bad in ("/v1/credits?limit=0", "/v1/credits?limit=x", "/v1/credits/nobody"):
        assert (await rig.get(bad))[0] == 400
    rig.store.away = True
    assert (await rig.get("/v1/credits"))[0] == 503


async def test_metrics_count_requests_tokens_and_gaps(rig: Rig):
    await rig.ask(chat())
    await rig.ask(b"{")
    families = text_string_to_metric_families((await rig.get("/metrics"))[1])
    values = {(each.name, *each.labels.values()): each.value for f in families for each in f.samples}
    assert values["shoal_requests_total", "completed"] == values["shoal_requests_total", "bad_input"] == 1
    assert values["shoal_streamed_tokens_total", "c0/front-0"] == 6
    assert (
        values["shoal_token_gap_seconds_count",] == sum((await rig.get("/v1/traffic"))[1]["gap_counts"]) == 5
    )
    assert values["shoal_cluster_uncovered_slices",] == 0


async def test_a_front_without_engines_is_alive_but_not_ready(rig: Rig):
    assert (await rig.get("/readyz"))[0] == (await rig.get("/health"))[0] == 200
    for engine in rig.engines:
        engine.die()
    await rig.until_metric("engines_reached", 0)
    assert [(await rig.get(path))[0] for path in ("/healthz", "/readyz", "/health")] == [200, 503, 503]
    assert (await rig.ask(chat()))[0] == 503


async def test_the_page_needs_only_files_that_are_served_and_nothing_else_is(rig: Rig):
    _, page = await rig.get("/")
    needed = [urljoin("/", link) for link in re.findall(r'(?:src|href)="([^"#]+\.\w+)"', page)]
    assert needed and all((WEB / path.removeprefix("/web/")).is_file() for path in needed)
    assert {(await rig.get(path))[0] for path in needed} == {200}
    status, body = await rig.get("/web/..%2Fserver.py")
    assert (status, body["error"]["code"]) == (404, "not_found")


async def test_the_dashboard_shows_strangers_names_as_text(rig: Rig, tmp_path):
    name, device = "<img src=x onerror=alert(1)>", "d" * 24
    writer = CreditWriter(rig.store)
    writer.describe(device, name, name)
    writer.credit(device, *writer.issue(device, 1234), 1234)
    await writer.commit()
    rig.status |= {"uncovered_slices": 2, "devices": 40_000, "downloads": 0, "networks": {"AS1": 40_000}}
    rig.status |= {"serving": rig.models[0].version, "slices": [], "coordinators": [], "joining": []}
    browser = await asyncio.create_subprocess_exec(
        *("chromium", "--headless", "--no-sandbox", "--disable-background-networking"),
        *(f"--user-data-dir={tmp_path / 'profile'}", "--virtual-time-budget=1500", "--dump-dom", rig.urls[0]),
        stdout=asyncio.subprocess.PIPE,
    )
    page = (await browser.communicate())[0].decode()
    assert f'<bdi class="">{html.escape(name)}</bdi>' in page and name not in page
    assert all(shown in page for shown in ("1,234", "40,000", "Slices without a holder: 2"))


async def test_a_crowd_at_one_credit_route_leaves_the_others_open(rig: Rig, monkeypatch):
    waiting, released = asyncio.Semaphore(0), asyncio.Event()

    async def slow_page(*_):
        waiting.release()
        await released.wait()
        return {}

    monkeypatch.setattr(credits, "MAX_CREDIT_READERS", 2)
    monkeypatch.setattr(Balances, "page", slow_page)
    crowd = asyncio.gather(*(rig.get("/v1/credits") for _ in range(2)))
    for _ in range(2):
        await waiting.acquire()
    answers = [await rig.get(path) for path in ("/v1/credits", "/v1/credits/" + "0" * 24, "/v1/volunteers")]
    released.set()
    assert [status for status, _ in answers + await crowd] == [429, 200, 200, 200, 200]


@pytest.mark.parametrize("include_usage", [False, True])
@pytest.mark.parametrize("body", [chat(), {"prompt": "hello", "max_tokens": 3}], ids=["chat", "plain"])
async def test_chunks_have_nulls_only_where_openai_sends_them(rig: Rig, body, include_usage):
    options = {"stream": True, "stream_options": {"include_usage": include_usage}}
    async with await rig.post(body | options) as response:
        stream = await response.text()
    check_chunks(stream)
    assert ('"usage"' in stream) == include_usage


async def test_the_model_has_a_name_without_a_slash(rig: Rig):
    toy = rig.models[0]
    named = Model(msgspec.json.encode(msgspec.structs.replace(toy.manifest, name="maker/fish")), toy.files)
    rig.library[named.version] = named
    rig.serve(named)
    assert [model["id"] for model in (await rig.get("/v1/models"))[1]["data"]] == ["fish", "maker/fish"]
    assert [(await rig.get(f"/v1/models/{name}"))[0] for name in ("fish", "maker/fish")] == [200, 200]
