"""The routes by which a device from protocol 1 takes its id over to a key.

Such an id is the hash of a secret, which the device showed to every cluster. To keep it, the device makes a
random key, gets a deed from each cluster at /v1/deeds/<id>/<key>, and puts that in its hello.

GET gives the deed, {"device", "seal"}, or 409 if another key holds the id. If none does, it gives 404, which
invites a proof, or 429. POST takes the proof, and answers likewise. The first key that is proved holds the
id, until an operator runs `shoal store rebind`. After a 429, a device waits a random time: up to 2 s,
doubling to 5 minutes.

The proof shows that the device knows the secret, and reveals nothing of it (wire/preimage.py). The join page
posts the secret itself, since its coordinator's code has that anyway.
"""

import asyncio
import time

from aiohttp import web

from shoal.allowance import Allowance
from shoal.errors import BadInput
from shoal.front.errors import ApiError
from shoal.front.http import json_response, read_body
from shoal.ledger import deeds
from shoal.store.base import Store
from shoal.wire import preimage
from shoal.wire.credentials import seal_deed

PATH = "/v1/deeds/{device:[0-9a-f]{24}}/{key:[0-9a-f]{64}}"
# A proof takes about 25 ms to verify, and replies stream through this process too.
PROOFS_AT_ONCE, PROOFS_PER_S = 8, 5
SECRETS_AT_ONCE, SECRETS_PER_S = 80, 50
UPLOAD_TIMEOUT_S = 120  # A proof comes over a volunteer's uplink.


class Deeds:
    def __init__(self, store: Store, cluster_secret: bytes) -> None:
        self._store, self._cluster_secret = store, cluster_secret
        now = time.monotonic()
        self._invitations = Allowance(PROOFS_AT_ONCE, PROOFS_PER_S, now)
        self._proofs = Allowance(4 * PROOFS_AT_ONCE, PROOFS_PER_S, now)  # Invited ones may arrive together.
        self._secrets = Allowance(SECRETS_AT_ONCE, SECRETS_PER_S, now)

    def routes(self) -> list[web.RouteDef]:
        return [web.get(PATH, self._read), web.post(PATH, self._apply)]

    async def _read(self, request: web.Request) -> web.Response:
        """A 404 invites a proof. They are paced, so that a crowd uploads none that would be turned away."""
        holder = await deeds.key_of(self._store, request.match_info["device"])
        if holder is None:
            _take_turn(self._invitations)
            raise ApiError(404, "no_deed", "No key holds this id yet.")
        return self._deed(request, holder)

    async def _apply(self, request: web.Request) -> web.Response:
        """The body is a proof. This cluster's own page, which has the secret anyway, sends the secret."""
        device, key = request.match_info["device"], request.match_info["key"]
        if not await self._is_proven(await read_body(request, UPLOAD_TIMEOUT_S), device, key):
            raise BadInput("this does not prove the id's secret")
        return self._deed(request, await deeds.bind(self._store, device, key))

    async def _is_proven(self, body: bytes, device: str, key: str) -> bool:
        """What is cheap to refuse takes no turn from the devices that wait."""
        if len(body) == preimage.SECRET_BYTES and preimage.id_of_secret(body) == device:
            _take_turn(self._secrets)
            return True
        if (proof := preimage.read(body, device)) is None:
            return False
        _take_turn(self._proofs)
        return await asyncio.to_thread(preimage.holds, proof, device, key)

    def _deed(self, request: web.Request, holder: str) -> web.Response:
        if holder != request.match_info["key"]:
            raise ApiError(409, "id_taken", "Another key holds this id.")
        return json_response(seal_deed(self._cluster_secret, request.match_info["device"], holder))


def _take_turn(allowance: Allowance) -> None:
    if not allowance.spend(1, time.monotonic()):
        raise ApiError(429, "overloaded", "Many devices are being upgraded. Try again shortly.")
