"""The routes by which an id from protocol 1, which is the hash of a secret, moves to a key.

POST /v1/deeds/<id>/<key> takes the secret, and the first key that comes with it holds the id, until an
operator runs `shoal store rebind`. It and GET give that key its attestation, {"device", "seal"}.
They give any other key 409. GET gives 404 while no key holds the id.
"""

import re
import time

from aiohttp import web

from shoal.cluster.endings.entries import Taken
from shoal.cluster.endings.writer import Endings
from shoal.errors import BadInput
from shoal.front.accounts.credits import Credits
from shoal.front.errors import ApiError
from shoal.front.folder_wait import FolderWait
from shoal.front.http import json_response, read_body
from shoal.ledger import attestations
from shoal.runtime.allowance import Allowance
from shoal.store.base import Store
from shoal.wire.credentials import id_of_secret, seal_attestation

PATH = "/v1/deeds/{device:[0-9a-f]{24}}/{key:[0-9a-f]{64}}"
SECRET_BYTES = 64
# Anybody can make up an id that has earned nothing. Those that have earned never wait for these.
UNEARNED_AT_ONCE, UNEARNED_PER_S = 64, 1 / 60


class Attestations:
    def __init__(self, store: Store, credits: Credits, cluster_secret: bytes, endings: Endings) -> None:
        self._endings, self._folder_wait = endings, FolderWait(store)
        self._store, self._credits, self._cluster_secret = store, credits, cluster_secret
        self._unearned = Allowance(UNEARNED_AT_ONCE, UNEARNED_PER_S, time.monotonic())

    def routes(self) -> list[web.RouteDef]:
        return [web.get(PATH, self._read), web.post(PATH, self._move)]

    async def sweep(self, now_s: float) -> None:
        await attestations.release_unearned(self._store, self._has_earned, now_s)

    async def _read(self, request: web.Request) -> web.Response:
        holder = await attestations.key_of(self._store, request.match_info["device"])
        if holder is None:
            raise ApiError(404, "no_deed", "No key holds this id yet.")
        return self._attestation(request, holder)

    async def _move(self, request: web.Request) -> web.Response:
        device, secret = request.match_info["device"], await read_body(request, SECRET_BYTES)
        if not re.fullmatch(b"[0-9a-f]{64}", secret) or id_of_secret(secret) != device:
            raise BadInput("this is not the id's secret")
        if holder := await attestations.key_of(self._store, device):
            return await self._confirm(request, device, holder)
        await self._folder_wait.check_over()  # Another key may have come first.
        if not await self._has_earned(device, request):
            if not self._unearned.spend(1, time.monotonic()):
                message = "This id has no credit here, and many such are being moved. Try again in a minute."
                raise ApiError(429, "overloaded", message, retry_after_s=60)
            await attestations.note_unearned(self._store, device, time.time())
        holder = await attestations.bind(self._store, device, request.match_info["key"])
        return await self._confirm(request, device, holder)

    async def _confirm(self, request: web.Request, device: str, holder: str) -> web.Response:
        """After a restore, whoever has the old secret could otherwise take the id's credit."""
        response = self._attestation(request, holder)
        if await self._has_earned(device, request):
            await self._endings.add(Taken(attestations.PREFIX + device, holder.encode()))
        return response

    async def _has_earned(self, device: str, request: web.Request | None = None) -> bool:
        return (await self._credits.of(device, request)).total > 0

    def _attestation(self, request: web.Request, holder: str) -> web.Response:
        device, key = request.match_info["device"], request.match_info["key"]
        if holder != key:
            raise ApiError(
                409,
                "id_taken",
                f"Another key holds the id {device}. If another copy of this identity moved first, "
                "export it there and import it here. Otherwise ask an operator for "
                f"`shoal store rebind {device} {key}`.",
            )
        return json_response(seal_attestation(self._cluster_secret, device, holder))
