"""Gets a device from protocol 1 the deed to its id, which it needs once for each cluster."""

import asyncio
import io
import random
from http import HTTPStatus

import aiohttp
import msgspec

from shoal.errors import BadInput
from shoal.wire import preimage
from shoal.wire.messages import Deed
from shoal.worker.network import proxy_for

TIMEOUT = aiohttp.ClientTimeout(sock_connect=10, sock_read=30)
FIRST_WAIT_S, LONGEST_WAIT_S = 2.0, 300.0  # For a turn, while a whole fleet upgrades.


async def fetch_deed(session: aiohttp.ClientSession, coordinator: str, secret: str, public_key: str) -> Deed:
    """Raises OSError, which may pass, and BadInput, which won't."""
    wait_s = FIRST_WAIT_S
    try:
        while (deed := await _ask(session, coordinator, secret, public_key)) is None:
            await asyncio.sleep(random.uniform(0, wait_s))
            wait_s = min(2 * wait_s, LONGEST_WAIT_S)
    except (aiohttp.ClientError, msgspec.DecodeError) as error:
        raise ConnectionError(f"{coordinator} gave no deed to this device's id: {error}") from error
    return deed


async def _ask(session: aiohttp.ClientSession, coordinator: str, secret: str, public_key: str) -> Deed | None:
    """None if it is not this device's turn."""
    device = preimage.id_of_secret(secret.encode())
    url = f"{coordinator}/v1/deeds/{device}/{public_key}"
    response = await session.get(url, timeout=TIMEOUT, proxy=proxy_for(url))
    if response.status == HTTPStatus.NOT_FOUND:
        response.release()
        proof = await asyncio.to_thread(preimage.prove, secret.encode(), public_key)
        response = await session.post(url, data=io.BytesIO(proof), timeout=TIMEOUT, proxy=proxy_for(url))
    async with response:
        if response.status == HTTPStatus.TOO_MANY_REQUESTS:
            return None
        if response.status == HTTPStatus.CONFLICT:
            raise BadInput(
                f"at this cluster another key holds the id {device}. If another copy of this identity was "
                "upgraded first, export it there and import it here. Otherwise ask an operator for "
                f"`shoal store rebind {device} {public_key}`. For a new id, use another --dir"
            )
        response.raise_for_status()
        return msgspec.json.decode(await response.read(), type=Deed)
