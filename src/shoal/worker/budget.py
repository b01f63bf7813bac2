"""Holds the budget that an owner typed against what the device has."""

import logging
from pathlib import Path

from shoal.errors import BadInput
from shoal.system.memory import usable_memory_bytes
from shoal.worker.disk_cache import disk_room_bytes, stored_files

log = logging.getLogger(__name__)

MEMORY_SHARE = 0.8  # The rest is for the system, and for calls.


def fit_budget(budget_bytes: int, folder: Path | None, *, for_gpu: bool) -> int:
    """Refuses one that can never fit. A disk fills and empties, so that only lowers it.

    `folder` is None if slices are kept on no disk.
    """
    lendable_bytes = int(MEMORY_SHARE * usable_memory_bytes())
    if budget_bytes > lendable_bytes and (folder is None or not for_gpu):
        raise BadInput(f"this device's memory has room for {lendable_bytes // 10**6}MB: lower --budget")
    if folder is None:
        return budget_bytes
    room_bytes = disk_room_bytes(folder) + sum(stat.st_size for stat in stored_files(folder).values())
    if room_bytes <= 0:
        raise BadInput(f"the disk of {folder} is nearly full: make room, or use another --dir")
    if room_bytes < budget_bytes:
        log.warning("Lending only %.1fMB, since the disk of %s has no more room.", room_bytes / 10**6, folder)
    return min(budget_bytes, room_bytes)
