"""Many downloads behind one address share its part of the core, and none that is being read is cut."""

import asyncio
import os
import time

import pytest

from shoal.ingress import strangers
from shoal.origin import slice_routes
from tests.ingress.test_strangers import GREEDY, OTHER
from tests.ingress.test_tls_costs import serving


@pytest.fixture
async def served(tmp_path, monkeypatch):
    """As if the address had thousands of connections, and another had one."""
    monkeypatch.setattr("aiohttp.web_fileresponse.NOSENDFILE", True)  # As under uvloop.
    monkeypatch.setattr("shoal.ingress.port.SWEEP_S", 0.1)
    monkeypatch.setattr(slice_routes, "CHUNKS_OF_AN_ADDRESS_BYTES", 0)
    async with serving(tmp_path) as served:
        await asyncio.to_thread(served.greet, OTHER)
        yield served


def download(served, slow_reads=0, on_begun=lambda: None):
    with served.greet(GREEDY) as connection, connection.makefile("rb") as reader:
        connection.sendall(b"GET /slice HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
        size_bytes = len(reader.read(1024))
        on_begun()
        for _ in range(slow_reads):
            size_bytes += len(reader.read(32 << 10))
            time.sleep(0.1)
        return size_bytes + len(reader.read())


async def test_a_download_that_is_read_gets_large_chunks(served, monkeypatch):
    def pread(file, size_bytes, offset, pread=os.pread):
        sizes.append(size_bytes)
        return pread(file, size_bytes, offset)

    sizes = []
    monkeypatch.setattr(os, "pread", pread)
    assert await asyncio.to_thread(download, served) > sum(sizes) == 8 << 20
    assert max(sizes) > 4 * slice_routes.LEAST_CHUNK_BYTES


async def test_one_that_slowly_reads_what_the_kernel_holds_is_not_idle(served, monkeypatch):
    monkeypatch.setattr(strangers, "IDLE_S", 2.0)
    size_bytes = await asyncio.to_thread(
        download, served, 35, lambda: monkeypatch.setattr(strangers, "MAX_IDLE_CONNECTIONS", 0)
    )
    assert size_bytes > 8 << 20
