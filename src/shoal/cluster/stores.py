"""The store that a coordinator's settings describe."""

from shoal.cluster.settings import Settings
from shoal.store.base import Store
from shoal.store.sqlite import SqliteStore


def open_store(settings: Settings) -> Store:
    return SqliteStore(settings.dir / "store.sqlite")
