"""Keys, ids, limits, deadlines and errors, through Anthropic's client."""

import anthropic
import pytest

from shoal.front.accounts.keys import Account
from tests.front.scripted import chat, until

HELLO = chat() | {"extra_body": {"seed": 1}}


@pytest.fixture
def settings():
    return {"api_keys": True}


def sdk(rig, front=0, **key):
    return anthropic.AsyncAnthropic(base_url=rig.urls[front], max_retries=0, **key)


@pytest.fixture
async def key(rig):
    return await rig.fronts[0]._accounts.create(Account("ada"))


async def test_a_message_is_its_chat_and_its_prompt_is_counted(rig, key):
    _, completion = await rig.ask(chat(seed=1), Authorization=f"Bearer {key}")
    async with sdk(rig, api_key=key) as client:
        message = await client.messages.create(**HELLO)
        counted = await client.messages.count_tokens(model="toy", messages=HELLO["messages"])
        assert [model.id async for model in client.models.list()] == [message.model]
    assert message.content[0].text == completion["choices"][0]["message"]["content"]
    assert message.shoal["logits_digest"] == completion["shoal"]["logits_digest"]
    assert counted.input_tokens == completion["usage"]["prompt_tokens"]
    assert message.usage.input_tokens + (message.usage.cache_read_input_tokens or 0) == counted.input_tokens
    assert rig.started.qsize() == 2


@pytest.mark.parametrize("stream", [False, True])
async def test_the_tool_runner_goes_on_without_a_thread(rig, key, stream):
    async with sdk(rig, api_key=key) as client:
        ran = await client.beta.messages.tool_runner(**HELLO, tools=[], stream=stream).until_done()
        assert ran.content[0].text == (await client.messages.create(**HELLO)).content[0].text


async def test_a_retry_at_another_front_gets_the_same_message_and_other_content_is_refused(rig, key):
    named = chat() | {"extra_headers": {"Idempotency-Key": "a"}}
    async with sdk(rig, api_key=key) as first, sdk(rig, 1, auth_token=key) as second:
        message = await first.messages.create(**named)
        await rig.until_answers_kept(1)
        async with second.messages.stream(**named) as stream:
            again = await stream.get_final_message()
        with pytest.raises(anthropic.ConflictError):
            await second.messages.create(**named, system="Be brief")
    assert (again.id, again.content[0].text) == (message.id, message.content[0].text)
    assert rig.started.qsize() == 1


async def test_refusals_have_anthropics_form(rig):
    key = await rig.fronts[0]._accounts.create(Account("eve", requests_per_minute=2))

    async def refusal(call):
        with pytest.raises(anthropic.APIStatusError) as raised:
            await call
        assert raised.value.body["type"] == "error"
        return (
            raised.value.status_code,
            raised.value.body["error"]["type"],
            raised.value.body["error"]["message"],
        )

    async with sdk(rig, api_key=key) as client, sdk(rig, api_key="wrong") as stranger:
        count = {"model": "toy", "messages": HELLO["messages"]}
        assert (await refusal(stranger.messages.count_tokens(**count)))[:2] == (401, "authentication_error")
        assert (await refusal(client.messages.batches.list()._get_page()))[:2] == (404, "not_found_error")
        status, kind, message = await refusal(client.messages.create(**chat("ab " * 40_000)))
        assert (status, kind) == (400, "invalid_request_error") and message.startswith("prompt is too long")
        await client.messages.count_tokens(**count)
        assert (await refusal(client.messages.create(**HELLO)))[:2] == (429, "rate_limit_error")


async def test_too_many_max_tokens_are_not_blamed_on_the_prompt(rig, key):
    words = r"input length and `max_tokens` exceed context limit: \d+ \+ 40000 > \d+\. This model's"
    async with sdk(rig, api_key=key) as client:
        with pytest.raises(anthropic.BadRequestError, match=words):
            await client.messages.create(**HELLO | {"max_tokens": 40_000}, timeout=60)


async def test_a_waiting_stream_has_pings_and_its_error_raises(rig, key, monkeypatch):
    monkeypatch.setattr("shoal.front.requests.exchange.EVENT_TICKS", 1)
    rig.script(automatic=False)
    headers = {"X-Api-Key": key}
    async with rig.session.post(f"{rig.urls[0]}/v1/messages", json=chat(stream=True), headers=headers) as raw:
        await raw.content.readuntil(b'event: ping\ndata: {"type":"ping"}\n\n')
    await until(lambda: not rig.fronts[0]._completions.open)
    async with sdk(rig, api_key=key) as client, client.messages.stream(**HELLO) as stream:
        assert (await anext(stream)).type == "message_start"
        rig.fronts[0]._completions.end_all()
        with pytest.raises(anthropic.APIStatusError, match="overloaded_error"):
            await stream.get_final_message()


async def test_counting_tokens_takes_no_chat_but_is_a_request(rig):
    rig.script(automatic=False)
    key = await rig.fronts[0]._accounts.create(Account("bob", chats=1, requests_per_minute=2))
    async with sdk(rig, api_key=key) as client, client.messages.stream(**HELLO):
        assert (await client.messages.count_tokens(model="toy", messages=HELLO["messages"])).input_tokens
        with pytest.raises(anthropic.RateLimitError, match="requests a minute"):
            for _ in range(100):
                await client.messages.count_tokens(model="toy", messages=HELLO["messages"])
