import asyncio
import gc
import threading
from functools import partial
from unittest.mock import Mock

import pytest

from shoal.front.errors import ApiError
from shoal.front.ids import records
from shoal.front.requests import grammars
from shoal.front.requests.grammars import Grammars
from shoal.runtime.tracebacks import drop_locals
from shoal.store.base import StoreAway
from shoal.text.grammar import ParsersLost
from shoal.text.options import Options
from tests.front.scripted import TIMEOUT_S, Rig, chat


async def test_a_request_that_gives_up_on_a_shared_read_does_not_break_those_that_still_wait(monkeypatch):
    shared, is_away = StoreAway("switched off"), True

    async def read():
        if is_away:
            raise shared
        return "found"

    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 600)
    waiting = asyncio.create_task(records.patiently(read))
    await asyncio.sleep(0)
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 0.01)
    with pytest.raises(ApiError) as refusal:
        await records.patiently(read)
    drop_locals(refusal.value)
    is_away = False
    assert await waiting == "found"


async def test_all_who_wait_for_one_grammar_hear_that_its_parsers_were_lost(rig: Rig, monkeypatch):
    check, waiting, all_wait = Grammars.check, [], threading.Event()

    async def count_and_check(*arguments):
        waiting.append(None)
        if len(waiting) == 2:
            asyncio.get_running_loop().call_later(0, all_wait.set)
        await check(*arguments)

    def lose(*arguments):
        all_wait.wait(TIMEOUT_S)
        raise ParsersLost()

    monkeypatch.setattr(Grammars, "check", count_and_check)
    monkeypatch.setattr(grammars, "check_grammar", lose)
    body = chat(response_format={"type": "json_object"})
    asked = [asyncio.create_task(rig.ask(body, id)) for id in "ab"]
    async with asyncio.timeout(TIMEOUT_S):
        assert [status for status, _ in await asyncio.gather(*asked)] == [503, 503]


async def test_parsers_that_are_lost_after_their_request_has_ended_leave_no_traceback(monkeypatch, caplog):
    has_begun, has_ended = threading.Event(), threading.Event()

    def lose(*arguments):
        has_begun.set()
        has_ended.wait(TIMEOUT_S)
        raise ParsersLost()

    monkeypatch.setattr(grammars, "check_grammar", lose)
    check = partial(Grammars().check, Mock(), Mock(options=Options(grammar="{}")), Mock(), "ada")
    first = asyncio.create_task(check())
    await asyncio.to_thread(has_begun.wait, TIMEOUT_S)
    first.cancel()
    await asyncio.wait([first])
    del first
    has_ended.set()
    with pytest.raises(ApiError, match="keep being lost"):
        await check()
    await asyncio.sleep(0)
    del check
    gc.collect()
    assert not caplog.records
