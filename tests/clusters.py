"""A harness around `shoal up`, for every test that needs a real cluster."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import time
from functools import cache
from pathlib import Path
from typing import NamedTuple

import aiohttp
import psutil
import tomli_w

from shoal.api.request import parse_request
from shoal.cli.resuming import KEY_NAME
from shoal.config.ports import PAGE_PORTS
from shoal.deploy.local import SHOAL, ProcessGroup, wait_for_status
from shoal.model.format import Model
from shoal.process.supervisor import MODULES
from shoal.reference import Reference
from shoal.text.request import resolve
from shoal.wire.tls import client_context

TIMEOUT_S = 120  # Only ends a test that would hang. Nothing is timed against it.
KEYLESS = {"api_keys": False, "local_only": True}


class Reply(NamedTuple):
    version: str
    text: str
    digest: str


def chat_body(seed, max_tokens=8, prompt="the deep blue sea"):
    return {"messages": [{"role": "user", "content": prompt}], "seed": seed, "max_tokens": max_tokens}


def reference_reply(model_dir, body):
    model, reference = _load_reference(Path(model_dir))
    request = parse_request(json.dumps(body).encode(), "chat")
    answer = reference.generate(resolve(request, reference.text, model))
    return Reply(model.version, answer.text, answer.digest.hex())


@cache
def _load_reference(model_dir):
    model = Model.open(model_dir)
    return model, Reference(model)


async def chat(url, body, headers=None, ca=None, on_chunk=lambda: None):
    """One streamed attempt, which must succeed."""
    text = ""
    async with (
        asyncio.timeout(TIMEOUT_S),
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=client_context(ca))) as session,
        session.post(f"{url}/v1/chat/completions", json=body | {"stream": True}, headers=headers) as response,
    ):
        assert response.status == 200, await response.text()
        async for line in response.content:
            if line.startswith(b"data: {"):
                chunk = json.loads(line.removeprefix(b"data: "))
                assert "error" not in chunk, chunk
                text += chunk["choices"][0]["delta"].get("content") or ""
                on_chunk()
    return Reply(chunk["system_fingerprint"], text, chunk["shoal"]["logits_digest"])


async def status_when(url, holds=lambda status: True, **options):
    async with asyncio.timeout(TIMEOUT_S):
        return await wait_for_status([url], holds, **options)


async def working_dispatcher(url):
    """Its address, once it takes devices. Without workers, `shoal up` does not wait for that."""

    def all_work(status):
        return all(each["serving"] and not each["unfit"] for each in status["coordinators"])

    await status_when(url, all_work)
    async with aiohttp.ClientSession() as session, session.get(f"{url}/v1/directory") as response:
        return (await response.json())["dispatchers"][0]


async def readiness_when(url, status, ca=None, saying=""):
    connector = aiohttp.TCPConnector(ssl=client_context(ca))
    async with asyncio.timeout(TIMEOUT_S), aiohttp.ClientSession(connector=connector) as session:
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                async with session.get(f"{url}/readyz") as response:
                    if response.status == status and saying in await response.text():
                        return
            await asyncio.sleep(0.05)


async def eventually(holds):
    async with asyncio.timeout(TIMEOUT_S):
        while not (outcome := holds()):
            await asyncio.sleep(0.05)
    return outcome


def holds_bytes(path, content):
    """For a file that may be removed at any time."""
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes() == content


def _is_live(process):
    """One is a zombie once its first thread has ended, but it has its locks and ports until the last has."""
    return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1


def members_of(pgid):
    """The live processes of a process group."""
    members = []
    for pid in psutil.pids():  # `process_iter` would give the former owner of a pid that is used again.
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            if os.getpgid(pid) == pgid and _is_live(process := psutil.Process(pid)):
                members.append(process)
    return members


def roles_of(coordinator, *kinds):
    """The processes of these kinds in an entry of cluster.json. One kind is "supervisor".

    It waits for a kind that has no process, as between a role's end and its next start.
    """
    supervisor = psutil.Process(coordinator["pgid"])
    modules = {MODULES[kind] for kind in kinds if kind != "supervisor"}
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        roles = {child: module for child in supervisor.children() if (module := _module_of(child)) in modules}
        if not (missing := modules - set(roles.values())):
            return [supervisor] * ("supervisor" in kinds) + list(roles)
        assert time.monotonic() < deadline, f"no process runs {missing}"
        time.sleep(0.05)


def _module_of(process):
    """None for a process that has ended, whose command is gone or empty."""
    with contextlib.suppress(psutil.NoSuchProcess, IndexError):
        return process.cmdline()[2]


def signal_each(processes, number):
    """For processes that may end by themselves at any time."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


@contextlib.contextmanager
def sharing_pages(ports):
    """Keeps the pages of these ports reserved, also after the process that reserved them has ended."""
    with contextlib.ExitStack() as markers:
        for port in ports:
            marker = markers.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            marker.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            marker.bind(("127.0.0.1", port - port % PAGE_PORTS))
        yield


class Cluster:
    """`coordinators` and `workers` are the entries of cluster.json.

    It needs no keys, and takes any device. With `private`, it is as `shoal up` is by default.
    """

    def __init__(self, folder, *options, private=False, **settings):
        self.folder = folder
        if not private:
            is_guarded = settings.keys() & {"listen", "front_url", "api_keys"}
            settings = ({"private": False} if is_guarded else KEYLESS) | settings
        options = [str(option) for option in options]
        if "--port" not in options:
            options += ["--port", "0"]
        if settings:
            options += ["--set", tomli_w.dumps(settings)]
        folder.mkdir(parents=True, exist_ok=True)
        self.up = ProcessGroup([*SHOAL, "up", "--dir", str(folder), *options], folder / "up.log")
        self._restarted = []

    def __enter__(self):
        try:
            return self.start()
        except BaseException:
            self.stop()
            raise

    def __exit__(self, *_):
        self.stop()

    def start(self):
        self.up.start()
        index_file, deadline = self.folder / "cluster.json", time.monotonic() + TIMEOUT_S
        while not index_file.exists():
            self.up.check_running()
            assert time.monotonic() < deadline, f"the cluster did not come up; its logs are in {self.folder}"
            time.sleep(0.05)
        index = json.loads(index_file.read_text())
        self.model_dir = Path(index["model_dir"])
        self.model_dirs = list(map(Path, index.get("model_dirs", [self.model_dir])))
        self.coordinators, self.workers = index["coordinators"], index["workers"]
        self.urls = [coordinator["url"] for coordinator in self.coordinators]
        self.url = self.urls[0]
        return self

    def stop(self):
        for group in self._restarted:
            group.kill()
        self.up.signal(signal.SIGTERM)
        deadline = time.monotonic() + TIMEOUT_S
        while self.up.running and time.monotonic() < deadline:
            time.sleep(0.05)
        self.up.kill()

    def signal(self, part, number):
        os.killpg(part["pgid"], number)

    async def kill(self, part):
        self.signal(part, signal.SIGKILL)
        await eventually(lambda: not members_of(part["pgid"]))

    def restart(self, part):
        """Runs its command again, as a user's script would."""
        group = ProcessGroup(part["command"], self.folder / "restarted.log")
        group.start()
        self._restarted.append(group)
        part["pgid"] = group.pgid

    @property
    def key(self):
        return (self.folder / KEY_NAME).read_text()

    def expected(self, body):
        return reference_reply(self.model_dir, body)
