"""Scans that pass over damaged records."""

import contextlib

import pytest

from shoal.store.base import StoreAway
from shoal.store.sound import scan_large_sound, scan_sound
from tests.front.requests.test_garbage import counting_garbage


class AbsentStore:
    async def scan(self, *_):
        raise StoreAway("it is away")


@pytest.mark.parametrize("scan", [scan_sound, scan_large_sound])
async def test_a_failed_scan_leaves_nothing_for_the_garbage_collector(scan):
    with counting_garbage() as garbage, contextlib.suppress(StoreAway):
        await anext(scan(AbsentStore(), ""))
    assert not garbage
