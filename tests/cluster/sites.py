"""A deployment that `shoal init` made, with loopback addresses for its machines."""

import asyncio
import os
import subprocess

import aiohttp

from shoal.config.ports import reserve_ports
from shoal.deploy.local import SHOAL, ProcessGroup
from shoal.model.toy import make_toy
from shoal.wire.tls import client_context
from tests.clusters import TIMEOUT_S, chat, chat_body, reference_reply, status_when

HOSTS = ("127.0.0.2", "127.0.0.3", "127.0.0.4")


def shoal(*arguments, check=True, **environment):
    command = [*SHOAL, *map(str, arguments)]
    done = subprocess.run(
        command, capture_output=True, text=True, timeout=TIMEOUT_S, env=os.environ | environment
    )
    assert (done.returncode == 0) == check, done.stderr
    return done.stdout.strip() if check else done.stderr


class Site:
    def __init__(self, root):
        self.root, self.folder, self.port = root, root / "site", reserve_ports(16)
        self.url, self.ca = f"https://{HOSTS[0]}:{self.port}", self.folder / "ca.pem"
        self.model = make_toy(root / "toy")
        self.coordinators, self._groups = [], []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for group in self._groups:
            group.kill()

    @property
    def configs(self):
        return sorted(self.folder.glob("*/shoal.toml"))

    def init(self, *hosts, more=()):
        settings = "cores=2", 'dir="data"', "drain_s=1", f"port={self.port}", f"first_port={self.port + 1}"
        return shoal("init", self.folder, *hosts, *(f"--set={setting}" for setting in (*settings, *more)))

    def run(self, name, *arguments):
        self._groups.append(ProcessGroup([*SHOAL, *map(str, arguments)], self.root / f"{name}.log"))
        self._groups[-1].start()
        return self._groups[-1]

    def admin(self, *arguments, key=None, check=True):
        key = key or (self.folder / "admin.key").read_text()
        return shoal(*arguments, check=check, SHOAL_URL=self.url, SHOAL_CA=str(self.ca), SHOAL_ADMIN_KEY=key)

    async def start(self, *options):
        self.coordinators = [
            self.run(config.parent.name, "coordinator", "--config", config, *options)
            for config in self.configs
        ]
        await self.status_when(
            lambda status: sum(each["live"] for each in status["coordinators"]) == len(self.configs)
        )

    async def stop(self):
        await asyncio.gather(*(each.stop(TIMEOUT_S) for each in self.coordinators))

    async def found(self):
        """Serves the toy on one device, and returns an API key."""
        await self.start("--bootstrap")
        self.admin("model", "publish", self.root / "toy")
        self.run("worker", "worker", self.url, "--budget", "1GB", "--dir", self.root / "w", "--ca", self.ca)
        return self.admin("keys", "create", "ada")

    async def status_when(self, holds, **options):
        return await status_when(self.url, holds, watched=self.coordinators, ca=self.ca, **options)

    async def chat(self, key, body, request_id):
        await self.status_when(
            lambda status: status["settled"] and not status["uncovered_slices"], ready=True
        )
        headers = {"Authorization": f"Bearer {key}", "Idempotency-Key": request_id}
        return await chat(self.url, body, headers, self.ca)

    async def check_new_chat(self, key, seed):
        expected = reference_reply(self.root / "toy", chat_body(seed))
        assert await self.chat(key, chat_body(seed), f"new-{seed}") == expected

    def session(self):
        return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=client_context(self.ca)))

    async def credits(self):
        async with asyncio.timeout(TIMEOUT_S), self.session() as session:
            while not (earned := (await (await session.get(f"{self.url}/v1/credits")).json()).get("credits")):
                await asyncio.sleep(0.1)
        return earned
