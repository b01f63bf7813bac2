"""The role that runs this coordinator's member of the replicated store."""

import asyncio
import contextlib

from shoal.cluster.role import Role, run_role
from shoal.cluster.state import STATE_KEY
from shoal.cluster.stores import member_settings, open_store
from shoal.store.base import StoreAway
from shoal.store.member import run_member


async def main(role: Role) -> None:
    settings = member_settings(role.settings)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_end_bootstrap(role))
        await run_member(settings)


async def _end_bootstrap(role: Role) -> None:
    """Once a store exists, no later start may found another."""
    marker = role.settings.bootstrap_file
    if marker.exists():
        store = open_store(role.settings)
        while marker.exists():
            with contextlib.suppress(StoreAway):
                await store.get(STATE_KEY)
                marker.unlink()
        await store.close()


if __name__ == "__main__":
    run_role("store", main)
