"""A reader that needs a record to stay as it is asks its writer to wait.

The writer takes the request away as it grants it, so a reader that is killed holds it up once.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from shoal.store.base import Store, StoreAway

PREFIX = "hold/"
RENEW_S = 2.0


@contextlib.asynccontextmanager
async def holding(store: Store, key: str) -> AsyncIterator[None]:
    """Only a request: a writer may have begun already."""

    async def renew() -> None:
        while True:
            await asyncio.sleep(RENEW_S)
            with contextlib.suppress(StoreAway):
                await store.put_if_absent(PREFIX + key, b"")

    await store.put_if_absent(PREFIX + key, b"")
    renewing = asyncio.create_task(renew())
    try:
        yield
    finally:
        renewing.cancel()
        await asyncio.wait([renewing])


async def grant(store: Store, key: str) -> bool:
    """Whether the writer should leave out this turn."""
    if is_held := await store.get(PREFIX + key) is not None:
        await store.delete(PREFIX + key)
    return is_held
