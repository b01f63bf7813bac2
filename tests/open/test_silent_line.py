import asyncio

import pytest

from shoal.client import Client
from shoal.front import store_queue
from tests.front.conftest import rig, settings, two_versions  # noqa: F401
from tests.front.scripted import Rig, chat


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/servable-bursts-refused.md")
async def test_a_client_keeps_its_place_in_a_fronts_line(rig: Rig, monkeypatch):  # noqa: F811
    monkeypatch.setattr(store_queue.StoreQueue, "is_full", True)
    attempts = []
    asked = asyncio.create_task(Client(rig.session, rig.urls).complete(chat(), on_attempt=attempts.append))
    await asyncio.sleep(8)
    monkeypatch.setattr(store_queue.StoreQueue, "is_full", False)
    await asked
    assert len(attempts) == 1
