"""A call touches dozens of small objects that went cold since its device's last one."""

import ctypes
import gc

import psutil

MADV_COLLAPSE = 25  # From Linux 6.1 on. An older one refuses it, and nothing changes.


def settle_memory() -> None:
    """For when the devices have joined. It stalls the process for a moment."""
    gc.freeze()  # Scanning what lives for the whole run would stall every device of the shard.
    # Huge pages spare each cold object a walk of the page tables, of which a virtual machine has two.
    madvise = ctypes.CDLL(None).madvise
    for region in psutil.Process().memory_maps(grouped=False):
        if region.path in ("[anon]", "[heap]") and region.perms == "rw-p":
            start, end = (int(address, 16) for address in region.addr.split("-"))
            madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), MADV_COLLAPSE)
