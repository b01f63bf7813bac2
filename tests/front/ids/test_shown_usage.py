"""An account pays what its reply shows, and engines can tell a prompt's own earlier work."""

import asyncio

import pytest

from shoal.front.accounts.keys import Account
from shoal.front.ids import answers, checkpoints
from shoal.front.jobs import batch_runs
from tests.front.accounts.test_keys import bearer
from tests.front.ids.test_one_bill import used_tokens
from tests.front.ids.test_two_engines import BODY, price_of, run, two_attempts
from tests.front.jobs.clients import jsonl, line, once, sdk, submit
from tests.front.jobs.test_charges_and_clocks import hang_up
from tests.front.scripted import Rig, until


def prompt_ids(rig: Rig) -> list[bytes]:
    return [rig.started.get_nowait().start.prompt_id for _ in range(rig.started.qsize())]


@pytest.mark.parametrize(("firsts_cached", "retrys_cached"), [(0, 99), (99, 0)])
async def test_a_quick_retry_at_another_engine_shows_the_cached_tokens_that_were_free(
    rig, firsts_cached, retrys_cached
):
    ada = await bearer(rig, "create", "ada")
    (first, stream), (retry, retrys_stream) = await two_attempts(rig, ada)
    async with rig.fronts[0]._usage._writing:
        await run(rig, 0, stream, firsts_cached, 1)
        first.cancel()
        await until(lambda: not rig.fronts[0]._replies.open)
        await run(rig, 1, retrys_stream, retrys_cached, 6)
        usage = (await retry)[1]["usage"]
    assert await used_tokens(rig) == price_of(usage)


async def test_a_retry_pays_what_it_showed_though_its_front_is_lost_with_its_disk(rig, monkeypatch):
    monkeypatch.setattr(rig.fronts[1]._usage, "_write", lambda is_due: asyncio.sleep(0))
    monkeypatch.setattr(answers, "RECHARGE_AFTER_S", 0.0)
    (first, stream), (retry, retrys_stream) = await two_attempts(rig, await bearer(rig, "create", "ada"))
    await run(rig, 0, stream, 0, 1)
    first.cancel()
    await run(rig, 1, retrys_stream, 99, 6)
    usage = (await retry)[1]["usage"]
    await rig.fronts[0]._answers.recharge()
    assert await used_tokens(rig) == price_of(usage)


async def test_a_batchs_line_that_is_run_again_after_a_lost_front_keeps_its_prompt_id(rig, monkeypatch):
    monkeypatch.setattr(batch_runs, "SAVE_S", 3600.0)  # The front is lost between two saves.
    content = jsonl([line("ended", seed=1), line("waiting", seed=1)])
    lost, successor = (front._jobs.runner for front in rig.fronts)
    monkeypatch.setattr(lost.roster, "is_mine", lambda entry: True)
    monkeypatch.setattr(successor.roster, "is_mine", lambda entry: lost._has_stopped)
    run_line, first_has_ended = batch_runs._Run._run_line, asyncio.Event()

    async def hold_the_second_line(run, index, entry):
        await until(lambda: index == 0 or lost._has_stopped)
        await run_line(run, index, entry)
        first_has_ended.set()

    key = await rig.fronts[0]._accounts.create(Account("ada"))
    async with sdk(rig.urls[0], key) as here, sdk(rig.urls[1], key) as there:
        await once(here.batches.retrieve, (await submit(here, content)).id, "completed")
        price, of_another_batch = await used_tokens(rig), prompt_ids(rig)
        monkeypatch.setattr(batch_runs._Run, "_run_line", hold_the_second_line)
        batch = await submit(here, content)
        await until(first_has_ended.is_set)
        (of_lost_run,) = prompt_ids(rig)
        await lost.stop("it was killed")
        await once(there.batches.retrieve, batch.id, "completed")
    of_successor = prompt_ids(rig)
    assert of_lost_run in of_successor and len({*of_another_batch, *of_successor}) == 4
    assert await used_tokens(rig) == 2 * price


@pytest.mark.parametrize(("more", "payers"), [({}, 2), ({"echo": True, "logprobs": 0}, 6)])
async def test_the_choices_that_pay_for_a_prompt_together_share_its_id(rig, more, payers):
    assert (await rig.ask({"prompt": [[5] * 9, [6] * 9], "max_tokens": 2, "n": 3} | more))[0] == 200
    ids = prompt_ids(rig)
    assert (len(ids), len(set(ids))) == (6, payers)


@pytest.mark.parametrize("id", ["id", None], ids=["its own id", "a signed id"])
async def test_a_late_retry_takes_back_no_prompt_that_other_requests_have_kept_cached(rig, monkeypatch, id):
    """Its checkpoint has expired, and its engine has forgotten it."""
    monkeypatch.setattr(checkpoints, "STOPPED_KEPT_S", -1)
    ada = await bearer(rig, "create", "ada")
    id = await hang_up(rig, id, ada)
    assert await used_tokens(rig) == 50 + 2
    rig.script(automatic=False, busy_for_s=1)
    retry, stream = asyncio.create_task(rig.ask(BODY, id, front=1, **ada)), await rig.next_stream()
    await run(rig, 1, stream, 99, 6)
    usage = (await retry)[1]["usage"]
    assert await used_tokens(rig) == price_of(usage) == 50 + 6
