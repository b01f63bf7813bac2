"""The use that releases before 0.4 counted. It stays in their records, and is added to what came since."""

from functools import partial
from pathlib import Path

import msgspec

from shoal.store.base import Store, scan_all, upsert

PREFIX = "usage/"
SUFFIX = ".usage"
FIRST_ORDERED = 1 << 52  # Before 0.3.1, batches had random numbers below this.


class _Batch(msgspec.Struct, array_like=True):
    number: int
    requests: int = 0
    tokens: int = 0


async def read_all(store: Store) -> dict[str, tuple[int, int]]:
    """Each account's requests and tokens."""
    records = {key.removeprefix(PREFIX): _read(record.value) async for key, record in scan_all(store, PREFIX)}
    return {account: (stored["requests"], stored["tokens"]) for account, stored in records.items()}


async def add_file(store: Store, coordinator: str, path: Path) -> None:
    """What a front had yet to add when it stopped. This may be repeated."""
    try:
        accounts = msgspec.json.decode(path.read_bytes(), type=dict[str, list[_Batch]])
    except (FileNotFoundError, msgspec.DecodeError):
        return
    for account, batches in accounts.items():
        await upsert(store, PREFIX + account, partial(_added, f"batch of {coordinator}/{path.stem}", batches))


def _added(name: str, batches: list[_Batch], value: bytes) -> bytes:
    """Under that name, the record has the front's last batch. An old file may hold some from before it."""
    stored, numbers = _read(value), [batch.number for batch in batches]
    last = stored.get(name, 0)
    new = batches[numbers.index(last) + 1 :] if last in numbers else batches
    if not (new := [batch for batch in new if batch.number not in range(FIRST_ORDERED, last)]):
        return value
    stored["requests"] += sum(batch.requests for batch in new)
    stored["tokens"] += sum(batch.tokens for batch in new)
    return msgspec.json.encode(stored | {name: numbers[-1]})


def _read(value: bytes) -> dict[str, int]:
    return {"requests": 0, "tokens": 0} | msgspec.json.decode(value or b"{}", type=dict[str, int])
