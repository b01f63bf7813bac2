"""Two coordinators run `shoal store upgrade` at once, which no lock of a folder prevents."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.store import backup
from shoal.upgrade import procedure
from shoal.upgrade.procedure import Declined, Upgrade
from tests.store.test_replacing import server  # noqa: F401
from tests.upgrade.test_fence import site  # noqa: F401

pytestmark = [pytest.mark.cluster, pytest.mark.parametrize("site", ["mongo"], indirect=True)]


def elsewhere(site, **options):  # noqa: F811
    folder = shutil.copytree(site.data, site.data.with_name("c1"))
    return Upgrade(replace(site.settings, dir=folder), print, **options)


def once_before(monkeypatch, owner, name, work):
    async def interrupted(*arguments):
        monkeypatch.setattr(owner, name, real)
        await work()
        return await real(*arguments)

    real = getattr(owner, name)
    monkeypatch.setattr(owner, name, interrupted)


def test_one_whose_fence_was_taken_down_keeps_no_backup_and_goes_no_further(site, monkeypatch):  # noqa: F811
    async def other_refuses():
        with pytest.raises(Declined):
            await other.run()

    other = elsewhere(site, backup_file=site.config / "backup")
    once_before(monkeypatch, backup, "_copy_guarded", other_refuses)
    done = site.upgrade()
    assert not list(site.data.glob("before-upgrade*")) and "has taken over" in done.output
    assert site.upgrade().exit_code == 0
    site.assert_is_upgraded()


@pytest.mark.parametrize("paused_before", [(backup, "back_up"), (procedure, "_has_begun")])
def test_one_that_fails_leaves_the_fence_of_one_that_has_ended(site, monkeypatch, paused_before):  # noqa: F811
    other = elsewhere(site)
    once_before(monkeypatch, *paused_before, other.run)
    try:
        asyncio.run(Upgrade(site.settings, print, site.config / "backup").run())
    except BadInput as error:
        assert not isinstance(error, Declined)
    site.assert_is_fenced()
    assert site.served().keys() >= site.records.keys()
