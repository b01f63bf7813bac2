"""An admin key that is replaced while one of its requests is open."""

import http.client
import subprocess
import sys
from urllib.parse import urlsplit

import pytest

from shoal.model.toy import make_toy
from shoal.wire.bearer import bearer
from tests.clusters import status_when

pytestmark = pytest.mark.cluster


async def test_a_key_that_is_replaced_while_its_body_is_held_open_publishes_nothing(up, tmp_path):
    cluster = up("--workers", 0)
    sent, offered, new = (make_toy(tmp_path / str(seed), seed=seed, layers=1) for seed in (1, 2, 3))
    [coordinator] = (await status_when(cluster.url))["coordinators"]
    url, key = urlsplit(coordinator["publish_url"]), (cluster.folder / "admin.key").read_text()

    def begin(path, data, unsent_bytes=0):
        """Gives a function that sends the last byte."""
        link = http.client.HTTPConnection(url.netloc, timeout=60)
        headers = bearer(key) | {"Content-Length": str(len(data) + unsent_bytes)}
        link.request("PUT", f"{url.path}/{path}", data[:-1], headers)
        return lambda: (link.send(data[-1:]), link.getresponse().status, link.close())[1]

    for model in sent, offered:
        assert begin(model.version, model.manifest_bytes)() == 200
    for name in sent.manifest.files():
        assert begin(f"{sent.version}/{name}", sent.read(name))() == 200
    ends = offered.manifest.ends.hash
    held = [
        begin(new.version, new.manifest_bytes),
        begin(f"{offered.version}/{ends}", offered.read(ends)),
        begin(f"{sent.version}/wanted", b"{}"),
        begin("0" * 64, b"  ", unsent_bytes=1000),
    ]
    subprocess.run([sys.executable, "-m", "shoal", "rotate", "admin-key", cluster.folder], check=True)
    assert [finish() for finish in held] == [401] * 4
    assert (await status_when(cluster.url))["wanted"] != sent.version
