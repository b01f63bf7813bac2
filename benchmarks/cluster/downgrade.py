"""Release 0.2.1 is installed again: it must serve until an upgrade has ended, and never after.

    python -m benchmarks.cluster.downgrade OLD_PYTHON COORDINATORS     # 1 uses SQLite, and 3 MongoDB

OLD_PYTHON has 0.2.1 installed, and `mongod` is on the PATH. A request gets its id from a new front, and
another version is published. So 0.2.1 would answer its retry differently, if it took the id for a new one.
The day that ends an upgrade is not waited for: its beats are added to the store's mark.
"""

import asyncio
import contextlib
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from shoal.cluster.stores import open_store
from shoal.config.settings import load_settings
from shoal.deploy.local import SHOAL, ProcessGroup
from shoal.front.ids.signed import SignedId
from shoal.model.toy import make_toy
from shoal.store import mark
from shoal.store.base import update
from shoal.wire.bearer import bearer
from tests.cluster.sites import HOSTS, Site, shoal
from tests.clusters import chat_body

SERVING_S, REFUSING_S = 120, 30


class Story:
    def __init__(self, site: Site, old: list[str], stack: contextlib.ExitStack) -> None:
        self._site, self._old, self._stack = site, old, stack
        self._config, self._key = ("--config", str(site.configs[0])), ""

    async def play(self) -> None:
        site = self._site
        await self._install(self._old, "coordinator", "--bootstrap")
        await self._publish(1)
        site.run("worker", "worker", site.url, "--budget", "1GB", "--dir", site.root / "w", "--ca", site.ca)
        self._key = site.admin("keys", "create", "ada", "--requests-per-minute", 0)

        await self._install(SHOAL, "coordinator")
        first = await self._ask()
        await self._publish(2)
        await self._install(self._old, "coordinator")
        assert await self._ask(first[0]) == first
        print("Before the upgrade has ended, 0.2.1 serves, and gives a retry its answer.")

        await self._install(SHOAL, "coordinator")
        await self._ask()
        await self._skip_a_day()
        signed = await self._ask()
        assert SignedId.read(signed[0])
        await self._publish(3)
        shoal("store", "backup", backup := site.root / "backup", *self._config)
        await self._install(self._old, "coordinator")
        await self._assert_refuses(signed[0])
        if len(site.configs) == 1:
            await site.stop()
        self._assert_fails("force-start", "--yes")
        await self._install(SHOAL, "coordinator")
        assert await self._ask(signed[0]) == signed
        print("After that it can neither serve the store nor force it, and has done it no harm.")

        await self._empty_store()
        self._assert_fails("restore", str(backup), "--yes")
        shoal("store", "restore", "--replace", backup, "--yes", *self._config)
        shoal("store", "reinstate", "ada", *self._config)
        await self._install(self._old, "coordinator")
        await self._assert_refuses(signed[0])
        await self._install(SHOAL, "coordinator")
        assert await self._ask(signed[0]) == signed and await self._ask(first[0]) == first
        print("Nor can it restore a backup, or serve one that this release has restored.")

    async def _install(self, program: list[str] | tuple[str, ...], *words: str) -> None:
        site = self._site
        await site.stop()
        site.coordinators = [
            ProcessGroup([*program, *words, "--config", str(each)], site.root / f"{each.parent.name}.log")
            for each in site.configs
        ]
        for each in site.coordinators:
            each.start()
            self._stack.callback(each.kill)

    async def _publish(self, seed: int) -> None:
        site = self._site
        version = make_toy(folder := site.root / f"toy-{seed}", seed=seed).version
        await site.status_when(
            lambda now: sum(each["live"] for each in now["coordinators"]) == len(site.configs)
        )
        site.admin("model", "publish", folder)
        if self._key:
            await site.status_when(lambda now: now["serving"] == version)

    async def _ask(self, request_id: str = "", within_s: float = SERVING_S) -> tuple[str, str, str]:
        """Until a front answers. Returns the id, the version and the digest."""
        headers = bearer(self._key) | ({"Idempotency-Key": request_id} if request_id else {})
        url = f"{self._site.url}/v1/chat/completions"
        async with asyncio.timeout(within_s), self._site.session() as session:
            while True:
                with contextlib.suppress(aiohttp.ClientError):
                    response = await session.post(
                        url, json=chat_body(1), headers=headers, raise_for_status=True
                    )
                    answer = await response.json()
                    return (
                        answer["shoal"]["request_id"],
                        answer["system_fingerprint"],
                        answer["shoal"]["logits_digest"],
                    )
                await asyncio.sleep(0.5)

    async def _skip_a_day(self) -> None:
        def later(value: bytes) -> bytes:
            found = mark.decode(value)
            return mark.encode(
                replace(found, new_beats=dict.fromkeys(found.new_beats, mark.UPGRADE_BEATS - 2))
            )

        store = open_store(load_settings(self._site.configs[0]))
        await update(store, mark.KEY, later)
        await store.close()
        await asyncio.sleep(5)

    async def _empty_store(self) -> None:
        await self._site.stop()
        for file in self._site.folder.glob("*/data/store.sqlite*"):
            file.unlink()
        if members := list(self._site.folder.glob("*/data/store")):
            for each in members:
                shutil.rmtree(each)
            await self._install(self._old, "store", "serve", "--bootstrap")
            shoal("store", "status", "--wait", SERVING_S, *self._config)

    async def _assert_refuses(self, request_id: str) -> None:
        with contextlib.suppress(TimeoutError):
            raise AssertionError(f"0.2.1 answered: {await self._ask(request_id, REFUSING_S)}")

    def _assert_fails(self, *words: str) -> None:
        done = subprocess.run([*self._old, "store", *words, *self._config], capture_output=True, text=True)
        assert done.returncode and "$.paces" in done.stderr, done


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as scratch,
        Site(Path(scratch)) as site,
        contextlib.ExitStack() as stack,
    ):
        site.init(*HOSTS[: int(sys.argv[2])])
        asyncio.run(Story(site, [sys.argv[1], "-m", "shoal"], stack).play())
