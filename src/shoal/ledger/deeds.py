"""Which key holds each id from protocol 1. The first to prove the id's secret keeps it for good.

Every cluster that the device joined back then has seen that secret, so it must count only once.
"""

from shoal.store.base import Store

PREFIX = "credit/deeds/"


async def key_of(store: Store, device: str) -> str | None:
    record = await store.get(PREFIX + device)
    return record.value.decode() if record else None


async def bind(store: Store, device: str, public_key: str) -> str:
    """Returns the key that holds the id now."""
    return (await store.put_if_absent(PREFIX + device, public_key.encode())).value.decode()
