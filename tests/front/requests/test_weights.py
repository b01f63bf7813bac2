"""Large replies: bounded for a request, an account and a front, and made only as fast as they are read."""

import asyncio
import contextlib
import json
import socket
import threading
import weakref
from functools import partial

import pytest
from aiohttp import web

from shoal.api import completion
from shoal.api.request import parse_request
from shoal.front.accounts import quotas
from shoal.front.accounts.keys import Account
from shoal.front.engines.chat import RemoteChat
from shoal.front.errors import ApiError
from shoal.front.ids.records import Records
from shoal.front.ids.sealing import Seal
from shoal.front.requests import admission, events, prompts, replies, senders
from shoal.front.weights import MAX_ACCOUNT_BYTES, MAX_FRONT_BYTES, Weight
from shoal.text.fields import RequestError
from shoal.text.grammar import Vocabulary
from shoal.text.request import resolve_batch
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import TIMEOUT_S, chat, until

SCORED = {"logprobs": True, "top_logprobs": 20, "ignore_eos": True}


async def test_a_request_past_the_limit_is_refused_at_once_and_binds_no_id(rig):
    for body in chat(n=128, max_tokens=2000, **SCORED), {"prompt": ["a"] * 128, "max_tokens": 30_000}:
        status, refusal = await rig.ask(body, "large")
        assert status == 400 and "fewer tokens" in refusal["error"]["message"]
    assert rig.started.empty() and (await rig.ask(chat(), "large"))[0] == 200


@pytest.mark.parametrize(
    "body", [chat(n=3, max_tokens=200, **SCORED), {"prompt": ["a b", "c"], "echo": True, "logprobs": 2}]
)
async def test_a_reply_that_is_sent_as_it_is_made_is_the_same(rig, monkeypatch, body):
    monkeypatch.setattr(senders, "LARGE_BYTES", 1 << 40)
    at_once = await (await rig.post(body, "same")).read()
    await rig.until_answers_kept(1)
    monkeypatch.setattr(senders, "LARGE_BYTES", 0)
    monkeypatch.setattr(events, "TURN_BYTES", 100)
    response = await rig.post(body, "same", front=1)
    assert response.content_length is None and await response.read() == at_once


@pytest.mark.parametrize("body", [chat(n=3, max_tokens=200, **SCORED), chat(stream=True)])
async def test_a_reply_without_a_length_ends_its_http_1_0_connection(rig, monkeypatch, body):
    monkeypatch.setattr(senders, "LARGE_BYTES", 0)
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.roles[0].public_port)
    data = json.dumps(body).encode()
    head = b"POST /v1/chat/completions HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: %d\r\n\r\n"
    writer.write(head % len(data) + data)
    with contextlib.closing(writer):
        async with asyncio.timeout(TIMEOUT_S):
            reply = (await reader.read()).partition(b"\r\n\r\n")[2]
    assert reply.endswith(b"[DONE]\n\n") if body.get("stream") else len(json.loads(reply)["choices"]) == 3


@pytest.mark.parametrize("stream", [False, True])
async def test_unread_retries_are_not_made_and_fill_only_their_accounts_room(rig, monkeypatch, stream):
    body = chat(n=100, max_tokens=1000, **SCORED)
    assert (await rig.ask(body, "large"))[0] == 200
    await rig.until_answers_kept(1)
    made, spell = [], completion._chat_logprobs
    padding = {"padding": "x" * 1000}  # What 20 alternatives take, which the scripted engine leaves out.
    monkeypatch.setattr(
        completion, "_chat_logprobs", lambda scored: made.append(1) or spell(scored) | padding
    )
    monkeypatch.setattr(quotas, "MAX_ACCOUNT_BYTES", 80 << 20)
    data = json.dumps(body | {"stream": stream}).encode()
    head = b"POST /v1/chat/completions HTTP/1.0\r\nIdempotency-Key: large\r\nContent-Length: %d\r\n\r\n"
    with contextlib.ExitStack() as stack:
        statuses = []
        for _ in range(4):
            deaf = stack.enter_context(socket.create_connection(("127.0.0.1", rig.roles[0].public_port)))
            deaf.sendall(head % len(data) + data)
            statuses.append((await asyncio.to_thread(deaf.recv, 12))[-3:])
        assert statuses == [b"200", b"200", b"429", b"429"]
        assert (await rig.ask(chat()))[0] == 200
        await asyncio.sleep(1)
        assert len(made) < 50_000  # Of 200,000. The sockets' buffers take some.
    await until(lambda: not rig.roles[0].read_metrics()["open_requests"])
    assert (await rig.post(body, "large")).status == 200


@pytest.mark.parametrize("stream", [False, True])
async def test_only_the_choices_that_run_have_a_chat(rig, monkeypatch, stream):
    alive, counts = weakref.WeakSet(), []

    def make(*parts):
        alive.add(made := RemoteChat(*parts))
        counts.append(len(alive))
        return made

    monkeypatch.setattr(admission, "RemoteChat", make)
    async with await rig.post(chat(n=128, stream=stream)) as response:
        assert response.status == 200 and b'"error"' not in await response.read()
    assert len(counts) == 128 and max(counts) <= 2 * replies.MAX_PARALLEL_CHOICES


async def test_attempts_that_end_together_seal_and_save_their_answer_once(rig, monkeypatch):
    sealed, close, bound, bind = [], Seal.close, [], Records.bind

    def note(seal, plain, purpose):
        sealed.append(purpose)
        return close(seal, plain, purpose)

    async def note_binding(*arguments):
        bound.append(record := await bind(*arguments))
        return record

    monkeypatch.setattr(Seal, "close", note)
    monkeypatch.setattr(Records, "bind", note_binding)
    rig.script(automatic=False)
    attempts = [asyncio.create_task(rig.ask(chat(), "same")) for _ in range(5)]
    streams = [await rig.next_stream() for _ in attempts]
    await until(lambda: len(bound) == 5)
    rig.store.away = True  # So that the first is still unsaved when the last ends.
    for each in streams:
        each.send()
    assert [status for status, _ in await asyncio.gather(*attempts)] == [200] * 5
    rig.store.away = False
    await rig.until_answers_kept(1)
    assert sealed.count(b"answers") == 1


def test_accounts_share_a_front_and_ordinary_requests_always_fit():
    held, large, ordinary = quotas.Quotas(), Weight(0, MAX_ACCOUNT_BYTES), Weight(1 << 20, 0)
    *heavy, last = (Account(f"a{index}") for index in range(MAX_FRONT_BYTES // MAX_ACCOUNT_BYTES + 1))
    with contextlib.ExitStack() as stack:
        for account in heavy:
            stack.enter_context(held.holding(account, "key", large))
        with pytest.raises(ApiError, match="This front"):
            stack.enter_context(held.holding(last, "key", large))
        held.enter(heavy[0], "other", 0)
        stack.enter_context(held.holding(heavy[0], "other", ordinary))
        held.enter(heavy[0], "other", 0)
        with pytest.raises(ApiError, match="An account"):
            stack.enter_context(held.holding(heavy[0], "other", ordinary))
    with held.holding(last, "key", large):
        pass


@pytest.mark.parametrize("stored", [False, True])
async def test_each_choices_echo_counts_with_its_escapes(rig, monkeypatch, stored):
    body = {"prompt": "\x01" * 1000, "echo": True, "max_tokens": 0, "n": 100}
    if stored:
        response = await rig.post(body, "id")
        assert response.content_length is None and len(await response.read()) > 600_000
    monkeypatch.setattr(quotas, "MAX_ACCOUNT_BYTES", 600_000)
    assert (await rig.ask(body, "id"))[0] == 429
    assert (await rig.ask(body | {"n": 10}))[0] == 200


async def test_a_stream_that_is_cut_resets_its_http_1_0_connection(rig, monkeypatch):
    """A proxy would take a plain close for the body's end."""
    rig.script(automatic=False)
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.roles[0].public_port)
    data = json.dumps(chat(stream=True)).encode()
    writer.write(b"POST /v1/chat/completions HTTP/1.0\r\nContent-Length: %d\r\n\r\n%b" % (len(data), data))
    with contextlib.closing(writer):
        await reader.readuntil(b"data: ")
        monkeypatch.setattr(events, "MAX_UNREAD_BYTES", -1)
        monkeypatch.setattr(events, "FULL_TICKS", 0)
        with pytest.raises(ConnectionResetError):
            async with asyncio.timeout(TIMEOUT_S):
                await reader.read()


def test_volunteers_share_one_accounts_room():
    held, large = quotas.Quotas(), Weight(0, MAX_ACCOUNT_BYTES)
    first, second = (Account(f"device-{digit * 24}") for digit in "01")
    with held.holding(first, "key", large), pytest.raises(ApiError, match="An account"):
        held.holding(second, "key", large).__enter__()


async def test_an_accounts_long_prompts_hold_up_anothers_for_only_one_turn(monkeypatch):
    monkeypatch.setattr(prompts, "THREADS", 1)
    queue, may_end, order = prompts._SerialQueue(), threading.Event(), []

    def work(account):
        order.append(account)
        may_end.wait(TIMEOUT_S)

    def send(account, size_bytes):
        return asyncio.create_task(queue.run(partial(work, account), account, size_bytes))

    sent = [send("heavy", prompts.MAX_QUEUED_BYTES // 16) for _ in range(16)]
    with pytest.raises(ApiError):
        await send("heavy", 1)
    sent.append(send("other", 1))
    await asyncio.sleep(0)
    may_end.set()
    await asyncio.gather(*sent)
    assert order.index("other") == 1


@pytest.mark.parametrize("header", [b"Connection: close\r\n", b"Connection: keep-alive\r\n", b""])
async def test_a_proxy_that_speaks_http_1_0_over_tls_is_sent_chunks(rig, monkeypatch, header):
    monkeypatch.setattr(web.Request, "secure", True)
    rig.script(automatic=False)
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.roles[0].public_port)
    data = json.dumps(chat(stream=True)).encode()
    head = b"POST /v1/chat/completions HTTP/1.0\r\n%bContent-Length: %d\r\n\r\n"
    writer.write(head % (header, len(data)) + data)
    with contextlib.closing(writer):
        async with asyncio.timeout(TIMEOUT_S):
            assert b"Transfer-Encoding: chunked" in await reader.readuntil(b"\r\n\r\n")
            (await rig.next_stream()).send()
            chunks = []
            while size := int(await reader.readline(), 16):
                chunks.append(await reader.readexactly(size + 2))
            assert chunks[-1] == b"data: [DONE]\n\n\r\n" and await reader.read() == b"\r\n"


def test_one_id_has_a_bounded_number_of_open_attempts():
    held, eve = quotas.Quotas(), Account("eve", chats=1)
    with pytest.raises(ApiError):
        for second in range(1000):
            held.enter(eve, "one id", second)


def test_the_prompts_of_one_request_share_their_grammar(two_versions):
    schema = {"name": "a", "schema": {"type": "object", "description": "long"}}
    body = {"prompt": ["a", "b"], "response_format": {"type": "json_schema", "json_schema": schema}}
    model, request = two_versions[0], parse_request(json.dumps(body).encode(), "completion")
    first, second = resolve_batch(request, Vocabulary(model))
    assert first.options.grammar is second.options.grammar


async def test_a_free_echo_stores_no_more_than_was_sent(rig):
    body = {"prompt": "the sea " * 1000, "echo": True, "max_tokens": 0, "n": 128}
    await rig.ask(body)
    stored_bytes = sum(len(record.value) for _, record in await rig.store.real.scan("answer/"))
    assert stored_bytes < 10 * len(body["prompt"])


async def test_a_bare_echo_pays_for_its_prompt_once_and_is_replayed_whole(rig, charges):  # noqa: F811
    body = {"prompt": [5] * 1000, "echo": True, "max_tokens": 0, "n": 8}
    first = await rig.ask(body, "id")
    assert first[0] == 200 and await rig.ask(body, "id", front=1) == first
    assert sum(charges) == 1000


async def test_further_attempts_count_their_parsed_bodies(rig, monkeypatch):
    monkeypatch.setattr(quotas, "MAX_ACCOUNT_BYTES", 1 << 20)
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        async with await rig.post(chat(stream=True, metadata="a" * 80_000), "id") as retry:
            assert retry.status == 200
        async with await rig.post(chat(stream=True, metadata=[[]] * 20_000), "id") as retry:
            assert retry.status == 429


async def test_other_requests_pass_while_the_front_rests_between_bodies_of_countless_lists(rig, monkeypatch):
    monkeypatch.setattr("shoal.front.queue.rests.REST_FACTOR", 1e9)
    monkeypatch.setattr("shoal.front.queue.rests.MAX_REST_S", 3600)
    heavy = chat(metadata=[[]] * 100_000)
    assert (await rig.ask(heavy))[0] == 200
    second = asyncio.create_task(rig.ask(heavy))
    await until(lambda: rig.roles[0].counts.held.total("bytes"))
    assert (await rig.ask(chat()))[0] == 200 and not second.done()
    rig.fronts[0]._completions._heavy_bodies._lock.release()
    assert (await second)[0] == 200


@pytest.mark.parametrize("text", ["[" * 2000, "]" * 2000, '"[', "\\", '\\"{'])
def test_a_bodys_depth_is_not_that_of_the_brackets_in_its_strings(text):
    def body(levels):
        return f'{{"prompt": {json.dumps(text)}, "metadata": {"[" * levels}{"]" * levels}}}'.encode()

    assert parse_request(body(998), "completion").prompts == [text]
    with pytest.raises(RequestError, match="too deeply"):
        parse_request(body(999), "completion")
