"""One crowded turn excuses its whole step of the store's patience, however short the turn was."""

import asyncio
import itertools

import pytest

from shoal.front import records
from shoal.front.errors import ApiError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/handshakes-blamed-on-store.md")
async def test_a_brief_crowd_in_every_step_does_not_hide_that_the_store_is_away(monkeypatch):
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 0.05)
    looks = itertools.count()
    monkeypatch.setattr(records.store_queue(), "count_crowded_turns", lambda: min(next(looks), 200))
    with pytest.raises(ApiError, match="store"):
        await records.patiently(asyncio.Event().wait)
    assert next(looks) < 200
