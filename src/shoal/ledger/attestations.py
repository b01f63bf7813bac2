"""Which key holds each id from protocol 1. The first to show the id's secret keeps it.

Every cluster that the device joined back then has seen that secret, so it must count only once.
"""

from collections.abc import Awaitable, Callable

from shoal.store.base import Store, scan_all, update

PREFIX = "credit/deeds/"
UNEARNED = "unearned/"  # Then the time and the id, for each that was bound before it had any credit.
UNEARNED_KEPT_S = 7 * 86_400


async def key_of(store: Store, device: str) -> str | None:
    record = await store.get(PREFIX + device)
    return record.value.decode() if record else None


async def bind(store: Store, device: str, public_key: str) -> str:
    """Returns the key that holds the id now."""
    return (await store.put_if_absent(PREFIX + device, public_key.encode())).value.decode()


async def rebind(store: Store, device: str, public_key: str) -> None:
    """Attestations that were given out stay good: see `shoal.cluster.rebinding`."""
    await update(store, PREFIX + device, lambda _: public_key.encode())


async def note_unearned(store: Store, device: str, now_s: float) -> None:
    await store.put_if_absent(f"{UNEARNED}{int(now_s):012}/{device}", b"")


async def release_unearned(store: Store, has_earned: Callable[[str], Awaitable[bool]], now_s: float) -> None:
    """An id that goes on earning nothing may be made up, and has nothing to lose by moving again."""
    async for key, _ in scan_all(store, UNEARNED):
        _, bound_s, device = key.split("/")
        if now_s - int(bound_s) < UNEARNED_KEPT_S:
            return
        if not await has_earned(device):
            await store.delete(PREFIX + device)
        await store.delete(key)
