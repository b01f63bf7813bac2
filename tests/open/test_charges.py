"""Open bugs: what an account is charged."""

import asyncio

import pytest

from shoal.front.accounts import usage
from tests.front.accounts.test_keys import bearer
from tests.front.accounts.test_lost_readings import stored_tokens, sweep
from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.test_charges_and_clocks import hang_up


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/charges.md")
async def test_a_reply_that_broke_off_is_charged_though_its_front_is_lost_with_its_disk(rig, monkeypatch):
    monkeypatch.setattr(usage.Usage, "write", lambda *_, **__: asyncio.sleep(0))  # No round comes in time.
    await hang_up(rig, "id", await bearer(rig, "create", "ada"))
    await sweep(rig)
    assert await stored_tokens(rig) == 50 + 2
