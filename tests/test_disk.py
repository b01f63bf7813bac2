"""No wait for a write is endless, and none that is given up counts as done."""

import asyncio
import threading

import pytest

from shoal.system.disk import Disk
from tests.clusters import eventually


async def test_a_write_that_hangs_fails_and_none_overtakes_it_or_piles_up():
    disk, answers, written = Disk(0.05), threading.Event(), []

    def write(name):
        answers.wait()
        written.append(name)

    results = await asyncio.gather(*(disk.write(write, n) for n in range(100)), return_exceptions=True)
    assert all(isinstance(each, OSError) for each in results)
    answers.set()
    await eventually(disk._last.done)
    disk._timeout_s = 3600
    await disk.write(write, "next")
    assert written == [0, "next"]


async def test_a_write_whose_caller_has_left_still_comes_before_the_next():
    disk, has_begun, answers, written = Disk(3600), threading.Event(), threading.Event(), []
    first = asyncio.create_task(disk.write(lambda: (has_begun.set(), answers.wait(), written.append(1))))
    await eventually(has_begun.is_set)
    first.cancel()
    second = asyncio.create_task(disk.write(written.append, 2))
    await asyncio.wait([second], timeout=0.05)
    answers.set()
    await second
    assert written == [1, 2]


async def test_a_write_gives_its_result_or_its_error(tmp_path):
    disk = Disk()
    with pytest.raises(FileNotFoundError):
        await disk.write((tmp_path / "no" / "file").write_bytes, b"")
    assert await disk.write((tmp_path / "file").write_bytes, b"abc") == 3
