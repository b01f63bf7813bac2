"""What a member logs while the others are not there."""

import asyncio
import logging

import pytest

from shoal.store import member
from tests.store.members import Members


@pytest.mark.parametrize(("usual_wait_s", "warnings"), [(3600, 0), (0, 1)])
async def test_only_an_unusual_wait_is_warned_of_and_only_once(
    tmp_path, monkeypatch, caplog, usual_wait_s, warnings
):
    monkeypatch.setattr(member, "USUAL_WAIT_S", usual_wait_s)
    waits, obstacle = asyncio.Semaphore(0), member.gate.obstacle
    monkeypatch.setattr(member.gate, "obstacle", lambda *facts: waits.release() or obstacle(*facts))
    running = asyncio.create_task(member.run_member(Members(tmp_path).settings()))
    for _ in range(8):
        await waits.acquire()
    running.cancel()
    await asyncio.wait([running])
    logged = [record.getMessage() for record in caplog.records if record.levelno >= logging.WARNING]
    assert len(logged) == warnings and all("force-start" in message for message in logged)
