"""What a connection, a link or a child has held is freed when it ends, with no help from the collector."""

import asyncio
import weakref

import pytest

from shoal.dispatch import limits
from tests.clusters import eventually
from tests.cycles import no_collector
from tests.dispatch.test_carriers import start as start
from tests.dispatch.test_carriers_strangers import UPGRADE
from tests.dispatch.test_ticker import HERE, NAT

# The test's own devices and engines share the process, and only a dispatcher's objects are of interest.
OURS = "shoal.dispatch.", "shoal.wire.peers.", "shoal.wire.upgrades.", "http.client.", "mmap."


def ours(garbage):
    return {name: count for name, count in garbage().items() if name.startswith(OURS)}


async def is_empty(served):
    seats = served.dispatcher._tables.seats
    await eventually(lambda: not served.dispatcher.connections and not seats.taken.any())
    pools = [policy.pool for policy in served.dispatcher._planner.policies.values()]
    await eventually(lambda: not any(pool.has_changed for pool in pools) and not served.crew._own)
    await served.dispatcher.commit()


@pytest.mark.parametrize(
    "head",
    [
        b"GET / HTTP/1.1\r\nHost: x\r\n",
        UPGRADE + b"A: b\r\n" * 200,
        UPGRADE + b"Content-Type: multipart/mixed; boundary*0*=a; boundary*=b\r\n",
    ],
    ids=["plain", "too many headers", "odd header"],
)
async def test_a_refused_request_leaves_nothing_and_logs_nothing(start, head, caplog):
    served = await start(carriers=0)
    with no_collector() as garbage:
        reader, writer = await asyncio.open_connection(HERE, served._port)
        writer.write(head + b"\r\n")
        assert (await reader.read()).startswith(b"HTTP/1.1 400")
        writer.close()
        assert not ours(garbage) and not caplog.records


@pytest.mark.parametrize("carriers", [0, 1])
async def test_devices_and_engines_that_have_left_leave_nothing(start, carriers):
    served = await start(carriers=carriers)
    with no_collector() as garbage:
        lines = [await served.holder(), await served.holder(), await served.stranger(NAT)]
        link, heard = await served.engine(holders=2)
        await served.ask(link, heard)
        served.service._max_connections = 0
        lines.append(await served.stranger(NAT))
        assert lines[-1].refusal.retry_after_s == limits.FULL_RETRY_S
        for each in *lines, link:
            each.close()
        del link, each
        await is_empty(served)
        await eventually(lambda: not served.dispatcher.engine_links)
        assert not ours(garbage)


async def test_a_dead_carrier_leaves_nothing(start):
    served = await start(carriers=1)
    with no_collector() as garbage:
        await served.holder()
        await served.ask(*await served.engine())
        ring = weakref.ref(served.crew.members[0].remote.ring)
        served.crew.members[0].child.process.kill()
        await is_empty(served)
        await served.holder()
        await eventually(lambda: served.crew.members[0].remote.pongs > 2 and not served.crew._dying)
        assert not ours(garbage) and not ring()
