"""Open bugs: what an account is charged, and shown."""

from functools import partial

import pytest

from shoal.front.accounts.keys import Account
from tests.front.conftest import *  # noqa: F403
from tests.front.ids.test_one_bill import used_tokens
from tests.front.jobs.clients import jsonl, line, once, sdk, submit
from tests.front.jobs.conftest import *  # noqa: F403
from tests.front.jobs.test_charges_and_clocks import set_a_lone_clock_back

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="journal/bugs/clocks-changed-charges.md")
async def test_a_batch_is_charged_after_a_lone_coordinators_clock_went_back_by_days(rig, monkeypatch):
    key = await rig.fronts[0]._accounts.create(Account("ada"))
    await set_a_lone_clock_back(rig, monkeypatch)
    async with sdk(rig.urls[0], key) as ada:
        await once(ada.batches.retrieve, (await submit(ada, jsonl([line("one")]))).id, "completed")
    assert await used_tokens(rig) > 1000
