"""What a waiting job's stream says that it waits for."""

import asyncio

from shoal.front.accounts.quotas import Quotas
from shoal.front.errors import ApiError
from tests.front.jobs.clients import job
from tests.front.scripted import TIMEOUT_S


async def test_a_job_that_its_accounts_limit_holds_back_says_so(rig, here, monkeypatch):
    def refuse(*_):
        raise ApiError(429, "rate_limit_exceeded", "The account may use 1 token a minute.")

    monkeypatch.setattr(Quotas, "check_deposit", refuse)
    url = f"{rig.urls[0]}/v1/responses/{(await here.responses.create(**job())).id}?stream=true"
    async with asyncio.timeout(TIMEOUT_S), rig.session.get(url) as stream:
        assert await stream.content.readuntil(b"held back by its account's limits")
        assert not stream.content.at_eof()
