"""Slice stores for tests: a real one, SeaweedFS, and one that misbehaves when it is told to."""

import asyncio
import contextlib
import json
import os
import time
import urllib.request
from collections import Counter
from pathlib import Path

from aiohttp import web
from aiohttp.test_utils import TestServer

from shoal.config.ports import reserve_ports
from shoal.deploy.local import ProcessGroup
from tests.clusters import TIMEOUT_S

KEY_ID, KEY = "shoal", "a key for tests"
IDENTITIES = [
    {"name": "anonymous", "actions": ["Read"]},
    {"name": "operator", "credentials": [{"accessKey": KEY_ID, "secretKey": KEY}], "actions": ["Admin"]},
]


@contextlib.contextmanager
def seaweedfs(folder, monkeypatch):
    """Yields where the bucket `models` is read, and where it takes PUTs. The environment has its key."""
    folder.mkdir()
    (folder / "s3.json").write_text(json.dumps({"identities": IDENTITIES}))
    first = reserve_ports(8)
    ports = {part: first + 2 * index for index, part in enumerate(("master", "volume", "filer", "s3"))}
    command = ["weed", f"-logdir={folder}", "server", f"-dir={folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]
    command += ["-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024"]
    command += ["-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock"]
    command += ["-s3", f"-s3.config={folder}/s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"]
    for part, port in ports.items():
        command += [f"-{part}.port={port}", f"-{part}.port.grpc={port + 1}"]
    server, endpoint = ProcessGroup(command, folder / "log"), f"http://127.0.0.1:{ports['s3']}"
    for name in [name for name in os.environ if name.startswith("AWS")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", KEY)
    with contextlib.chdir(folder):  # A socket's path must be short.
        server.start()
    plain_url = f"http://127.0.0.1:{ports['filer']}/buckets/models"
    try:
        _when_up(server, f"{plain_url}/first", "PUT", b"." * 4096)
        _when_up(server, f"{endpoint}/models/first", "GET", None)
        yield f"{endpoint}/models", plain_url
    finally:
        server.kill()
        for part, port in ports.items():  # It has no option for where these go.
            Path(f"/tmp/seaweedfs-{part}-grpc-{port + 1}.sock").unlink(missing_ok=True)


def _when_up(server, url, method, data):
    direct, deadline = (
        urllib.request.build_opener(urllib.request.ProxyHandler({})),
        time.monotonic() + TIMEOUT_S,
    )
    while True:
        with (
            contextlib.suppress(OSError),
            direct.open(urllib.request.Request(url, data, method=method), timeout=10),
        ):
            return
        server.check_running()
        assert time.monotonic() < deadline, "SeaweedFS did not come up"
        time.sleep(0.1)


class FaultyStore:
    """Serves these models' files. `fault` may give another answer for a request."""

    def __init__(self, *models):
        self.models, self.fault = list(models), None
        self.downloads = Counter()
        app = web.Application()
        app.router.add_get("/{name}", self._send)
        self._server = TestServer(app)

    async def __aenter__(self):
        await self._server.start_server()
        self.url = f"http://127.0.0.1:{self._server.port}"
        return self

    async def __aexit__(self, *_):
        await self._server.close()

    async def _send(self, request):
        paths = [model.path(request.match_info["name"]) for model in self.models]
        if not (path := next((path for path in paths if path.exists()), None)):
            raise web.HTTPNotFound
        if request.headers.get("Range") != "bytes=0-0":
            self.downloads[path.name] += 1
        return await self.fault(request, path.read_bytes()) if self.fault else web.FileResponse(path)


async def away(request, data):
    raise web.HTTPServiceUnavailable


async def flipping_a_bit(request, data):
    return web.Response(body=data[:-1] + bytes([data[-1] ^ 1]))


async def trickling(request, data):
    response = web.StreamResponse()
    await response.prepare(request)
    with contextlib.suppress(ConnectionError):
        for byte in data:
            await response.write(bytes([byte]))
            await asyncio.sleep(0.1)
    return response


async def in_parts(request, data):
    start = request.http_range.start
    part = data[start : start + len(data) // 10]
    said = f"bytes {start}-{start + len(part) - 1}/{len(data)}"
    return web.Response(status=206, body=part, headers={"Content-Range": said})
