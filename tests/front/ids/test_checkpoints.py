"""A retry goes on from where its reply had got to, whichever fronts and engines have gone since."""

import asyncio
import gc
import time
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from shoal.front.cache import Cache
from shoal.front.charges import Cost, Prompt
from shoal.front.ids import checkpoints
from shoal.front.ids.checkpoints import Checkpoints, ReplyProgress
from shoal.front.ids.sealing import Seal
from shoal.store.base import StoreAway
from tests.front.scripted import TIMEOUT_S, FlakyStore, Rig, chat, events, text_of, until

SEAL = Seal(bytes(64))
BODY = chat("a secret prompt", stream=True, max_tokens=12)


@pytest.fixture(autouse=True)
def quickly(monkeypatch):
    monkeypatch.setattr(checkpoints, "PERIOD_S", 0.02)
    monkeypatch.setattr(checkpoints, "READ_KEPT_S", 0.0)


@pytest.fixture
async def store(tmp_path):
    store = FlakyStore(tmp_path / "store.db")
    yield store
    await store.real.close()


def progress(tokens):
    return ReplyProgress(list(range(tokens)), b"digest", "engine", "mirror", Cost(Prompt(1, 2, 3), tokens))


async def find(front, key, seal=SEAL):
    return (await front.find([key], seal)).get(key)


def break_off(front, key, tokens):
    with front.following(key, SEAL, lambda: progress(tokens)):
        pass


async def until_recorded(rig, stream, body):
    reader, seal = Checkpoints(rig.store.real, "reader"), rig.seal(body, "id")
    async with asyncio.timeout(TIMEOUT_S):
        while not (found := await find(reader, stream.start.key, seal)) or len(found.tokens) < stream.sent:
            await asyncio.sleep(0.01)


async def test_a_retry_finds_a_chat_that_has_moved_twice(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(BODY, "id") as response:
        received = events(response)
        await anext(received)
        for hop in range(3):
            stream = await rig.next_stream()
            stream.send(2)
            await anext(received), await anext(received)
            if hop < 2:
                stream.engine.die()
        await until_recorded(rig, stream, BODY)
        async with await rig.post(BODY, "id", front=1):
            retry = await rig.next_stream()
    assert retry.engine is stream.engine
    assert (len(retry.start.reply), retry.start.digest) == (6, stream.digest)


async def test_a_resumed_reply_is_whole_and_the_store_never_had_its_prompt(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(BODY | {"seed": 1}, "id"):
        first = await rig.next_stream()
        first.send(11)
        await until_recorded(rig, first, BODY | {"seed": 1})
    await until(lambda: first.stopped)
    [(_, record)] = await rig.store.real.scan(checkpoints.PREFIX)
    assert b"secret" not in record.value

    rig.script(automatic=True)
    async with await rig.post(BODY | {"seed": 1}, "id", front=1) as response:
        chunks = [chunk async for chunk in events(response)]
    assert len((await rig.next_stream()).start.reply) == 11
    _, afresh = await rig.ask(BODY | {"seed": 1, "stream": False}, "another id")
    assert text_of(chunks) == afresh["choices"][0]["message"]["content"]
    assert chunks[-1]["shoal"]["logits_digest"] == afresh["shoal"]["logits_digest"]


@pytest.mark.parametrize("then", ["its engine dies", "its client hangs up"])
async def test_no_reply_goes_on_from_a_token_that_came_without_its_digest(rig: Rig, then):
    """An engine has none for the tokens that an attempt which was further on has brought it."""
    body = BODY | {"seed": 1}
    _, afresh = await rig.ask(body | {"stream": False}, "another id")
    await rig.next_stream()
    rig.script(automatic=False)
    async with await rig.post(body, "id") as response:
        received, first = events(response), await rig.next_stream()
        first.send(2)
        link = first.link
        first.link = SimpleNamespace(send=lambda token: link.send(replace(token, digest=b"")))
        first.send(3)
        chunks = [await anext(received) for _ in range(6)]
        rig.script(automatic=True)
        if then == "its engine dies":
            first.engine.die()
            chunks += [chunk async for chunk in received]
    if then == "its client hangs up":
        await until(lambda: first.stopped)
        async with await rig.post(body, "id") as response:
            chunks = [chunk async for chunk in events(response)]
    assert len((await rig.next_stream()).start.reply) == 2
    assert text_of(chunks) == afresh["choices"][0]["message"]["content"]
    assert chunks[-1]["shoal"]["logits_digest"] == afresh["shoal"]["logits_digest"]


async def test_an_earlier_releases_checkpoint_without_a_digest_is_passed_over(store):
    front = Checkpoints(store, "c0")
    with front.following(b"key", SEAL, lambda: replace(progress(3), digest=b"")):
        pass
    assert await find(front, b"key") is None


@pytest.mark.parametrize(("is_sealed", "more"), [(False, []), (True, []), (True, [7])])
async def test_an_earlier_releases_checkpoint_leaves_nothing_to_pay(store, is_sealed, more):
    """Of 0.1, of 0.2 to 0.3.0, and of 0.3.1."""
    old = [[0, 1, 2], b"digest", "engine", "mirror", *more]
    stored = SEAL.close(msgspec.msgpack.encode(old), b"key") if is_sealed else old
    record = {"written_s": time.time(), "replies": {b"key": stored}}
    await store.put_if_absent(checkpoints.PREFIX + "old", msgspec.msgpack.encode(record))
    found = await find(Checkpoints(store, "c0"), b"key")
    assert replace(found, cost=Cost()) == replace(progress(3), cost=Cost())
    assert (found.cost | Cost(Prompt(1, 0, 100), 10)).price == 0


async def test_a_reply_that_an_earlier_release_began_does_not_say_that_nothing_was_cached(rig: Rig):
    """That release gave the discount, and its checkpoint does not say how large."""
    body = BODY | {"seed": 1, "stream": False}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id"):
        first = await rig.next_stream()
        first.send(3)
        await until_recorded(rig, first, body)
    await until(lambda: first.stopped)
    key, seal = first.start.key, rig.seal(body, "id")
    begun = (await Checkpoints(rig.store, "other").find([key], seal))[key]
    old = seal.close(msgspec.msgpack.encode([begun.tokens, begun.digest, begun.engine, begun.mirror, 3]), key)
    record = {"written_s": time.time(), "replies": {key: old}}
    await rig.store.put_if_absent(checkpoints.PREFIX + "old", msgspec.msgpack.encode(record))
    rig.script(automatic=True)
    for front in 1, 0:
        assert (await rig.ask(body, "id", front=front))[1]["usage"]["prompt_tokens_details"] == {}


async def test_a_front_that_restarts_keeps_what_it_had_recorded(store):
    before, after = Checkpoints(store, "c0"), Checkpoints(store, "c0")
    with before.following(b"old", SEAL, lambda: progress(3)):
        await before.write()
    break_off(after, b"new", 1)
    await after.write()
    other = Checkpoints(store, "c1")
    assert [await find(other, key) for key in (b"old", b"new", b"none")] == [progress(3), progress(1), None]


async def test_the_furthest_front_counts(store):
    for name, tokens in ("c0", 2), ("c1", 5), ("c2", 3):
        break_off(front := Checkpoints(store, name), b"key", tokens)
        await front.write()
    assert await find(front, b"key") == progress(5)


async def test_all_replies_cost_one_write_and_an_idle_front_none(store):
    front = Checkpoints(store, "c0")
    assert await front.write() == 0
    for round in range(2):
        store.calls.clear()
        for number in range(100):
            break_off(front, bytes([number]), round + 1)
        await front.write()
        await front.write()
        assert len(store.calls) == 1


async def test_writing_goes_on_after_a_write_whose_outcome_was_unknown(store):
    front, store.loses_replies = Checkpoints(store, "c0"), 1
    break_off(front, b"key", 1)
    with pytest.raises(StoreAway):
        await front.write()
    break_off(front, b"key", 2)
    await front.write()
    assert await find(Checkpoints(store, "c1"), b"key") == progress(2)


async def test_a_full_record_keeps_the_running_replies(store, monkeypatch):
    monkeypatch.setattr(checkpoints, "MAX_RECORD_BYTES", 240)
    front, reader = Checkpoints(store, "c0"), Checkpoints(store, "c1")
    for key in b"older", b"newer":
        break_off(front, key, 50)
    with front.following(b"running", SEAL, lambda: progress(50)):
        await front.write()
    assert [bool(await find(reader, key)) for key in (b"older", b"newer", b"running")] == [False, True, True]


async def test_what_nobody_retries_is_forgotten(store, monkeypatch):
    gone, running = Checkpoints(store, "gone"), Checkpoints(store, "running")
    break_off(gone, b"key", 1)
    await gone.write()
    monkeypatch.setattr(checkpoints, "STOPPED_KEPT_S", -1)
    break_off(running, b"key", 2)
    await running.write()
    await running.sweep(time.time())
    assert await find(running, b"key") == progress(1)
    await running.sweep(time.time() + checkpoints.RECORD_KEPT_S + 1)
    assert await store.scan(checkpoints.PREFIX) == []


async def test_a_shared_read_that_fails_after_its_callers_left_logs_nothing(caplog):
    cache, began, may_fail = Cache(0), asyncio.Event(), asyncio.Event()

    async def read():
        began.set()
        await may_fail.wait()
        raise StoreAway

    caller = asyncio.create_task(cache.get(read))
    await began.wait()
    caller.cancel()
    await asyncio.wait([caller])
    may_fail.set()
    await asyncio.sleep(0.01)
    del cache, caller
    gc.collect()
    assert not caplog.records
