"""Open bugs of `shoal store upgrade`."""

import asyncio
import contextlib

import pytest

from shoal.errors import BadInput
from shoal.upgrade.fences import MongoFence
from shoal.upgrade.procedure import Upgrade
from tests.store.test_replacing import server  # noqa: F401
from tests.upgrade.test_fence import site  # noqa: F401
from tests.upgrade.test_two_runs import elsewhere, once_before


@pytest.mark.cluster
@pytest.mark.parametrize("site", ["mongo"], indirect=True)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/two-upgrades-at-once.md")
def test_one_that_is_paused_after_its_last_check_leaves_the_fence_of_another(site, monkeypatch):  # noqa: F811
    once_before(monkeypatch, MongoFence, "take_down", elsewhere(site).run)
    with contextlib.suppress(BadInput):
        asyncio.run(Upgrade(site.settings, print, site.config / "backup").run())
    site.assert_is_fenced()
