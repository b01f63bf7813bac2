"""Fetches the slices of receipts that have no result, when the market has not granted them again."""

import contextlib
from collections.abc import Awaitable, Callable

from shoal.wire.messages import Offer
from shoal.worker.downloads import Downloader
from shoal.worker.receipts import Receipt, Receipts, split_hashes

LOOK_EVERY_S, LONGEST_PAUSE_S = 1.0, 600.0


async def rescue_stranded(
    receipts: Receipts,
    downloads: Downloader,
    find_slice: Callable[[str], Awaitable[Offer]],
    sleep: Callable[[float], Awaitable[None]],
) -> None:
    pause_s = LOOK_EVERY_S
    while True:
        await sleep(pause_s)
        if not receipts.stranded:
            pause_s = LOOK_EVERY_S
            continue
        await borrow_for_stranded(receipts, downloads, find_slice)
        pause_s = min(2 * pause_s, LONGEST_PAUSE_S)


async def borrow_for_stranded(
    receipts: Receipts, downloads: Downloader, find_slice: Callable[[str], Awaitable[Offer]]
) -> None:
    """`find_slice` raises OSError for a slice that the cluster does not give now."""
    needs: dict[frozenset[str], list[Receipt]] = {}
    for receipt in receipts.stranded:
        needs.setdefault(frozenset(split_hashes(receipt.hashes)), []).append(receipt)
    offers: dict[str, Offer] = {}
    for slice_hash in {each for need in needs for each in need}:
        with contextlib.suppress(OSError):
            offers[slice_hash] = await find_slice(slice_hash)
    for need in sorted(needs, key=len, reverse=True):  # A larger set of slices serves its subsets too.
        is_unmet = any(each in receipts.all and not each.result for each in needs[need])
        if is_unmet and need <= offers.keys():
            await downloads.borrow([offers[each] for each in need])
    await downloads.borrow([])
