"""Open bugs of admin keys."""

import pytest

from shoal.upgrade.migrations import migrate
from tests.cluster.test_admin_keys import is_replaced
from tests.deploy.test_secret_copies import FIRST
from tests.store.fakes import MemoryStore


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/keys-that-nothing-orders.md")
async def test_the_founding_key_is_refused_where_every_rotation_by_0_2_1_was_missed():
    """The other coordinators have a later secret, of which 0.2.1 stored nothing."""
    await migrate(FIRST, store := MemoryStore(), 1)
    assert await is_replaced(store, FIRST)
