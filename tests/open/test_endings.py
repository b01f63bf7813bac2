"""Open bugs of the log of endings."""

import shutil

import pytest
from msgspec.structs import replace

from shoal.cluster.endings import awaited
from shoal.cluster.endings.folder import Folder
from tests.store.endings.test_awaited import forced, withholds  # noqa: F401
from tests.store.endings.test_copies import no_flushes  # noqa: F401
from tests.store.test_identity import Coordinator, every_call_is_checked  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/the-wait-for-folders.md")
async def test_an_old_copy_of_a_folder_does_not_end_the_wait(tmp_path, forced):  # noqa: F811
    store, *_ = forced
    await awaited._change(store, lambda wait: replace(wait, lacks_log=False))  # As among members.
    if not await withholds(store):
        pytest.fail("the wait has not begun")
    shutil.rmtree(Folder((old := Coordinator(tmp_path, "a", store)).settings.dir).path)
    await old.serve()
    assert await withholds(store) or not await store.get("file/1")
