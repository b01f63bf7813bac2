"""Coordinators pass on the check keys of retired slices, which nobody can make again.

Without them, one that is new or was away would defer every late claim for that work. The keys of another
fleet's slices are fetched for the same reason, but only once a claim needs them.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from typing import Annotated

import aiohttp
import msgspec
from aiohttp import web

from shoal.cluster.library import HIDDEN, Library
from shoal.origin.library_writer import DAY_S

Ages = dict[Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")], float]  # Clocks may differ.


class RetiredKeys:
    def __init__(
        self, library: Library, session: aiohttp.ClientSession, in_use: Callable[[], set[str]] = set
    ) -> None:
        """`in_use` gives the files of versions that have not retired, also those in a slice store."""
        self._library, self._session, self._in_use = library, session, in_use
        self._held: set[str] = set()  # Seen to be whole here.

    def routes(self) -> list[web.RouteDef]:
        """For peers alone: whoever has the keys can lie unnoticed."""
        return [web.get("/keys", self._list), web.get("/keys/{slice:[0-9a-f]{64}}", self._send)]

    async def fetch_from(self, url: str) -> None:
        """Takes what this library lacks. Each copy expires when the peer's does."""
        async with self._session.get(f"{url}/keys", raise_for_status=True) as listing:
            ages = msgspec.json.decode(await listing.read(), type=Ages)
        in_use = self._in_use()
        for name, age_s in ages.items():
            if age_s < DAY_S and name not in in_use and await asyncio.to_thread(self._lacks, name):
                await self._fetch(url, name, age_s)

    async def fetch_asked(self, urls: list[str]) -> None:
        """From other fleets' origins. A claim that is still deferred asks again."""
        asked = await asyncio.to_thread(lambda: list(self._library.asked.iterdir()))
        in_use = self._in_use() if asked else set()
        for path in asked:
            if path.name not in in_use and await asyncio.to_thread(self._lacks, path.name):
                for url in list(urls):
                    try:
                        if await self._fetch(url, path.name, 0):
                            break
                    except (aiohttp.ClientError, TimeoutError):
                        urls = [each for each in urls if each != url]
            path.unlink(missing_ok=True)

    async def _fetch(self, url: str, name: str, age_s: float) -> bool:
        async with self._session.get(f"{url}/keys/{name}") as got:
            keys = self._library.unseal(name, await got.read())
        if keys is not None:
            await asyncio.to_thread(self._save, name, keys, age_s)
        return keys is not None

    def _lacks(self, name: str) -> bool:
        if name in self._held and self._library.keys_file(name).exists():
            return False
        if self._library.keys(name) is None:
            return not (self._library.files / name).exists()  # The replicator makes those itself.
        self._held.add(name)
        return False

    def _save(self, name: str, keys: bytes, age_s: float) -> None:
        self._library.save_keys(name, keys)
        retired_s = time.time() - max(age_s, 0)
        os.utime(self._library.keys_dir / name, (retired_s, retired_s))

    def _ages(self) -> Ages:
        ages = {}
        for path in self._library.keys_dir.iterdir():
            if path.suffix in ("", HIDDEN) and not (self._library.files / path.stem).exists():
                with contextlib.suppress(FileNotFoundError):
                    ages[path.stem] = time.time() - path.stat().st_mtime
        return ages

    async def _list(self, request: web.Request) -> web.Response:
        ages = await asyncio.to_thread(self._ages)
        return web.json_response({name: ages[name] for name in ages.keys() - self._in_use()})

    async def _send(self, request: web.Request) -> web.FileResponse:
        if self._library.is_borrowed(name := request.match_info["slice"]):
            raise web.HTTPNotFound  # They would pass for a second maker's.
        return web.FileResponse(self._library.keys_file(name))
