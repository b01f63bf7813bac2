"""The key that a coordinator hands to its owner's programs on its own machine."""

import asyncio
import os
import subprocess
import sys

import pytest
import uvloop

from shoal.wire import local_key


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
def test_it_is_had_on_any_event_loop_and_only_while_it_is_offered(tmp_path, run):
    url = f"http://127.0.0.1{tmp_path}"

    async def ask():
        assert await local_key.ask_for(url) is None
        async with local_key.offering("a key", url):
            assert await local_key.ask_for(url) == "a key"
        assert await local_key.ask_for(url) is None

    run(ask())


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
async def test_another_user_of_the_machine_gets_none(tmp_path):
    url = f"http://127.0.0.1{tmp_path}"
    script = "import asyncio, os, sys; from shoal.wire.local_key import ask_for; run = asyncio.Runner().run\n"
    script += "for user in 0, 65534: os.seteuid(user); print(run(ask_for(sys.argv[1])))"
    async with local_key.offering("a key", url):
        said = await asyncio.to_thread(subprocess.check_output, [sys.executable, "-c", script, url])
    assert said.splitlines() == [b"a key", b"None"]
