"""The attestation by which a device from protocol 1 keeps its id. Each cluster gives its own."""

from http import HTTPStatus

import aiohttp
import msgspec

from shoal.client import refusal
from shoal.errors import BadInput
from shoal.system.proxies import proxy_for
from shoal.wire.messages import Attestation
from shoal.worker.identity import Identity

TIMEOUT = aiohttp.ClientTimeout(connect=10, sock_read=30)


async def fetch_attestation(
    session: aiohttp.ClientSession, coordinator: str, identity: Identity
) -> Attestation | None:
    """None until the id has moved. Raises OSError, which may pass, and BadInput, which won't."""
    return await _ask(session, coordinator, identity, None)


async def move_id(session: aiohttp.ClientSession, coordinator: str, identity: Identity) -> None:
    """Shows this cluster the secret, unless it has no need to. Only its volunteer may ask for that."""
    for secret in (None, identity.secret):
        if await _ask(session, coordinator, identity, secret):
            return
    raise BadInput(f"{coordinator} keeps no attestations: upgrade the cluster first")


async def _ask(
    session: aiohttp.ClientSession, coordinator: str, identity: Identity, secret: str | None
) -> Attestation | None:
    url = f"{coordinator}/v1/deeds/{identity.id}/{identity.credentials().public_key}"
    method = "POST" if secret else "GET"
    try:
        async with session.request(
            method, url, data=secret, allow_redirects=False, timeout=TIMEOUT, proxy=proxy_for(url)
        ) as response:
            if response.status == HTTPStatus.OK:
                return msgspec.json.decode(await response.read(), type=Attestation)
            if response.status == HTTPStatus.NOT_FOUND:
                return None
            failure = BadInput if response.status == HTTPStatus.CONFLICT else ConnectionError
            raise failure(str(await refusal(response)))
    except (aiohttp.ClientError, msgspec.DecodeError, TimeoutError) as error:
        raise ConnectionError(f"{coordinator} gave no attestation of this device's id: {error}") from error
