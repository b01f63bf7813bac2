"""The key that a private origin hands to programs on its own machine."""

import asyncio

import pytest
import uvloop

from shoal.origin import local_key


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
def test_it_is_had_on_any_event_loop_and_only_while_it_is_offered(tmp_path, run):
    url = f"http://127.0.0.1{tmp_path}"

    async def ask():
        assert await local_key.ask_for(url) is None
        async with local_key.offering("a key", url):
            assert await local_key.ask_for(url) == "a key"
        assert await local_key.ask_for(url) is None

    run(ask())
