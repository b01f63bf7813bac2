"""A mongod behind NAT, or on a spare port, dials the members in search of itself."""

import asyncio
import contextlib
import signal

import pytest

from shoal.store.base import StoreAway
from shoal.store.replicas.mongod import Mongod
from tests.store.members import founded

pytestmark = pytest.mark.cluster

TIMEOUT_S = 20  # mongod waits 30 s for the silent member, however quick the machine is.


async def test_writes_go_on_soon_after_a_mongod_behind_nat_restarts_beside_a_silent_member(tmp_path):
    async with founded(tmp_path, proxied=True) as members, members.store() as store:
        await members.stop("b")
        members.signal("a", signal.SIGSTOP)
        settings, written = members.settings("b"), None
        restarted = Mongod(settings)  # As its gate restarts one that waits for a silent member's log.
        await restarted.start(settings.address.mongod_port)
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TIMEOUT_S):
                    while not written:
                        with contextlib.suppress(StoreAway):
                            written = await store.put_if_absent("id", b"answer")
                        await asyncio.sleep(0.1)
        finally:
            members.signal("a", signal.SIGCONT)
            await restarted.stop()
        assert written


async def test_a_member_reads_its_disk_without_waiting_for_the_silent_ones(tmp_path):
    async with founded(tmp_path) as members:
        await members.stop("a")
        members.signal("bc", signal.SIGSTOP)
        members.start("a")
        async with asyncio.timeout(TIMEOUT_S + 30):  # There are two.
            await members.waiting("a")
