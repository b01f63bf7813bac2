"""The routes by which a device from protocol 1 takes its id over to a key."""

import asyncio
import time

from aiohttp import web

from shoal.allowance import Allowance
from shoal.errors import BadInput
from shoal.front.errors import ApiError
from shoal.front.http import json_response
from shoal.ledger import deeds
from shoal.store.base import Store
from shoal.wire import preimage
from shoal.wire.credentials import seal_deed

PATH = "/v1/deeds/{device:[0-9a-f]{24}}/{key:[0-9a-f]{64}}"
# A proof takes about 50 ms to verify, and replies stream through this process too.
PROOFS_AT_ONCE, PROOFS_PER_S = 8, 5
MAX_PROOF_BYTES = 2 << 20
UPLOAD_TIMEOUT_S = 120
SECRET_COST = 0.1  # Of a proof's.


class Deeds:
    def __init__(self, store: Store, cluster_secret: bytes) -> None:
        self._store, self._cluster_secret = store, cluster_secret
        self._allowance = Allowance(PROOFS_AT_ONCE, PROOFS_PER_S, time.monotonic())

    def routes(self) -> list[web.RouteDef]:
        return [web.get(PATH, self._read), web.post(PATH, self._apply)]

    async def _read(self, request: web.Request) -> web.Response:
        holder = await deeds.key_of(self._store, request.match_info["device"])
        if holder is None:
            raise ApiError(404, "no_deed", "No key holds this id yet.")
        return self._deed(request, holder)

    async def _apply(self, request: web.Request) -> web.Response:
        """The body is a proof. This cluster's own page, which has the secret anyway, sends the secret."""
        device, key = request.match_info["device"], request.match_info["key"]
        is_secret = request.content_length == preimage.SECRET_BYTES
        if not self._allowance.spend(SECRET_COST if is_secret else 1, time.monotonic()):
            raise ApiError(429, "overloaded", "Many devices are being upgraded. Try again shortly.")
        body = await _read_proof(request)
        if is_secret:
            proven = preimage.id_of_secret(body) == device
        else:
            proven = await asyncio.to_thread(preimage.verify, body, device, key)
        if not proven:
            raise BadInput("this does not prove the id's secret")
        return self._deed(request, await deeds.bind(self._store, device, key))

    def _deed(self, request: web.Request, holder: str) -> web.Response:
        if holder != request.match_info["key"]:
            raise ApiError(409, "id_taken", "Another key holds this id.")
        return json_response(seal_deed(self._cluster_secret, request.match_info["device"], holder))


async def _read_proof(request: web.Request) -> bytes:
    """It is larger than other bodies may be, and comes over a volunteer's uplink."""
    try:
        async with asyncio.timeout(UPLOAD_TIMEOUT_S):
            return await request.clone(client_max_size=MAX_PROOF_BYTES).read()
    except TimeoutError:
        raise ApiError(408, "slow_body", f"The proof took over {UPLOAD_TIMEOUT_S} s to arrive.") from None
