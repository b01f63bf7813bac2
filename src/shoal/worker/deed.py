"""Gets a device from protocol 1 the deed to its id, which it needs once for each cluster."""

import asyncio
import io
from http import HTTPStatus

import aiohttp
import msgspec

from shoal.errors import BadInput
from shoal.wire import preimage
from shoal.wire.messages import Deed

TIMEOUT = aiohttp.ClientTimeout(sock_connect=10, sock_read=30)


async def fetch_deed(session: aiohttp.ClientSession, coordinator: str, secret: str, public_key: str) -> Deed:
    """Raises aiohttp's and msgspec's errors, which may pass, and BadInput, which won't."""
    device = preimage.id_of_secret(secret.encode())
    url = f"{coordinator}/v1/deeds/{device}/{public_key}"
    response = await session.get(url, timeout=TIMEOUT)
    if response.status == HTTPStatus.NOT_FOUND:
        response.release()
        proof = await asyncio.to_thread(preimage.prove, secret.encode(), public_key)
        response = await session.post(url, data=io.BytesIO(proof), timeout=TIMEOUT)
    async with response:
        if response.status == HTTPStatus.CONFLICT:
            raise BadInput(
                f"at this cluster another key holds the id {device}. If another copy of this identity was "
                "upgraded first, export it there and import it here. For a new id, use another --dir"
            )
        response.raise_for_status()
        return msgspec.json.decode(await response.read(), type=Deed)
