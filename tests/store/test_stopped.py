"""A stopped mongod is killed, and one that is only short of CPU is not."""

import asyncio
import subprocess

import psutil

from shoal.store.replicas import mongod
from tests.clusters import eventually


async def test_a_process_that_runs_between_the_looks_is_not_stopped(monkeypatch):
    sleeper = subprocess.Popen(["sleep", "600"])
    process, wake, sleep = psutil.Process(sleeper.pid), False, asyncio.sleep

    async def until_it_is(status):
        await eventually(lambda: process.status() == status)

    async def between_looks(seconds):
        if seconds != mongod.LOOK_S:
            await sleep(seconds)
        elif wake:
            process.resume()
            await until_it_is(psutil.STATUS_SLEEPING)
            process.suspend()
            await until_it_is(psutil.STATUS_STOPPED)

    monkeypatch.setattr(asyncio, "sleep", between_looks)
    try:
        assert not await mongod.stays_stopped(process)
        process.suspend()
        await until_it_is(psutil.STATUS_STOPPED)
        wake = True
        assert not await mongod.stays_stopped(process)
        wake = False
        assert await mongod.stays_stopped(process)
    finally:
        sleeper.kill()
        sleeper.wait()
