"""Which of a cluster's secrets a store is served under, where its password does not derive from that.

The record has a trace of each secret, in the order in which they came. Only the last is let in.
"""

from collections.abc import Sequence

from shoal.store.base import Record, Store

PREFIX = "lineage/"  # Before the cluster, as an identity has it.


def traces(record: Record | None) -> list[str]:
    return record.value.decode().split() if record else []


async def extend(store: Store, key: str, record: Record | None, own: Sequence[str]) -> None:
    """It does nothing if another has written since `record` was read."""
    value = " ".join(dict.fromkeys([*traces(record), *own])).encode()
    if record:
        await store.cas(key, record.edition, value)
    else:
        await store.put_if_absent(key, value)
