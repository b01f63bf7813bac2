"""API keys in a store that has gone back in time.

It cannot know which keys were revoked since, so all are suspended until an operator vouches for them.
Revoking or rotating a key rewrites its record, which ends the suspension for good.
"""

from collections.abc import Collection

import msgspec

from shoal.errors import BadInput
from shoal.store.base import Store, scan_all, update

PREFIX = "account/"
_VALID, _SUSPENDED = "key_hash", "suspended_key_hash"


def suspended(value: bytes) -> bytes:
    """An account's record, with its key suspended."""
    return _move(value, _VALID, _SUSPENDED)


async def suspended_accounts(store: Store) -> list[str]:
    records = [item async for item in scan_all(store, PREFIX)]
    return [key.removeprefix(PREFIX) for key, record in records if _fields(record.value).get(_SUSPENDED)]


async def reinstate(store: Store, names: Collection[str]) -> None:
    if unknown := set(names).difference(await suspended_accounts(store)):
        raise BadInput(f"the account {min(unknown)!r} has no suspended key")
    for name in names:
        await update(store, PREFIX + name, lambda value: _move(value, _SUSPENDED, _VALID))


def _fields(value: bytes) -> dict[str, object]:
    return msgspec.json.decode(value, type=dict[str, object])


def _move(value: bytes, source: str, target: str) -> bytes:
    fields = _fields(value)
    return (
        msgspec.json.encode(fields | {source: None, target: fields[source]}) if fields.get(source) else value
    )
