"""A proxy is passed over only for as long as the owner's cluster runs."""

import secrets

from shoal.system.proxies import proxy_for
from shoal.wire import local_key

PROXY = "http://127.0.0.1:3128"


async def test_the_proxy_is_used_again_once_the_cluster_has_stopped(monkeypatch):
    monkeypatch.setenv("http_proxy", PROXY)
    monkeypatch.setenv("no_proxy", "")
    url = f"http://127.0.0.1:8600/{secrets.token_hex(8)}"
    async with local_key.offering("key", url):
        assert await local_key.ask_for(url) and proxy_for("ws://127.0.0.1:8614") is None
    assert not await local_key.ask_for(url) and proxy_for(url) == PROXY
