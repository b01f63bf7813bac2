"""The log of endings, for tests that run no steward."""

from pathlib import Path
from unittest.mock import AsyncMock

from shoal.cluster.endings.writer import Endings


def endings_in(store, folder=None):
    """With a folder, no steward answers. Without, entries stay in the store until a test copies them."""
    return Endings(store, folder or Path("/nowhere"), AsyncMock(return_value=folder is None))
