"""Open bugs of the join page's downloads."""

import pytest

from shoal.wire import messages
from tests.browser.conftest import *  # noqa: F403
from tests.browser.phone import shows
from tests.browser.scripted import hash_of, make_files, serving


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tab hashes a slice only in memory")
async def test_a_tab_keeps_its_slice_if_the_next_one_comes_with_wrong_bytes(phone, script, rng):
    old, new = make_files(rng, 2)
    page, peer = await serving(phone, script, [old], budget_bytes=max(len(old), len(new)))
    script.grant(peer, new)
    script.files[hash_of(new)] = new[::-1]
    await peer.hear(messages.Holdings, lambda each: each.loading == hash_of(new))
    await shows(page, "body", "does not match its hash")
    script.grant(peer)
    assert (await peer.hear(messages.Holdings, lambda each: not each.loading)).cached == [hash_of(old)]
