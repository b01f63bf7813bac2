"""Tells the volunteer what the device is doing: a line that updates on a terminal, else a log."""

import asyncio
import sys

from tqdm import tqdm

from shoal.terminal import printable
from shoal.worker.core import Worker
from shoal.worker.host import Shelf

TERMINAL_EVERY_S = 0.5
LOG_EVERY_S = 60.0


def describe_state(worker: Worker, shelf: Shelf) -> str:
    leased = {slice_hash for line in worker.lines.values() for slice_hash in line.leases.values()}
    layers = sorted({shelf.slices[slice_hash].layer for slice_hash in leased if slice_hash in shelf.slices})
    if not worker.lines:
        return f"connecting ({worker.trouble})" if worker.trouble else "connecting"
    if layers:
        where = f"layer {layers[0]}" if len(layers) == 1 else f"{len(layers)} layers"
        return f"serving {len(leased)} slice{'s' * (len(leased) > 1)} of {where}"
    if worker.downloads.loading:
        return "loading"
    return f"idle: {worker.assignment.idle_reason or 'waiting for a lease'}"


def describe_progress(worker: Worker) -> str:
    downloads, receipts = worker.downloads, worker.receipts
    parts = [f"credit {receipts.credited_pieces:,}"]
    if receipts.refused_pieces:
        parts.append(f"refused {receipts.refused_pieces:,}")
    if downloads.loading:
        share = downloads.loaded_bytes / max(downloads.loading.size_bytes, 1)
        size = tqdm.format_sizeof(downloads.loading.size_bytes, "B")
        parts.append(downloads.trouble or f"downloading {share:.0%} of {size}")
    return " | ".join(parts)


async def show(worker: Worker, shelf: Shelf) -> None:
    last_state, logged_at = "", 0.0
    with tqdm(bar_format="{desc}", disable=None, dynamic_ncols=True) as terminal:
        while True:
            state, now = describe_state(worker, shelf), asyncio.get_running_loop().time()
            line = printable(f"{state} | {describe_progress(worker)}")
            terminal.set_description_str(line)
            if terminal.disable and (state != last_state or now > logged_at + LOG_EVERY_S):
                print(line, file=sys.stderr, flush=True)
                last_state, logged_at = state, now
            await asyncio.sleep(TERMINAL_EVERY_S)
