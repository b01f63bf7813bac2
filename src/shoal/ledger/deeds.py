"""Which key holds each id from protocol 1. The first to prove the id's secret keeps it.

Every cluster that the device joined back then has seen that secret, so it must count only once.
"""

from shoal.errors import BadInput
from shoal.store.base import Store, update

PREFIX = "credit/deeds/"


async def key_of(store: Store, device: str) -> str | None:
    record = await store.get(PREFIX + device)
    return record.value.decode() if record else None


async def bind(store: Store, device: str, public_key: str) -> str:
    """Returns the key that holds the id now."""
    return (await store.put_if_absent(PREFIX + device, public_key.encode())).value.decode()


async def rebind(store: Store, device: str, public_key: str) -> None:
    """An operator's word, when the key that came first is lost or a stranger's."""
    if await key_of(store, device) is None:
        raise BadInput(f"no key holds the id {device}")
    await update(store, PREFIX + device, lambda _: public_key.encode())
