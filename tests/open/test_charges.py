"""Open bugs: what an account is charged, and shown."""

import time
from functools import partial

import pytest

from tests.front.accounts.test_keys import bearer
from tests.front.conftest import *  # noqa: F403
from tests.front.ids.test_one_bill import used_tokens
from tests.front.ids.test_two_engines import BODY, run, two_attempts
from tests.front.jobs.test_charges_and_clocks import close_old_pages
from tests.front.jobs.test_lone_clock import lone_clock
from tests.front.jobs.test_passing_states import NINE_DAYS_S
from tests.front.scripted import until

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="journal/bugs/clocks-changed-charges.md")
async def test_a_lone_coordinator_whose_clock_goes_back_by_days_charges_all_the_same(rig, monkeypatch):
    ada, now = await bearer(rig, "create", "ada"), time.time
    await close_old_pages(rig)
    await lone_clock(rig, monkeypatch)
    monkeypatch.setattr(time, "time", lambda: now() - NINE_DAYS_S)
    await rig.ask(BODY, "id", front=1, **ada)
    assert await used_tokens(rig) == 1000 + 50 + 6


@is_open(reason="journal/bugs/a-retry-found-its-own-work-cached.md")
async def test_a_quick_retry_at_another_engine_shows_the_cached_tokens_that_were_free(rig):
    ada = await bearer(rig, "create", "ada")
    (first, stream), (retry, retrys_stream) = await two_attempts(rig, ada)
    async with rig.fronts[0]._usage._writing:
        await run(rig, 0, stream, 0, 1)
        first.cancel()
        await until(lambda: not rig.fronts[0]._replies.open)
        await run(rig, 1, retrys_stream, 99, 6)
        usage = (await retry)[1]["usage"]
    assert await used_tokens(rig) == usage["total_tokens"] - usage["prompt_tokens_details"]["cached_tokens"]
