"""Gives the system back the memory that a burst has left free. glibc would keep it, for speed."""

import asyncio
import ctypes

import psutil

LOOK_S = 3.0
SLACK_BYTES = 32 << 20  # Trimming breaks up huge pages, so it is not done for less.


class _Mallinfo(ctypes.Structure):
    _fields_ = tuple(
        (name, ctypes.c_size_t)
        for name in "arena ordblks smblks hblks hblkhd usmblks fsmblks uordblks fordblks keepcost".split()  # noqa: SIM905
    )


async def give_back_forever() -> None:
    libc, process = ctypes.CDLL(None), psutil.Process()
    if not hasattr(libc, "mallinfo2"):  # Another C library, or a glibc before 2.33.
        return
    libc.mallinfo2.restype = _Mallinfo

    def unexplained_bytes() -> int:
        memory, heap = process.memory_info(), libc.mallinfo2()
        return int(memory.rss - memory.shared - heap.uordblks - heap.hblkhd)

    least_bytes = unexplained_bytes()
    while True:
        await asyncio.sleep(LOOK_S)
        if (size_bytes := unexplained_bytes()) > least_bytes + SLACK_BYTES:
            libc.malloc_trim(0)
            least_bytes = unexplained_bytes()
        else:
            least_bytes = min(least_bytes, size_bytes)
