"""Attempts under one id have one usage, and pay for each token once."""

import asyncio

import pytest

from shoal.front.accounts import quotas
from shoal.front.accounts.keys import Account
from shoal.front.accounts.quotas import Deposit, Quotas
from shoal.front.accounts.usage import Usage
from shoal.front.jobs import batch_runs
from shoal.front.requests.attempt import Step
from shoal.wire.chat_messages import Failed, Started
from tests.front.accounts.test_keys import bearer
from tests.front.jobs.clients import jsonl, line, once, results, sdk, submit
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import TIMEOUT_S, Rig, chat, until


async def used_tokens(rig):
    await rig.fronts[1]._usage.write()
    return (await rig.fronts[0]._usage.read_all())["ada"]["tokens"]


@pytest.mark.parametrize("front", [0, 1])
async def test_attempts_that_overlap_show_the_usage_that_was_stored(rig: Rig, front):
    rig.script(automatic=False, busy_for_s=1)
    attempts = []
    for at in 0, front:
        asking = asyncio.create_task(rig.ask(chat(), "id", front=at))
        attempts.append((asking, await rig.next_stream()))
        await until(lambda: all(each.heading for one in rig.fronts for each in one._replies.open))
    for cached_tokens, (asking, stream) in enumerate(attempts):
        stream.link.send(Started(stream.start.stream, cached_tokens))
        stream.send()
        assert await asking == await rig.ask(chat(), "id")


async def test_a_retry_from_a_checkpoint_does_not_pay_for_its_prompt_again(rig: Rig, charges):  # noqa: F811
    """Its engine may be a new one, which knows nothing of the first attempt."""
    body = {"prompt": [5] * 100, "max_tokens": 6}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id"):
        (await rig.next_stream()).send(2)
        await until(lambda: rig.roles[0].read_metrics()["streamed_tokens_total"] == 2)
    await rig.until_metric("open_requests", 0)
    rig.script(automatic=True)
    assert (await rig.ask(body, "id"))[0] == 200
    assert sum(charges) == 50 + 6


async def test_an_attempt_pays_once_though_it_starts_again_after_a_lost_link(rig: Rig, charges):  # noqa: F811
    rig.script(automatic=False)
    async with await rig.post({"prompt": [5] * 100, "max_tokens": 6, "stream": True}) as response:
        first = await rig.next_stream()
        rig.script(busy_for_s=1)
        first.engine.restart()
        again = await rig.next_stream()
        again.link.send(Started(again.start.stream, 50))
        again.send()
        await response.read()
    assert sum(charges) == 50 + 6


async def test_a_retry_pays_nothing_again_though_its_engine_was_lost_in_the_prompt(rig, charges):  # noqa: F811
    body = {"prompt": [5] * 100, "max_tokens": 6}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id"):
        stream = await rig.next_stream()
    await rig.until_metric("open_requests", 0)
    stream.engine.die()
    rig.script(automatic=True)
    await rig.ask(body, "id")
    assert sum(charges) == 50 + 6


async def test_a_cached_prompts_echo_stores_no_more_than_is_paid_for(rig, charges):  # noqa: F811
    rig.script(automatic=False, busy_for_s=1)
    asking = asyncio.create_task(rig.ask({"prompt": "the sea " * 10_000, "echo": True, "max_tokens": 1}))
    stream = await rig.next_stream()
    stream.link.send(Started(stream.start.stream, len(stream.start.prompt) - 1))
    stream.send()
    await asking
    stored_bytes = sum(len(record.value) for _, record in await rig.store.real.scan("answer/"))
    assert stored_bytes < 1000 * sum(charges)


async def test_tokens_are_in_an_accounts_use_before_their_reply_ends(rig):
    """A front that is killed loses whatever it has not counted."""
    ada = await bearer(rig, "create", "ada")
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), **ada) as response:
        stream = await rig.next_stream()
        stream.send(2)
        async for event in response.content:
            if b'"content":"' in event and b'"content":""' not in event:
                break
        prompt = len(stream.start.prompt)
        assert await used_tokens(rig) == prompt - prompt // 2 + 2
        stream.send()
        await response.read()
    await rig.until_metric("open_requests", 0)
    assert await used_tokens(rig) == prompt - prompt // 2 + stream.sent


async def test_scored_echoes_of_a_cached_prompt_are_free_only_so_far(rig, monkeypatch):
    monkeypatch.setattr(quotas, "FREE_ECHO_MINUTES", 1, raising=False)
    ada = await bearer(rig, "create", "ada", "--tokens-per-minute", "100")
    rig.script(automatic=False, busy_for_s=1)
    for used in 1, 1 + 100:
        body = {"prompt": [5] * 100, "echo": True, "logprobs": 0, "max_tokens": 0}
        asking = asyncio.create_task(rig.ask(body, **ada))
        stream = await rig.next_stream()
        stream.link.send(Started(stream.start.stream, 99))
        stream.send()
        assert (await asking)[0] == 200
        await rig.until_metric("open_requests", 0)
        assert await used_tokens(rig) == used


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_a_batchs_line_counts_once_though_it_breaks_off(rig, is_cancelled):
    rig.script(automatic=False)
    owner, successor = rig.fronts
    await until(lambda: any(peer.is_fit for peer in successor._jobs.runner.roster._peers.values()))
    async with sdk(rig.urls[0], await owner._accounts.create(Account("ada"))) as ada:
        batch, stream = await submit(ada, jsonl([line("a")])), await rig.next_stream()
        stream.send(2)
        await until(lambda: owner._traffic.tokens + successor._traffic.tokens == 2)
        rig.script(automatic=not is_cancelled)
        await (ada.batches.cancel(batch.id) if is_cancelled else owner._jobs.runner.stop("it is lost"))
        await once(ada.batches.retrieve, batch.id, "cancelled" if is_cancelled else "completed")
    prompt = len(stream.start.prompt)
    assert await used_tokens(rig) == prompt - prompt // 2 + (2 if is_cancelled else 4)


async def test_a_batch_costs_no_more_for_a_lost_front(rig, monkeypatch, charges):  # noqa: F811
    monkeypatch.setattr(batch_runs, "SAVE_S", 3600.0)  # The front is lost between two saves.
    content = jsonl([line("ended", seed=1), line("waiting", seed=2)])
    lost, successor = (front._jobs.runner for front in rig.fronts)
    monkeypatch.setattr(lost.roster, "is_mine", lambda ticket: True)
    monkeypatch.setattr(successor.roster, "is_mine", lambda ticket: lost._has_stopped)
    run_line, first_has_ended = batch_runs._Run._run_line, asyncio.Event()

    async def hold_the_second_line(run, index, entry):
        await until(lambda: index == 0 or lost._has_stopped)
        await run_line(run, index, entry)
        first_has_ended.set()

    async with sdk(rig.urls[0]) as here, sdk(rig.urls[1]) as there:
        await once(here.batches.retrieve, (await submit(here, content)).id, "completed")
        price = sum(charges)
        charges.clear()

        monkeypatch.setattr(batch_runs._Run, "_run_line", hold_the_second_line)
        batch = await submit(here, content)
        await until(first_has_ended.is_set)
        await lost.stop("it was killed")
        ended = await once(there.batches.retrieve, batch.id, "completed")
        assert len(await results(there, ended.output_file_id)) == 2
    assert sum(charges) == price


async def test_a_quick_retry_at_another_front_and_engine_pays_nothing_again(rig, charges, monkeypatch):  # noqa: F811
    monkeypatch.setattr(rig.fronts[0]._checkpoints, "write", lambda: asyncio.sleep(0, 0))  # None is due yet.
    body = {"prompt": [5] * 100, "max_tokens": 6}
    ada = await bearer(rig, "create", "ada", "--tokens-per-minute", "1000")
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id", **ada):
        stream = await rig.next_stream()
    await rig.until_metric("open_requests", 0)
    stream.engine.die()
    rig.script(automatic=True)
    await rig.ask(body, "id", front=1, **ada)
    assert await used_tokens(rig) == sum(charges) == 50 + 6


async def test_a_scored_retry_pays_for_no_token_again(rig, charges):  # noqa: F811
    body = {"prompt": [5] * 100, "max_tokens": 6, "logprobs": 0}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id"):
        stream = await rig.next_stream()
        stream.send(3)
        await until(lambda: rig.fronts[0]._traffic.tokens == 3)
    await rig.until_metric("open_requests", 0)
    stream.engine.die()
    rig.script(automatic=True)
    await rig.ask(body, "id")
    assert sum(charges) == 50 + 6


async def test_a_scored_echo_that_hangs_up_pays_for_its_prompt_all_the_same(rig, monkeypatch):
    monkeypatch.setattr(quotas, "FREE_ECHO_MINUTES", 0)
    ada = await bearer(rig, "create", "ada", "--tokens-per-minute", "1000")
    body = {"prompt": [5] * 100, "echo": True, "logprobs": 0, "max_tokens": 2}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id", **ada):
        (await rig.next_stream()).send(1)
        await until(lambda: rig.fronts[0]._traffic.tokens)
    await rig.until_metric("open_requests", 0)
    assert await used_tokens(rig) == 100
    rig.script(automatic=True)
    await rig.ask(body, "id", **ada)
    await rig.until_metric("open_requests", 0)
    assert await used_tokens(rig) == 100 + 2


async def test_scored_tokens_are_in_an_accounts_use_before_their_reply_ends(rig):
    ada = await bearer(rig, "create", "ada")
    rig.script(automatic=False)
    async with await rig.post({"prompt": [5] * 100, "max_tokens": 6, "logprobs": 0, "stream": True}, **ada):
        (await rig.next_stream()).send(2)
        await until(lambda: rig.fronts[0]._traffic.tokens == 2)
        assert await used_tokens(rig) == 50 + 2


async def test_a_prompt_is_in_its_accounts_use_only_once_it_has_started(rig):
    """If its front is killed before that, a retry pays for it."""
    ada = await bearer(rig, "create", "ada")
    rig.script(automatic=False, busy_for_s=1)
    async with await rig.post({"prompt": [5] * 100, "max_tokens": 6, "stream": True}, **ada) as response:
        stream = await rig.next_stream()
        assert await used_tokens(rig) == 0
        stream.link.send(Started(stream.start.stream, 50))
        stream.send()
        await response.read()
    await rig.until_metric("open_requests", 0)
    assert await used_tokens(rig) == 50 + 6


async def test_a_retry_neither_computes_nor_pays_for_a_choice_that_had_ended(rig, charges):  # noqa: F811
    body = {"prompt": [[5] * 100, [6] * 100], "max_tokens": 6, "seed": 1}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id"):
        (await rig.next_stream()).send()
        (await rig.next_stream()).send(2)
        await until(lambda: rig.fronts[0]._traffic.tokens == 8)
    await rig.until_metric("open_requests", 0)
    await rig.fronts[0]._checkpoints.write()
    rig.script(automatic=True)
    _, retried = await rig.ask(body, "id", front=1)
    assert sum(charges) == 2 * (50 + 6)
    assert len((await rig.next_stream()).start.reply) == 5
    assert retried["choices"] == (await rig.ask(body))[1]["choices"]


async def test_a_line_that_starts_again_counts_once(rig):
    rig.script(automatic=False)
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada"))) as ada:
        await until(lambda: rig.fronts[0]._jobs.runner.roster._is_fit)
        batch, stream = await submit(ada, jsonl([line("a")])), await rig.next_stream()
        stream.send(2)
        rig.script(automatic=True)
        stream.link.send(Failed(stream.start.stream, "grammar", is_engines_fault=True))
        await once(ada.batches.retrieve, batch.id, "completed")
    prompt = len(stream.start.prompt)
    assert await used_tokens(rig) == prompt - prompt // 2 + 4


async def test_the_choices_of_a_prompt_pay_for_it_once(rig, charges):  # noqa: F811
    _, reply = await rig.ask({"prompt": [[5] * 100, [6] * 100], "max_tokens": 6, "n": 3})
    usage = reply["usage"]
    assert sum(charges) == usage["total_tokens"] - usage["prompt_tokens_details"]["cached_tokens"] == 136


async def test_a_front_that_is_killed_now_has_counted_every_token(rig, monkeypatch):
    """Its next process has only its file. A retry at another front then finds no checkpoint."""
    killed, body = rig.fronts[0], {"prompt": [5] * 100, "max_tokens": 6}
    monkeypatch.setattr(killed._checkpoints, "write", lambda: asyncio.sleep(0, 0))
    monkeypatch.setattr(killed._usage, "_write", lambda is_due: asyncio.sleep(0))
    ada, folder = await bearer(rig, "create", "ada"), rig.roles[0].settings.dir
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id", **ada):
        (await rig.next_stream()).send(2)
        await until(lambda: killed._traffic.tokens == 2 and not killed._usage._unsaved)
        async with killed._usage._saving:
            successor = Usage(rig.store, "c0/front-0", folder)
            successor.inherit(0, 1, lambda account: Deposit(Quotas(), account))
    assert await successor.read_all() == {"ada": {"requests": 1, "tokens": 50 + 2}}
    rig.script(automatic=True)
    await rig.ask(body, "id", front=1, **ada)
    assert await used_tokens(rig) == 50 + 6


async def test_a_reply_counts_against_its_limit_while_it_streams(rig):
    ada = await bearer(rig, "create", "ada", "--tokens-per-minute", "100")
    rig.script(automatic=False)
    async with await rig.post({"prompt": [5], "max_tokens": 1000, "stream": True}, **ada):
        (await rig.next_stream()).send(500)
        await until(lambda: rig.fronts[0]._traffic.tokens == 500)
        rig.script(automatic=True)
        assert (await rig.ask(chat(), **ada))[0] == 429


async def test_lines_are_counted_though_the_front_that_stored_them_is_lost_with_its_disk(rig, monkeypatch):
    lost, successor = (front._jobs.runner for front in rig.fronts)
    monkeypatch.setattr(lost.roster, "is_mine", lambda ticket: True)
    monkeypatch.setattr(successor.roster, "is_mine", lambda ticket: lost._has_stopped)
    monkeypatch.setattr(rig.fronts[0]._usage, "_write", lambda is_due: asyncio.sleep(0))
    monkeypatch.setattr(batch_runs, "SAVE_S", 0.01)
    rig.script(automatic=False)
    async with sdk(rig.urls[1], await rig.fronts[0]._accounts.create(Account("ada", chats=1))) as ada:
        batch, stream = await submit(ada, jsonl([line("a"), line("b")])), await rig.next_stream()
        stream.send()
        async with asyncio.timeout(TIMEOUT_S):
            while not (await ada.batches.retrieve(batch.id)).request_counts.completed:
                await asyncio.sleep(0.01)
        await lost.stop("it was killed")
        rig.script(automatic=True)
        ended = await once(ada.batches.retrieve, batch.id, "completed")
        shown = [each["response"]["body"]["usage"] for each in await results(ada, ended.output_file_id)]
    prices = [usage["total_tokens"] - usage["prompt_tokens_details"]["cached_tokens"] for usage in shown]
    assert len(prices) == 2 and await used_tokens(rig) == sum(prices)


async def test_a_prompt_is_paid_for_though_its_client_left_before_its_id_was_bound(rig, monkeypatch):
    """Otherwise another request would find it cached, and nobody would pay."""
    ada, body = await bearer(rig, "create", "ada"), {"prompt": [5] * 100, "max_tokens": 6}
    records, may_bind = rig.fronts[0]._records, asyncio.Event()
    monkeypatch.setattr(records, "_gather", may_bind.wait)
    rig.script(automatic=False)
    asking = asyncio.create_task(rig.ask(body, "id", **ada))
    await until(lambda: any(each.step is Step.BINDING for each in rig.fronts[0]._replies.open))
    asking.cancel()
    await rig.until_metric("open_requests", 0)
    first = await rig.next_stream()
    rig.script(busy_for_s=1)
    asking, stream = asyncio.create_task(rig.ask(body, "id", front=1, **ada)), await rig.next_stream()
    assert stream.start.prompt_id == first.start.prompt_id
    await until(lambda: any(each.heading for each in rig.fronts[1]._replies.open))
    may_bind.set()
    await asyncio.gather(*rig.fronts[0]._replies._id_record)
    assert await used_tokens(rig) == 50
    stream.link.send(Started(stream.start.stream, 50))
    stream.send()
    assert (await asking)[0] == 200
    assert await used_tokens(rig) == 50 + 6
